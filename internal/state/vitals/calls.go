package vitals

// What a broker's other parts tell its Meter.

import (
	"context"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A call is allowed as long again as a small one for each doublingBytes, so that the two can be compared.
const doublingBytes = 6 << 20

// TimeWork times the encoding of a segment that has already waited for a processor. Neither may include a wait for another node.
func (m *Meter) TimeWork(bytes int, waited time.Duration) (done func()) {
	m.written.Add(int64(bytes))
	began := m.work.begin()
	return func() { m.work.end(waited + time.Since(began)) }
}

// RoundTrip takes the time of a ping to a sequencer.
func (m *Meter) RoundTrip(took time.Duration) { m.trips.add(took) }

// Delivered takes the age of the oldest event in a reply to a consumer that is not replaying.
func (m *Meter) Delivered(age time.Duration) {
	for oldest := m.oldest.Load(); int64(age) > oldest && !m.oldest.CompareAndSwap(oldest, int64(age)); {
		oldest = m.oldest.Load()
	}
}

// TimeCatalog is for cluster.StartConfig.TimeCall.
func (m *Meter) TimeCatalog() (done func()) {
	began := m.catalog.begin()
	return func() { m.catalog.end(time.Since(began)) }
}

// Store returns s, with its calls for segments timed. Others may be large, or give way to the stream.
func (m *Meter) Store(s objstore.Store) objstore.Store { return timedStore{s, m} }

type timedStore struct {
	objstore.Store
	m *Meter
}

func (s timedStore) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, segment.Folder) {
		began := s.m.uploads.begin()
		defer func() { s.m.uploads.end(asIfSmall(time.Since(began), len(data))) }()
	}
	return s.Store.Put(ctx, name, data)
}

func (s timedStore) Get(ctx context.Context, name string, r objstore.Range) (data []byte, err error) {
	if strings.HasPrefix(name, segment.Folder) {
		began := s.m.downloads.begin()
		defer func() { s.m.downloads.end(asIfSmall(time.Since(began), len(data))) }()
	}
	return s.Store.Get(ctx, name, r)
}

// asIfSmall returns how long a call would have taken without its bytes.
func asIfSmall(took time.Duration, bytes int) time.Duration {
	return time.Duration(float64(took) / (1 + float64(bytes)/doublingBytes))
}

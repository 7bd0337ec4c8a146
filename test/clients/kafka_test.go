package clients

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/harness"
)

// A subject is a broker that a script is played to.
type subject struct {
	address  string
	t        *testing.T
	broker   *kgo.Broker
	newest   *kgo.Broker // for requests that are younger than Kafka 3.0
	producer int64
	members  map[string]string
}

func newSubject(t *testing.T, address string) *subject {
	// In Kafka 3.0's versions every request names its topics.
	client, err := kgo.NewClient(kgo.SeedBrokers(address), kgo.MaxVersions(kversion.V3_0_0()))
	harness.Must(t, err)
	t.Cleanup(client.Close)
	newest, err := kgo.NewClient(kgo.SeedBrokers(address))
	harness.Must(t, err)
	t.Cleanup(newest.Close)
	s := &subject{t: t, address: address, broker: client.SeedBrokers()[0], newest: newest.SeedBrokers()[0], members: map[string]string{}}
	harness.Eventually(t, func() error {
		resp, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(withTimeout(t), s.broker)
		if err != nil || resp.ErrorCode != 0 {
			return fmt.Errorf("no producer id: %+v, %v", resp, err)
		}
		s.producer = resp.ProducerID
		return nil
	})
	return s
}

func ask[Resp kmsg.Response](s *subject, req kmsg.Request) Resp {
	s.t.Helper()
	resp, err := s.broker.Request(withTimeout(s.t), req)
	harness.Must(s.t, err)
	return resp.(Resp)
}

// batch returns two records, at the times 1000 and 2000, after some changes.
func batch(changes ...func(*kmsg.RecordBatch)) []byte {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Timestamp: 1000, Value: []byte("a")})
	builder.Add(&record.Record{Timestamp: 2000, Value: []byte("b")})
	var b kmsg.RecordBatch
	b.ReadFrom(builder.Finish())
	for _, change := range changes {
		change(&b)
	}
	b.Length = int32(record.HeaderBytes - 12 + len(b.Records))
	wire := b.AppendTo(nil)
	binary.BigEndian.PutUint32(wire[17:], crc32.Checksum(wire[21:], crc32.MakeTable(crc32.Castagnoli)))
	return wire
}

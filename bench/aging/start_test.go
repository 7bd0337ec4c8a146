package aging

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"runtime"
	"runtime/debug"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/node/broker"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/route"
)

const (
	starts, seeks = 500, 2000

	// A broker locates this many files at once, and then reads a footer and a page
	// group. Those two are not stored here, and have the size of a merged file's. The
	// group's ranges are fetched side by side, and count as one request.
	locatedFiles            = 16
	footerBytes, groupBytes = 200 << 10, 879 << 10
)

// slowMeter returns a meter with the latencies of the standard store, slow
// requests included, and with no hedging to hide them.
func (w *world) slowMeter() *meter {
	profile, err := s3.ProfileNamed("standard")
	must(w.t, err)
	var mu sync.Mutex
	random := rand.New(rand.NewPCG(1, 1))
	return &meter{latency: func(bytes int64) time.Duration {
		mu.Lock()
		defer mu.Unlock()
		return profile.Draw(random).Latency(bytes)
	}}
}

// start runs real brokers until they are ready.
func (w *world) start() []figure {
	// Collecting this heap, which holds the whole store, is no work of a broker's.
	runtime.GC()
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	m, cpu := w.slowMeter(), cpuMs()
	var took time.Duration
	for range starts {
		b := broker.New(broker.Config{
			Self:       route.Broker{ID: 1, Host: "broker", Port: 9092},
			RawCatalog: meteredCatalog{w.catalog, m}, Store: meteredStore{w.store, m}, Engines: objstore.S3Config{Bucket: bucket, Endpoints: []string{"http://store"}},
			Kafka: newDeafListener(), HTTP: newDeafListener(),
			MemoryBytes: 1 << 30, GroupRetention: time.Hour, Now: time.Now, Logger: slog.New(slog.DiscardHandler),
		})
		ctx, stop := context.WithCancel(w.t.Context())
		began, ended := time.Now(), make(chan error, 1)
		go func() { ended <- b.Run(ctx) }()
		for b.Ready(ctx) != nil && len(ended) == 0 {
			time.Sleep(5 * time.Millisecond)
		}
		took += time.Since(began)
		stop()
		must(w.t, <-ended)
	}
	return append([]figure{
		{"broker's start: ms on the standard store", took.Seconds() * 1000 / starts},
		{"broker's start: CPU ms", (cpuMs() - cpu) / starts},
	}, m.figures("broker's start", starts)...)
}

// seek reads from random offsets, each time as a broker that has just started.
func (w *world) seek(t *topic.Topic) []figure {
	ctx, root, m := w.t.Context(), w.root(t), w.slowMeter()
	firsts, err := w.pages.Starts(ctx, root)
	must(w.t, err)
	began := time.Now()
	for range seeks {
		partition := rand.Int32N(t.Partitions)
		end, err := w.pages.End(ctx, root, partition)
		must(w.t, err)
		offset := firsts.At(partition) + record.Offset(rand.Int64N(int64(end-firsts.At(partition))))

		cold := index.NewReader(meteredStore{w.store, m}, 1<<20)
		_, err = cold.Starts(ctx, root)
		must(w.t, err)
		pieces, err := cold.Locate(ctx, root, partition, offset, locatedFiles)
		if must(w.t, err); len(pieces) == 0 || offset < pieces[0].First || offset >= pieces[0].End {
			w.t.Fatalf("offset %d of partition %d is in %v", offset, partition, pieces)
		}
		m.pass(&m.gets, footerBytes)
		m.pass(&m.gets, groupBytes)
	}
	figures := m.figures("seek", seeks)[:2]
	return append(figures,
		figure{"seek: of those, KiB of index", figures[1].value - (footerBytes+groupBytes)/1024.0},
		figure{"seek: ms on the standard store", time.Since(began).Seconds() * 1000 / seeks})
}

// A deafListener never has a connection.
type deafListener struct {
	closed chan struct{}
	once   sync.Once
}

func newDeafListener() *deafListener { return &deafListener{closed: make(chan struct{})} }

func (l *deafListener) Accept() (net.Conn, error) { <-l.closed; return nil, net.ErrClosed }
func (l *deafListener) Close() error              { l.once.Do(func() { close(l.closed) }); return nil }
func (l *deafListener) Addr() net.Addr            { return new(net.TCPAddr) }

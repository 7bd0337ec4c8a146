package read

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A link is one queue, through which all of a broker's bytes go.
type link struct {
	mu   sync.Mutex
	rate float64 // bytes a second
	free time.Time
}

// carry returns once bytes have crossed, and says how long they waited for their turn.
func (l *link) carry(bytes int) (queued time.Duration) {
	l.mu.Lock()
	queued = max(time.Until(l.free), 0)
	took := queued + time.Duration(float64(bytes)/l.rate*float64(time.Second))
	l.free = time.Now().Add(took)
	l.mu.Unlock()
	time.Sleep(took)
	return queued
}

func (l *link) setRate(rate float64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rate = rate
}

// A linkedCatalog answers across a link, after 2 ms and some noise.
type linkedCatalog struct {
	catalog.Catalog
	link  *link
	noise time.Duration // the mean
}

func (c linkedCatalog) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	c.link.carry(200)
	time.Sleep(2*time.Millisecond + time.Duration(rand.ExpFloat64()*float64(c.noise)))
	return c.Catalog.Read(ctx, at, ranges...)
}

// In each case live traffic takes 10 MB a second, and eight consumers replay other lanes as fast as they may.
// Unpaced, they would keep 80 ms in the queue of the wide link.
func TestAReplayTakesWhatTheLinkHasSpare(t *testing.T) {
	const mb, live, flushEvery, settling, measured = 1e6, 10e6, 10 * time.Millisecond, 5 * time.Second, 60 * time.Second
	for name, c := range map[string]struct {
		before, link float64
		noise        time.Duration
		leastShare   float64 // of what is spare
	}{
		"narrow":                   {before: 20 * mb, link: 20 * mb, leastShare: 0.4},
		"wide":                     {before: 400 * mb, link: 400 * mb, leastShare: 0.5},
		"suddenly narrow":          {before: 400 * mb, link: 20 * mb, leastShare: 0.4},
		"suddenly wide":            {before: 20 * mb, link: 400 * mb, leastShare: 0.5},
		"wide, to a noisy catalog": {before: 400 * mb, link: 400 * mb, noise: 4 * time.Millisecond, leastShare: 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				wire := &link{rate: c.before}
				r := New(Config{Catalog: linkedCatalog{catalog.NewMemory(), wire, c.noise}, Store: objstore.NewMemory(), Logger: slog.Default()})
				ctx, stop := context.WithCancel(t.Context())
				var running sync.WaitGroup
				running.Go(func() { r.Run(ctx) })

				var mu sync.Mutex
				var waits []time.Duration
				replayed := 0
				from := time.Now()
				if c.link != c.before {
					// What was granted just before a link narrows takes five seconds to cross it.
					from = from.Add(3 * settling)
				}
				running.Go(func() {
					for bytes := int(live * flushEvery.Seconds()); ctx.Err() == nil; time.Sleep(flushEvery) {
						r.pace.wrote(bytes, true, 0, time.Now())
						running.Go(func() {
							queued := wire.carry(bytes)
							mu.Lock()
							defer mu.Unlock()
							if time.Now().After(from) {
								waits = append(waits, queued)
							}
						})
					}
				})
				time.Sleep(time.Second)
				for range 8 {
					running.Go(func() {
						const batch, reply = 128 << 10, 4 << 20
						for ctx.Err() == nil {
							bytes := 0
							for bytes < reply && r.pace.serve(batch, time.Now()) {
								bytes += batch
							}
							if bytes == 0 {
								time.Sleep(paceTick)
								continue
							}
							wire.carry(bytes)
							mu.Lock()
							if time.Now().After(from) {
								replayed += bytes
							}
							mu.Unlock()
						}
					})
				}
				time.Sleep(settling)
				wire.setRate(c.link)
				time.Sleep(time.Until(from) + measured)
				stop()
				running.Wait()

				slices.Sort(waits)
				share, p99 := float64(replayed)/measured.Seconds()/(c.link-live), waits[len(waits)*99/100]
				t.Logf("replays took %.0f%% of what was spare, and live traffic waited %v at p99 and %v at most", 100*share, p99, slices.Max(waits))
				if share < c.leastShare || p99 > 50*time.Millisecond {
					t.Fail()
				}
			})
		})
	}
}

package read

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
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

const mb = 1e6

// replayOnALink has live traffic take 10 MB a second, while eight consumers replay other lanes as fast as they may.
// The link's rate changes after six seconds. For a minute from skipped on, it measures the replays' share of what is spare, and live traffic's wait.
func replayOnALink(t *testing.T, before, after float64, noise, skipped time.Duration) (share float64, p99 time.Duration) {
	const live, flushEvery, settling, measured = 10 * mb, 10 * time.Millisecond, 5 * time.Second, 60 * time.Second
	wire := &link{rate: before}
	r := New(Config{Catalog: linkedCatalog{catalog.NewMemory(), wire, noise}, Store: objstore.NewMemory(), Logger: slog.Default()})
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { r.Run(ctx) })

	var mu sync.Mutex
	var waits []time.Duration
	replayed := 0
	from := time.Now().Add(skipped)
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
	wire.setRate(after)
	time.Sleep(time.Until(from) + measured)
	stop()
	running.Wait()

	slices.Sort(waits)
	share, p99 = float64(replayed)/measured.Seconds()/(after-live), waits[len(waits)*99/100]
	t.Logf("replays took %.0f%% of what was spare, and live traffic waited %v at p99 and %v at most", 100*share, p99, slices.Max(waits))
	return share, p99
}

// Unpaced, the replays would keep 80 ms in the queue of the wide link.
func TestAReplayTakesWhatTheLinkHasSpare(t *testing.T) {
	const ms, settled = time.Millisecond, 10 * time.Second
	// What was granted just before a link narrows takes five seconds to cross it.
	const drained = settled + 5*time.Second
	for name, c := range map[string]struct {
		before, link   float64
		noise, skipped time.Duration
		leastShare     float64 // of what is spare
	}{
		"narrow":                   {before: 20 * mb, link: 20 * mb, skipped: settled, leastShare: 0.4},
		"wide":                     {before: 400 * mb, link: 400 * mb, skipped: settled, leastShare: 0.5},
		"suddenly narrow":          {before: 400 * mb, link: 20 * mb, skipped: drained, leastShare: 0.4},
		"suddenly wide":            {before: 20 * mb, link: 400 * mb, skipped: settled, leastShare: 0.5},
		"wide, to a noisy catalog": {before: 400 * mb, link: 400 * mb, noise: 4 * ms, skipped: settled, leastShare: 0.1},
	} {
		measure := func(t *testing.T, skipped, longestWait time.Duration) {
			synctest.Test(t, func(t *testing.T) {
				if share, p99 := replayOnALink(t, c.before, c.link, c.noise, skipped); share < c.leastShare || p99 > longestWait {
					t.Fail()
				}
			})
		}
		t.Run(name, func(t *testing.T) { measure(t, c.skipped, 40*ms) })
		if c.link == c.before {
			t.Run(name+", from the start", func(t *testing.T) {
				tier.Slow(t)
				measure(t, 0, 50*ms)
			})
		}
	}
}

func TestAReplayMakesNothingLateWhenItsLinkNarrows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var verdict error
		if _, p99 := replayOnALink(t, 400*mb, 20*mb, 0, 0); p99 > 40*time.Millisecond {
			verdict = fmt.Errorf("live traffic waited %v at p99", p99)
		}
		knownbug.Shows(t, verdict)
	})
}

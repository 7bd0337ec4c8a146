package checkup

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestSlowProbesAreFewerAndStillGiveAReading(t *testing.T) {
	for _, took := range []time.Duration{time.Second, 2 * time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var running sync.WaitGroup
			defer running.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var probes atomic.Int64
			examine := examineCalls(func(ctx context.Context) error {
				probes.Add(1)
				return catalog.Sleep(ctx, took)
			})
			read := examine(func(task func(context.Context)) { running.Go(func() { task(ctx) }) })

			const watched = 30 * time.Second
			time.Sleep(2 * probeTimeout)
			probes.Store(0)
			wait := min(took, probeTimeout)
			for range watched / lookPeriod {
				time.Sleep(lookPeriod)
				if got := read(); len(got) != 1 || got[0].Delay < wait/4 {
					t.Fatalf("probes of %v gave the reading %v", took, got)
				}
			}
			if most := int64(probesInFlight*watched/wait) + 1; probes.Load() > most {
				t.Errorf("%d probes of %v, want at most %d", probes.Load(), took, most)
			}
		})
	}
}

// examineFor runs one examination, and calls look as often as a report is made.
func examineFor(ctx context.Context, span time.Duration, examine func(func(func(context.Context))) func() []Reading, look func([]Reading)) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	read := examine(func(task func(context.Context)) { running.Go(func() { task(ctx) }) })
	for range span / reportPeriod {
		time.Sleep(reportPeriod)
		look(read())
	}
}

// On machines that are short of CPU somebody always has a doubt.
func TestExaminationsThatGoOnAndOnMakeFewProbesAndStillSeeAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quick, slow = 50 * time.Millisecond, 500 * time.Millisecond
		var probes atomic.Int64
		var slowFrom atomic.Pointer[time.Time]
		examine := examineCalls(func(ctx context.Context) error {
			probes.Add(1)
			if from := slowFrom.Load(); from != nil && time.Now().After(*from) {
				return catalog.Sleep(ctx, slow)
			}
			return catalog.Sleep(ctx, quick)
		})

		for range 10 {
			examineFor(t.Context(), doubtLife, examine, func([]Reading) {})
		}
		if got := probes.Load(); got > 120 {
			t.Errorf("%d probes in a minute of short examinations", got)
		}

		began := time.Now()
		slowFrom.Store(new(began.Add(time.Minute)))
		probes.Store(0)
		examineFor(t.Context(), 2*time.Minute, examine, func(got []Reading) {
			want := quick
			switch age := time.Since(began); {
			case age > time.Minute+5*time.Second:
				want = slow
			case age < 3*time.Second, age > time.Minute:
				return
			}
			if len(got) != 1 || got[0].Delay != want {
				t.Fatalf("the reading after %v is %v, want %v", time.Since(began), got, want)
			}
		})
		if got := probes.Load(); got > 130 {
			t.Errorf("%d probes in an examination of two minutes", got)
		}

		time.Sleep(time.Minute)
		probes.Store(0)
		examineFor(t.Context(), doubtLife, examine, func([]Reading) {})
		if got := probes.Load(); got < int64(doubtLife/probePeriod) {
			t.Errorf("only %d probes in the first examination after a rest", got)
		}
	})
}

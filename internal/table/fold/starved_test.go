package fold

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestOnAStarvedCompactorOnlyACostlyTableLeavesItsRoundEarly(t *testing.T) {
	sparse := tablefile.Work{Bytes: 1 << 10, Entries: tablefile.PauseWork}
	ordinary := tablefile.Work{Bytes: tablefile.PauseWork, Entries: tablefile.PauseWork / 10}
	const steps = 20 // which are within the allowance of entries
	for name, c := range map[string]struct {
		tables        int
		step          tablefile.Work
		takes, others time.Duration // its own step, and other tables' between two of its own
		wantSteps     int
	}{
		"sparse":                {tables: 2, step: sparse, takes: 2 * time.Second, wantSteps: 3},
		"sparse, and quick":     {tables: 2, step: sparse, takes: 100 * time.Millisecond, wantSteps: steps},
		"sparse, beside a slow": {tables: 2, step: sparse, takes: 100 * time.Millisecond, others: time.Minute, wantSteps: steps},
		"sparse, and alone":     {tables: 1, step: sparse, takes: 2 * time.Second, wantSteps: steps},
		"ordinary":              {tables: 2, step: ordinary, takes: time.Minute, wantSteps: steps},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				job := &Job{cost: new(cost)}
				(&band{tables: c.tables}).limit([]*Job{job})
				m := &meter{ctx: t.Context(), job: job, swollen: semaphore.NewWeighted(maxSwollen)}
				var done tablefile.Work
				var err error
				taken := 0
				for ; taken < steps && err == nil; taken++ {
					m.start()
					time.Sleep(c.takes)
					m.stop()
					time.Sleep(c.others)
					done.Bytes += c.step.Bytes
					done.Entries += c.step.Entries
					err = m.charge(done)
				}
				if taken != c.wantSteps || job.costly() != (c.wantSteps < steps) {
					t.Errorf("it took %d steps, want %d; the last gave %v", taken, c.wantSteps, err)
				}
			})
		})
	}
}

func TestOnAStarvedCompactorManyCostlyTablesDelayARoundNoMoreThanOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lasts := func(tables int) time.Duration {
			jobs := make([]*Job, tables)
			for i := range jobs {
				jobs[i] = &Job{cost: new(cost)}
			}
			(&band{tables: tables + 1}).limit(jobs)
			began := time.Now()
			for _, job := range jobs {
				m := &meter{ctx: t.Context(), job: job, swollen: semaphore.NewWeighted(maxSwollen)}
				m.start()
				for done := (tablefile.Work{}); m.charge(done) == nil; done.Entries += tablefile.PauseWork {
					time.Sleep(2 * time.Second)
				}
			}
			return time.Since(began)
		}
		var verdict error
		if one, ten := lasts(1), lasts(10); ten > 2*one {
			verdict = fmt.Errorf("one costly table took %v of a round, and ten took %v", one, ten)
		}
		knownbug.Shows(t, verdict)
	})
}

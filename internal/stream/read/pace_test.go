package read

import (
	"testing"
	"time"
)

func TestTheLeastRateFollowsWhatProducersWrite(t *testing.T) {
	const mib, step = 1 << 20, 10 * time.Millisecond
	for name, c := range map[string]struct {
		others, replayed, least, most float64 // MiB a second
		spare, neighbour              bool
	}{
		"a busy broker gives the allowance":     {others: 100, least: 15, most: 17},
		"a replay outruns its lanes' producers": {others: 60, replayed: 40, least: 85, most: 95},
		"a quiet broker gives more":             {others: 0.0125, least: 150, most: 170},
		"an idle broker sets no limit":          {least: 1000, most: 1000},
		"nor does a spare":                      {replayed: 40, spare: true, least: 1000, most: 1000},
		"unless it is beside a writer":          {replayed: 1, spare: true, neighbour: true, least: 15, most: 17},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPace(16*mib, func() {})
			p.setNeighbour(c.neighbour)
			now, loaded := time.Unix(0, 0), 0.0
			for i := range 2000 {
				now = now.Add(step)
				p.wrote(int(c.others*mib*step.Seconds()), !c.spare, 0, now)
				p.wrote(int(c.replayed*mib*step.Seconds()), !c.spare, 1, now)
				for range 10 {
					if p.serve(mib, now) && i >= 1000 {
						loaded++
					}
				}
			}
			if rate := loaded / 10; rate < c.least || rate > c.most {
				t.Errorf("%.1f MiB a second were loaded, want %v to %v", rate, c.least, c.most)
			}
		})
	}
}

func TestAFetchThatIsHeldBackIsWoken(t *testing.T) {
	woken := make(chan struct{})
	p := newPace(1<<20, func() { close(woken) })
	now := time.Now()
	p.wrote(100<<20, true, 0, now)
	for p.serve(1<<20, now) {
	}
	<-woken
}

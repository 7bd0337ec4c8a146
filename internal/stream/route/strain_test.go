package route

import (
	"testing"

	"github.com/tarnhq/tarn/internal/state/lane"
)

func TestABusyWritersEventsCountForMore(t *testing.T) {
	for name, c := range map[string]struct {
		busy         []float64
		events, want int
	}{
		"ordinary events":     {[]float64{0.25, 0.25, 0.25}, 1000, 1000},
		"dear events":         {[]float64{1, 1, 1}, 500, 2000},
		"a burst":             {[]float64{0.125, 1, 1}, 500, 500},
		"work of other kinds": {[]float64{1, 1, 1}, 10, 10 * mostStrain},
	} {
		var s strain
		events := map[lane.ID]int{}
		for _, busy := range c.busy {
			events[7] = c.events
			s.weigh(events, float64(c.events), busy, 1000)
		}
		if events[7] != c.want {
			t.Errorf("%s: %d events count as %d, want %d", name, c.events, events[7], c.want)
		}
	}
}

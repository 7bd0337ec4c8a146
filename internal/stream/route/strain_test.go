package route

import "testing"

func TestAStrainedSeatsEventsCountForMore(t *testing.T) {
	for name, c := range map[string]struct {
		busy []float64
		load float64
		full bool
		want int
	}{
		"ordinary events":     {[]float64{0.25, 0.25, 0.25}, 1, false, 50},
		"dear events":         {[]float64{1, 1, 1}, 0.5, false, 200},
		"a burst":             {[]float64{0.125, 1, 1}, 0.5, false, 25},
		"work of other kinds": {[]float64{1, 1, 1}, 0.01, false, mostCost},
		"a narrow link":       {[]float64{0, 0, 0}, 0.01, true, 100 * fullStrain},
		"full for a moment":   {[]float64{0, 0}, 0.01, true, 0},
	} {
		var s strain
		var got int
		for _, busy := range c.busy {
			got = s.add(c.load, busy, c.full)
		}
		if got != c.want {
			t.Errorf("%s: the strain is %d%%, want %d%%", name, got, c.want)
		}
	}
}

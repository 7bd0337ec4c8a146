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
			var full bool
			if got, full = s.add(c.load, busy, c.full); full {
				got = max(got, 100*fullStrain)
			}
		}
		if got != c.want {
			t.Errorf("%s: the strain is %d%%, want %d%%", name, got, c.want)
		}
	}
}

func TestOnlyAStarvedBrokerOfALargeClusterWithABacklogIsOverwhelmed(t *testing.T) {
	for name, c := range map[string]struct {
		brokers          int
		starved, backlog bool
		want             bool
	}{
		"all three":       {fewestOverwhelmed, true, true, true},
		"no backlog":      {fewestOverwhelmed, true, false, false},
		"not starved":     {fewestOverwhelmed, false, true, false},
		"a small cluster": {fewestOverwhelmed - 1, true, true, false},
	} {
		var r Router
		var v view
		if c.backlog {
			v.seating.Backlog.Began = 1
		}
		r.view.Store(&v)
		r.news.Store(&news{running: brokers(c.brokers)})
		r.starved.Store(c.starved)
		if r.Overwhelmed() != c.want {
			t.Errorf("%s: overwhelmed is %v", name, !c.want)
		}
	}
}

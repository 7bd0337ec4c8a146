package route

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// BenchmarkColdStart runs the planner through a cold start and its narrowing, and then times what
// each broker does when the plan changes.
func BenchmarkColdStart(b *testing.B) {
	for _, scale := range []int{1, 10} {
		b.Run(fmt.Sprint(scale*20_000, " partitions"), func(b *testing.B) {
			cfg := bigTopics(b)
			for i := range (scale - 1) * 500 {
				must(cfg.Topics.Create(b.Context(), topic.Spec{Name: fmt.Sprint("more", i), Partitions: 40}))
			}
			v := view{capacity: fleetCapacity}
			for id := range int32(scale * 120) {
				v.members = append(v.members, Broker{ID: id, Host: fmt.Sprint(id), Zone: threeZones[id%3]})
			}
			route := func() *Table { return newTable(new(v), v.members, cfg.Topics.Current()) }
			table := route()
			load := census{byZone: map[string][]int32{anyZone: slices.Repeat([]int32{1500}, len(table.lanes))}}
			for _, zone := range threeZones {
				load.byZone[zone] = slices.Repeat([]int32{500}, len(table.lanes))
			}

			var p planner
			var longest time.Duration
			for second := range 180 {
				began := time.Now()
				next, due := p.next(table, load, time.Unix(1e9+int64(second), 0))
				longest = max(longest, time.Since(began))
				if due {
					v.plan = next
					table = route()
				}
			}
			stored := planFormat.Marshal(v.plan)
			for b.Loop() {
				v.plan = plan{}
				must(0, planFormat.Unmarshal(stored, &v.plan))
				route().Writers()
			}
			b.ReportMetric(longest.Seconds()*1000, "ms/longest-round")
			b.ReportMetric(float64(len(stored)), "B/plan")
			b.ReportMetric(float64(table.Writers()), "writers")
		})
	}
}

func TestThousandsOfNewTopicsLeaveBandsWhole(t *testing.T) {
	t.Parallel()
	cfg := bigTopics(t)
	specs := make([]topic.Spec, 5000)
	for i := range specs {
		specs[i] = topic.Spec{Name: fmt.Sprint("more", i), Partitions: int32(1 + 20_000/(i+1))}
	}
	for some := range slices.Chunk(specs, topic.MaxCreatedTogether) {
		must(0, cfg.Topics.CreateAll(t.Context(), some)[0].Err)
	}
	v := view{capacity: fleetCapacity}
	for id := range int32(36) {
		v.members = append(v.members, Broker{ID: id, Host: fmt.Sprint(id), Zone: threeZones[id%3]})
	}
	routes := newTable(&v, v.members, cfg.Topics.Current()).InZone("a")
	bands := len(routes.lanes) / 16
	if entries := routes.entries(); entries > bands*11/10 {
		t.Errorf("a flush of each writer makes %d entries in %d bands", entries, bands)
	}
	if most, least := slices.Max(routes.loads), slices.Min(routes.loads); most > least*11/10 {
		t.Errorf("the writers have from %d to %d", least, most)
	}
}

package route

import (
	"slices"
	"testing"
)

// A writer that is left idle half way has its load on the others, who may have no room for it.
func TestStepsKeepTheWritersEven(t *testing.T) {
	const writers, lanesEach, events = 16, 5, 1200
	for name, owner := range map[string]func(id int) int{
		"scattered lanes are gathered": func(id int) int { return id % writers },
		"runs change places":           func(id int) int { return (id/lanesEach + 3) % writers },
	} {
		t.Run(name, func(t *testing.T) {
			s := &spread{pool: pool{candidates: make([]Broker, writers)}}
			for w := range writers {
				s.writers = append(s.writers, w)
			}
			g := &goal{spread: s.clone()}
			for id := range writers * lanesEach {
				s.owners = append(s.owners, owner(id))
				g.owners = append(g.owners, id/lanesEach)
				g.traffic = append(g.traffic, events)
			}
			for step := 1; !slices.Equal(s.owners, g.owners); step++ {
				s = s.stepTowards(g)
				if slices.Min(s.loads) < (lanesEach-1)*events || slices.Max(s.loads) > (lanesEach+1)*events || step > 20 {
					t.Fatalf("after step %d the writers have %v", step, s.loads)
				}
			}
		})
	}
}

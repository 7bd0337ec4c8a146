package repair_test

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/recovery/repair"
)

func TestOnlyTheLossesInNamedObjectsAreAccepted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		files := s.grow(2)
		unfolded := s.produce(1)
		replicas := map[string][]byte{}
		for _, object := range []string{files[1], s.nodes(s.neighbour)[0].Object, unfolded} {
			replicas[object] = s.get(object)
			s.remove(object)
		}
		s.remove(files[0], s.segments[0], s.segments[1])

		report := s.repair(acceptLoss, func(cfg *repair.Config) { cfg.AcceptOnlyIn = files[:1] })
		for _, l := range report.Lost {
			if l.Accepted != (l.Object == files[0]) {
				t.Errorf("it says: %v", l)
			}
		}
		for object, data := range replicas {
			s.Must(s.Store.Put(s.ctx, object, data))
		}
		s.expectWhole(everywhere(0, 1, "orders"))
	})
}

package backup

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABusyClusterSoonReplacesBackupsThatAreLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		stayBusy := func() {
			for range 2 * markEvery / time.Second {
				s.append(n.member, 0)
				time.Sleep(time.Second)
			}
		}
		stayBusy()
		for _, image := range s.store.Objects(Folder) {
			must(0, s.store.Delete(s.ctx, image.Name))
		}
		stayBusy()
		if _, err := Find(s.ctx, s.store, s.member.Identity().ID); err != nil {
			t.Error(err)
		}
	})
}

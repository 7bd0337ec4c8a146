package cataloglog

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
				s.Append(n.member, 0)
				time.Sleep(time.Second)
			}
		}
		stayBusy()
		for _, logObject := range s.Store.Objects(Folder) {
			must(0, s.Store.Delete(s.Ctx, logObject.Name))
		}
		stayBusy()
		if _, err := Find(s.Ctx, s.Store, s.Member.Identity().ID); err != nil {
			t.Error(err)
		}
	})
}

package cataloglog

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestNotesGoOnlyOnceTheCatalogLogHasTheirCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		must(n.member.Era(s.Ctx))
		n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, Folder) {
				return objstore.ErrInjected
			}
			return do()
		})
		s.CommitOffset(n.member, 10)
		time.Sleep(time.Minute)
		if len(s.Store.Objects(groupstore.OffsetRecordFolder)) == 0 {
			t.Error("the only copy of a commit was deleted")
		}

		n.store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error { return do() })
		time.Sleep(time.Minute)
		if left := s.Store.Objects(groupstore.OffsetRecordFolder); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	})
}

func TestTheLastNotesGoThoughNoKeyChangesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		s.CommitOffset(n.member, 1)
		raiseRevision := func(by int) {
			for range by {
				must(0, n.member.Stamp(s.Ctx))
			}
		}
		// A burst sets a high ceiling.
		raiseRevision(20)
		s.CommitOffset(n.member, 2)
		time.Sleep(time.Minute)
		if len(s.Store.Objects(groupstore.OffsetRecordFolder)) == 0 {
			t.Fatal("no offset record has a ceiling that is ahead of the catalog, so nothing is tested")
		}

		// Heartbeats and generations raise the revision of a cluster that is idle.
		raiseRevision(1000)
		time.Sleep(time.Minute)
		if left := s.Store.Objects(groupstore.OffsetRecordFolder); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	})
}

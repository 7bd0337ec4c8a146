package backup

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

var notedPartition = groupstore.Partition{Topic: topic.ID{1}}

// saveOffset commits for group "g" in the catalog alone.
func (s *scene) saveOffset(c *cluster.Cluster, at int64) *groupstore.Group {
	group := must(groupstore.Read(s.ctx, c.Catalog(), "g"))
	must(0, group.Offsets.Set(notedPartition, groupstore.Offset{At: at}))
	must(group.Save(nil, 0, func(w groupstore.Write) (catalog.Revision, error) {
		result, err := c.Commit(s.ctx, cluster.NoObjects, catalog.Txn{If: w.If, Then: w.Then})
		return result.Revision, err
	}))
	return group
}

// commitOffset does for group "g" what its coordinator would.
func (s *scene) commitOffset(c *cluster.Cluster, at int64) {
	era := must(c.Era(s.ctx))
	group := s.saveOffset(c, at)
	notes := groupstore.NewNoteWriter(c, s.store)
	go notes.Run(s.ctx)
	<-notes.Add(group.Note(era, map[groupstore.Partition]bool{notedPartition: true}))
}

// rolledForward returns a member of a catalog, after it has checked that against the bucket.
func (s *scene) rolledForward(cat catalog.Catalog) *cluster.Cluster {
	c := must(Visit(s.ctx, cat, s.store))
	must(0, CatchUp(s.ctx, c, s.store, quiet))
	return c
}

func TestRollingForwardGivesAGroupBackItsCommitsOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.rolledForward(s.catalog)
		s.commitOffset(first, 10)
		old := catalogtest.Copy(t, s.catalog)
		want := func(at int64) {
			t.Helper()
			if got, _ := must(groupstore.Read(s.ctx, old, "g")).Offsets.Get(notedPartition); got.At != at {
				t.Errorf("the group is at %d, not %d", got.At, at)
			}
		}
		for at := range int64(30) {
			s.commitOffset(first, 11+at)
		}

		second := s.rolledForward(old)
		want(40)

		// This rewind has a lower revision than the notes of the history that was lost.
		s.commitOffset(second, 5)
		s.rolledForward(old)
		want(5)
	})
}

func TestNotesGoOnlyOnceTheTranscriptHasTheirCommits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		must(n.member.Era(s.ctx))
		n.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, Folder) {
				return objstore.ErrInjected
			}
			return do()
		})
		s.commitOffset(n.member, 10)
		time.Sleep(time.Minute)
		if len(s.store.Objects(groupstore.NoteFolder)) == 0 {
			t.Error("the only copy of a commit was deleted")
		}

		n.store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error { return do() })
		time.Sleep(time.Minute)
		if left := s.store.Objects(groupstore.NoteFolder); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	})
}

func TestTheLastNotesGoThoughNoKeyChangesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		s.commitOffset(n.member, 1)
		raiseRevision := func(by int) {
			for range by {
				must(0, n.member.Stamp(s.ctx))
			}
		}
		// A burst sets a high ceiling.
		raiseRevision(20)
		s.commitOffset(n.member, 2)
		time.Sleep(time.Minute)
		if len(s.store.Objects(groupstore.NoteFolder)) == 0 {
			t.Fatal("no note has a ceiling that is ahead of the catalog, so nothing is tested")
		}

		// Heartbeats and generations raise the revision of a cluster that is idle.
		raiseRevision(1000)
		time.Sleep(time.Minute)
		if left := s.store.Objects(groupstore.NoteFolder); len(left) > 0 {
			t.Errorf("%v are left", left)
		}
	})
}

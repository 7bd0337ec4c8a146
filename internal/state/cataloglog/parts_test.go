package cataloglog

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

func TestStoredPartsCanStillBeRead(t *testing.T) {
	head := &LogObject{
		Cluster: sample.Cluster, Level: 3, Revision: 9, TakenMs: sample.TakenMs, Items: sampleCatalogLog.Log,
		parts: parts{epoch: 2, begun: 7, token: "abcdefghijkl", count: 3},
	}
	stored := golden.File(t, "image-v3.golden", head.Encode())
	if got := must(decode(stored)); !reflect.DeepEqual(got, head) {
		t.Errorf("%+v", got)
	}
	if _, err := Decode(stored); err == nil {
		t.Error("a backup without its parts passes for a whole one")
	}
	if got := must(DecodePart(golden.File(t, "part.golden", EncodePart(head.Items)))); !reflect.DeepEqual(got, head.Items) {
		t.Errorf("%+v", got)
	}
}

// onPart calls do in place of each PUT of a part.
func (n *node) onPart(do func(name string, put func() error) error) {
	n.store.SetHook(func(_ context.Context, call objstore.Call, put func() error) error {
		if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, partsFolder) {
			return do(call.Name, put)
		}
		return put()
	})
}

// wantCatalog checks that a restore would find what the catalog holds now.
func (s *scene) wantCatalog() {
	s.T.Helper()
	want := must(Take(s.Ctx, s.Catalog)).Items
	slices.SortFunc(want, byKey)
	same := func(a, b catalog.Item) bool { return a.Key == b.Key && string(a.Value) == string(b.Value) }
	if got := s.find().Root.Items; !slices.EqualFunc(got, want, same) {
		s.T.Errorf("the backup's %d keys differ from the catalog's %d", len(got), len(want))
	}
}

func TestABackupInPartsIsOfOneRevisionThoughTheCatalogMovesOn(t *testing.T) {
	s := largeScene(t)
	s.Write(s.Member, catalog.Put(groupstore.LogKeys.Start+"a", logtest.Value(1)), catalog.Put(groupstore.TombstoneKeys.Start+"a", logtest.Value(2)))
	n := s.node(false)
	var once sync.Once
	n.onPart(func(_ string, put func() error) error {
		once.Do(func() {
			s.Write(s.Member, catalog.Put("schemas/0", logtest.Value("changed")), catalog.Delete(catalog.Key("schemas/1")), catalog.Put("schemas/00", logtest.Value("new")))
			s.Catalog.Compact()
		})
		return put()
	})
	must(0, n.backUp(s.Ctx, false))
	if len(s.Store.Objects(partsFolder)) == 0 {
		t.Fatal("the backup has no parts")
	}
	s.wantCatalog()
	if damaged := s.find().Damaged; len(damaged) > 0 {
		t.Error(damaged)
	}
}

func TestABackupThatHasLostAPartGivesWayToTheOneBefore(t *testing.T) {
	s := largeScene(t)
	n := s.node(false)
	must(0, n.backUp(s.Ctx, false))
	must(0, n.backUp(s.Ctx, false))
	parts := s.Store.Objects(partsFolder)
	must(0, s.Store.Delete(s.Ctx, parts[len(parts)-1].Name))
	s.wantCatalog()
	if len(s.find().Damaged) == 0 {
		t.Error("the loss is not reported")
	}
}

func TestOnlyTheKeptBackupsHaveParts(t *testing.T) {
	s := largeScene(t)
	n := s.node(false)
	n.onPart(func(name string, put func() error) error {
		if strings.HasSuffix(name, "2") {
			return errors.New("refused")
		}
		return put()
	})
	if err := n.backUp(s.Ctx, false); err == nil || len(s.Store.Objects(Folder)) > 0 {
		t.Fatalf("a backup that ended with %v left %v", err, s.Store.Objects(Folder))
	}

	n.store.SetHook(nil)
	must(0, s.Store.Put(s.Ctx, parts{begun: 2, token: newToken()}.name(0), []byte("of a node that died")))
	must(0, n.backUp(s.Ctx, false))
	each := len(s.Store.Objects(partsFolder)) - 1
	for range keptBackups {
		must(0, n.backUp(s.Ctx, false))
	}
	if left := len(s.Store.Objects(partsFolder)); left != keptBackups*each {
		t.Errorf("%d parts are left, and a backup has %d", left, each)
	}
	for _, backup := range must(list(s.Ctx, s.Store)) {
		must(backup.read(s.Ctx, s.Store))
	}
}

func TestAPausedWriterWhosePartsWereDeletedStoresNoBackup(t *testing.T) {
	s := largeScene(t)
	paused, other := s.node(false), s.node(false)
	paused.onPart(func(name string, put func() error) error {
		err := put()
		if strings.HasSuffix(name, "0") {
			for range keptBackups + 1 {
				err = errors.Join(err, other.backUp(s.Ctx, false))
			}
		}
		return err
	})
	if err := paused.backUp(s.Ctx, false); err == nil || !strings.Contains(err.Error(), "was deleted") {
		t.Errorf("got %v", err)
	}
	for _, backup := range must(list(s.Ctx, s.Store)) {
		must(backup.read(s.Ctx, s.Store))
	}
}

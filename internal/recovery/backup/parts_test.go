package backup

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

func TestStoredPartsCanStillBeRead(t *testing.T) {
	head := &Image{
		Cluster: sample.Cluster, Level: 3, Revision: 9, TakenMs: sample.TakenMs, Items: sampleTranscript.Log,
		parts: parts{epoch: 2, begun: 7, token: "abcdefghijkl", count: 3},
	}
	stored := golden.File(t, "image-v3.golden", head.Encode())
	if got := must(decode(stored)); !reflect.DeepEqual(got, head) {
		t.Errorf("%+v", got)
	}
	if _, err := Decode(stored); err == nil {
		t.Error("a backup without its parts passes for a whole one")
	}
	if got := must(decodePart(golden.File(t, "part.golden", encodePart(head.Items)))); !reflect.DeepEqual(got, head.Items) {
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
	s.t.Helper()
	want := must(Take(s.ctx, s.catalog)).Items
	slices.SortFunc(want, byKey)
	same := func(a, b catalog.Item) bool { return a.Key == b.Key && string(a.Value) == string(b.Value) }
	if got := s.find().Root.Items; !slices.EqualFunc(got, want, same) {
		s.t.Errorf("the backup's %d keys differ from the catalog's %d", len(got), len(want))
	}
}

func TestABackupInPartsIsOfOneRevisionThoughTheCatalogMovesOn(t *testing.T) {
	s := largeScene(t)
	s.write(s.member, catalog.Put(groupstore.LogKeys.Start+"a", value(1)), catalog.Put(groupstore.TombstoneKeys.Start+"a", value(2)))
	n := s.node(false)
	var once sync.Once
	n.onPart(func(_ string, put func() error) error {
		once.Do(func() {
			s.write(s.member, catalog.Put("schemas/0", value("changed")), catalog.Delete(catalog.Key("schemas/1")), catalog.Put("schemas/00", value("new")))
			s.catalog.Compact()
		})
		return put()
	})
	must(0, n.backUp(s.ctx, false))
	if len(s.store.Objects(partsFolder)) == 0 {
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
	must(0, n.backUp(s.ctx, false))
	must(0, n.backUp(s.ctx, false))
	parts := s.store.Objects(partsFolder)
	must(0, s.store.Delete(s.ctx, parts[len(parts)-1].Name))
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
	if err := n.backUp(s.ctx, false); err == nil || len(s.store.Objects(Folder)) > 0 {
		t.Fatalf("a backup that ended with %v left %v", err, s.store.Objects(Folder))
	}

	n.store.SetHook(nil)
	must(0, s.store.Put(s.ctx, parts{begun: 2, token: newToken()}.name(0), []byte("of a node that died")))
	must(0, n.backUp(s.ctx, false))
	each := len(s.store.Objects(partsFolder)) - 1
	for range keptBackups {
		must(0, n.backUp(s.ctx, false))
	}
	if left := len(s.store.Objects(partsFolder)); left != keptBackups*each {
		t.Errorf("%d parts are left, and a backup has %d", left, each)
	}
	for _, backup := range must(list(s.ctx, s.store)) {
		must(backup.read(s.ctx, s.store))
	}
}

func TestAPausedWriterWhosePartsWereDeletedStoresNoBackup(t *testing.T) {
	s := largeScene(t)
	paused, other := s.node(false), s.node(false)
	paused.onPart(func(name string, put func() error) error {
		err := put()
		if strings.HasSuffix(name, "0") {
			for range keptBackups + 1 {
				err = errors.Join(err, other.backUp(s.ctx, false))
			}
		}
		return err
	})
	if err := paused.backUp(s.ctx, false); err == nil || !strings.Contains(err.Error(), "was deleted") {
		t.Errorf("got %v", err)
	}
	for _, backup := range must(list(s.ctx, s.store)) {
		must(backup.read(s.ctx, s.store))
	}
}

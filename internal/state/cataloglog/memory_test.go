package cataloglog

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const largeCatalogBytes = 32 << 20

// largeScene has values that do not compress.
func largeScene(t *testing.T) *scene {
	s, value := newScene(t), make([]byte, 256<<10)
	for i := range largeCatalogBytes / len(value) {
		rand.Read(value)
		s.Write(s.Member, catalog.Put(fmt.Sprint("schemas/", i), envelope.Format{Tag: "XX", Version: 1}.Seal(value)))
	}
	return s
}

func TestEncodingABackupCopiesItOnlyTwice(t *testing.T) {
	s := largeScene(t)
	obj := must(Take(s.Ctx, s.Catalog))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	obj.Encode()
	runtime.ReadMemStats(&after)
	// The rest is for the compressor's own tables.
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 4*largeCatalogBytes {
		t.Errorf("%d MiB for a catalog of %d", allocated>>20, largeCatalogBytes>>20)
	}
}

// An object is in memory as a whole while it is stored.
func TestABackupNeedsLessMemoryThanTheCatalogHasBytes(t *testing.T) {
	if err := backUpInPieces(largeScene(t)); err != nil {
		t.Error(err)
	}
}

func TestAnUpgradeDoesNotMakeTheCatalogLogCopyTheWholeCatalog(t *testing.T) {
	s := largeScene(t)
	n := s.node(false)
	for i := range 3 {
		s.Append(s.Member, 0)
		s.Write(s.Member, catalog.Put("schemas/small", logtest.Value(i)))
		must(0, n.Record(s.Ctx))
	}
	before := s.Store.Objects(Folder)

	s.Append(s.Member, 0)
	s.makeCursorOfLevelTwo()
	must(0, n.Record(s.Ctx))
	for _, object := range s.Store.Objects(Folder) {
		if object.Size >= largeCatalogBytes && !slices.Contains(before, object) {
			t.Errorf("%s has all %d MiB", object.Name, object.Size>>20)
		}
	}
	if found := s.find(); found.Level != level.Newest || len(found.Damaged) > 0 || s.recorded(0) != s.Heads[0] {
		t.Errorf("a restore finds level %d and %d entries: %v", found.Level, s.recorded(0), found.Damaged)
	}
}

func TestACatalogLogThatStartsAfreshNeedsLessMemoryThanTheCatalogHasBytes(t *testing.T) {
	s := largeScene(t)
	must(0, s.node(false).Record(s.Ctx))
	if err := s.findWholeCatalog(); err != nil {
		t.Error(err)
	}
	s.wantCatalog()
}

func backUpInPieces(s *scene) error {
	must(0, s.node(false).backUp(s.Ctx, false))
	return s.findWholeCatalog()
}

func (s *scene) findWholeCatalog() (verdict error) {
	for _, object := range s.Store.Objects(Folder) {
		if object.Size >= largeCatalogBytes {
			verdict = fmt.Errorf("%s has all %d MiB", object.Name, object.Size>>20)
		}
	}
	return verdict
}

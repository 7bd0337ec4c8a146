package restore

// Confirmed changes that a restore undoes.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestARestorePastADamagedValueUndoesNoConfirmedChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Must(w.Topics.Grow(w.ctx, w.a.ID, 5))
		w.record()
		w.spoilInLogObjects(topic.Key("a").Start)

		w.restoreDespiteDamage()
		var verdict error
		if got := w.Topics.Current().ByName("a").Partitions; got != 5 {
			verdict = fmt.Errorf("the topic had 5 partitions, and has %d", got)
		}
		knownbug.Shows(t, verdict)
	})
}

func TestARestoreWithoutTheNewestLogObjectsUndoesNoConfirmedDenial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Must(w.users().SetPassword(w.ctx, "denied", "denied"))
		w.Must(w.users().AddACLs(w.ctx, toRead(access.Allow, "denied", "a")))
		w.record()
		earlier := w.logObjects()
		w.Must(w.users().AddACLs(w.ctx, toRead(access.Deny, "denied", "a")))
		w.record()
		if w.mayRead("denied", "a") {
			t.Fatal("the denial has no effect")
		}
		newest := slices.DeleteFunc(w.logObjects(), func(name string) bool { return slices.Contains(earlier, name) })
		w.Must(w.Store.Delete(w.ctx, newest...))

		w.restoreDespiteDamage()
		var verdict error
		if w.mayRead("denied", "a") {
			verdict = errors.New("the user may read the topic again")
		}
		knownbug.Shows(t, verdict)
	})
}

func TestATopicThatWasMadeAndDeletedAfterTheFileIsNotMadeAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		brief := w.Create("brief", 1)
		w.Produce(brief)
		w.fold(brief)
		w.Must(w.Topics.Delete(w.ctx, brief.ID))
		w.record()

		w.restoreFromFile(file)
		if back := w.Topics.Current().ByID(brief.ID); back != nil {
			t.Errorf("the deleted topic is back as %s", back.Name)
		}
	})
}

func TestADeletedTopicsFilesFromBeforeARestoreAreKeptUntilTheyAreReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.Must(w.Topics.Delete(w.ctx, w.a.ID))
		w.record()
		w.restore()
		before := len(w.filesOf(w.a))

		w.sweepAll()
		if left := len(w.filesOf(w.a)); left < before {
			t.Errorf("%d of %d files are left", left, before)
		}
		w.Must(Release(w.ctx, w.Catalog, w.Store))
		w.sweepAll()
		if left := w.filesOf(w.a); len(left) > 0 {
			t.Errorf("%v are left after their release", left)
		}
	})
}

func TestNoOneObjectThatIsLostWithTheCatalogUndoesAConfirmedDenial(t *testing.T) {
	for lost, more := 0, true; more; lost++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.Must(w.users().SetPassword(w.ctx, "denied", "denied"))
			w.Must(w.users().AddACLs(w.ctx, toRead(access.Allow, "denied", "a")))
			w.record()
			earlier := w.logObjects()
			w.Must(w.users().AddACLs(w.ctx, toRead(access.Deny, "denied", "a")))
			w.record()
			newest := slices.DeleteFunc(w.logObjects(), func(name string) bool { return slices.Contains(earlier, name) })
			w.Must(w.Store.Delete(w.ctx, newest[lost]))
			more = lost+1 < len(newest)

			w.restore()
			if w.mayRead("denied", "a") {
				t.Errorf("without %s the user may read the topic again", newest[lost])
			}
		})
	}
}

func TestADeletedTopicThatARestoreHasBroughtBackOutlivesTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		older := must(cataloglog.Take(w.ctx, w.Catalog))
		late := w.Create("late", 1)
		w.Produce(late)
		w.fold(late)
		newer := must(cataloglog.Take(w.ctx, w.Catalog))
		w.Must(w.Topics.Delete(w.ctx, late.ID))
		w.record()
		w.restoreFromFile(newer)

		account := w.restoreFromFile(older)
		if w.Topics.Current().ByID(late.ID) == nil {
			t.Errorf("the topic is gone:\n%s", account)
		}
	})
}

// An earlier release left no mark of a deletion, and this one may fail to.
func TestATopicThatOnlyFilesTellOfComesBackOnlyIfTheOperatorSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		file := must(cataloglog.Take(w.ctx, w.Catalog))
		brief := w.Create("brief", 1)
		w.Produce(brief)
		w.fold(brief)
		w.Must(w.Topics.Delete(w.ctx, brief.ID))
		w.Must(w.Store.Delete(w.ctx, w.logObjects()...))

		cat := catalog.NewMemory()
		cfg := w.config(cat)
		cfg.Backups = []*cataloglog.LogObject{file}
		cfg.UnknownTopics = ""
		if _, err := Run(w.ctx, cfg); !errors.Is(err, ErrUnknownTopics) || !strings.Contains(err.Error(), brief.ID.String()) {
			t.Fatalf("without a choice, the restore ended with %v", err)
		}
		cfg.UnknownTopics = Leave
		account := must(Run(w.ctx, cfg))
		w.adopt(cat, account)
		if w.Topics.Current().ByID(brief.ID) != nil || !strings.Contains(account, brief.ID.String()) {
			t.Errorf("the topic is back, or its files are not named:\n%s", account)
		}
	})
}

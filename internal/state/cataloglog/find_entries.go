package cataloglog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// An EntryVisitor is shown the sound entries of log objects, some more than once. Of two at one
// position the first is right. Each keeps its whole log object in memory.
type EntryVisitor struct {
	OfBand func(*lane.BandEntry)
	OfLane func(*lane.Entry) // from before level 4
	// HasAll is asked after each backup. At the peak the log objects before one have gigabytes.
	HasAll func() bool
}

// Entries visits those in the log objects of Root's epoch, and returns where the claims take over: the newest
// Anchor. If log objects of entries are lost, beforeLoss is the last Anchor before all those. Below level 4 there is neither.
// Log objects that are newer than Root count too, since they tell of offsets that were given out.
// It lowers Horizon to cover the entries of log objects that are lost.
func (f *Found) Entries(ctx context.Context, visit EntryVisitor) (newest, beforeLoss *claims.Anchor, _ error) {
	sources := f.sourcesOf(entryKeys)
	if !f.HadClaims() {
		// A backup may be of a catalog that went back, and took a few entries that nobody was told of.
		backups := slices.DeleteFunc(slices.Clone(sources), func(s source) bool { return !s.isBackup() })
		sources = append(slices.DeleteFunc(sources, source.isBackup), backups...)
	}

	w := entryWalk{Found: f, visit: visit, era: cluster.DecodeEra(f.Root.Cluster.Epoch, f.Root.In(cluster.Keys))}
	for from := range fetch(ctx, f.store, sources) {
		done, err := w.take(from)
		if err != nil {
			return nil, nil, err
		}
		if done {
			break
		}
	}
	w.noteMissing()
	if !f.HadClaims() {
		return nil, nil, nil
	}
	first := firstAnchor(f.Root.Cluster.Epoch)
	// A restore has begun the generations above all earlier segments.
	first.Horizon = min(f.Horizon, cluster.DecodeKept(f.Root.In(cluster.Keys)))
	w.takeAnchor(first)
	f.Horizon = min(f.Horizon, w.anchor.Horizon)
	return w.anchor, w.beforeLoss, nil
}

// An entryWalk goes through log objects, newest first.
type entryWalk struct {
	*Found
	visit EntryVisitor
	era   cluster.Era // of Root

	anchor, beforeLoss *claims.Anchor
	// expected is the revision of the log object of entries that the last one follows.
	expected catalog.Revision
	// hasLoss says that one has been lost since the last Anchor, and hasBackup that a backup has what older ones do.
	hasLoss, hasBackup bool
	hasAll             bool
}

// isOfLostHistory reports whether a catalog was rolled back to before a log object, which a stale listing hid, and went on from there.
// The roll-forward has taken its claims from the segments. Its Anchor would leave out all claims of the eras since.
func (w *entryWalk) isOfLostHistory(from fetched) bool {
	return from.err == nil && from.logObject.Anchor != nil && from.logObject.Anchor.Era < w.era && w.era.HadBegunAt(from.revision)
}

// take reports whether no older log object is needed.
func (w *entryWalk) take(from fetched) (done bool, _ error) {
	if w.isOfLostHistory(from) {
		return false, nil
	}
	if from.revision < w.expected {
		w.noteMissing()
	}
	if from.hasOnlyEntries() && !w.hasBackup && (w.expected == 0 || from.revision == w.expected) {
		w.expected = from.since
	}
	if from.isLost() {
		w.note(from.err)
		w.hasLoss = w.hasLoss || from.hasOnlyEntries() && !w.hasBackup
		return false, nil
	} else if from.err != nil {
		return false, from.err
	}

	noted := len(w.Damaged)
	if err := w.visitEntries(from.source); err != nil {
		return false, err
	}
	if from.logObject.Anchor != nil {
		w.takeAnchor(from.logObject.Anchor)
	}
	isSound := len(w.Damaged) == noted
	w.hasLoss = w.hasLoss || !isSound && !w.hasBackup
	if from.isBackup() && from.logObject.Anchor != nil && isSound && !w.hasAll {
		w.hasBackup = true
		w.expected = 0
		w.hasAll = w.visit.HasAll()
	}
	// Until the horizon has passed a segment, its entries tell that its blocks are not lost.
	isOld := from.hasOnlyEntries() && from.segments > 0 && from.segments+generationLag < w.Horizon
	return w.hasAll && isOld && len(w.Damaged) == 0, nil
}

func (w *entryWalk) takeAnchor(anchor *claims.Anchor) {
	if w.hasLoss && w.anchor != nil {
		w.beforeLoss = anchor
		w.Horizon = min(w.Horizon, anchor.Horizon)
	}
	w.anchor = cmp.Or(w.anchor, anchor)
	w.hasLoss = false
}

// generationLag is more than a segment's generation can be behind that of an earlier entry's.
const generationLag = 60

// noteMissing is for when the expected log object cannot come any more.
func (w *entryWalk) noteMissing() {
	if w.expected > emptyCatalog {
		w.note(fmt.Errorf("the catalog log lacks its log object of the entries at revision %d", w.expected))
		w.hasLoss = true
	}
	w.expected = 0
}

func (w *entryWalk) visitEntries(from source) error {
	err := w.walkLogObject(from, entryKeys, func(item catalog.Item) error {
		e, err := decodeBandEntry(item)
		if err == nil {
			w.visit.OfBand(e)
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.walkLogObject(from, laneEntryKeys, func(item catalog.Item) error {
		e, err := decodeLaneEntry(item)
		if err == nil {
			w.visit.OfLane(e)
		}
		return err
	})
}

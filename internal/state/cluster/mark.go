package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Catalog and bucket each hold something that only the right
// state of the other can match:
//
//   - stampKey is rewritten before anything that names a revision goes into the bucket.
//     So a catalog whose stamp is older than such an object has gone back. The catalog's
//     own revision would not do, since whoever shares an etcd raises that. See also confirmedKey.
//   - markedKey names a mark after the bucket has taken it, and is replaced only by a
//     node that has seen that mark. So a bucket without it is an old copy.
const (
	stampKey  = prefix + "stamp"
	markedKey = prefix + "marked"
)

var markedFormat = envelope.Format{Tag: "MK", Version: 1}

// decodeMarked returns the revision of the mark that the catalog names. It is zero if
// the key is absent or damaged, until the next Mark.
func decodeMarked(item catalog.Item) (revision catalog.Revision) {
	if markedFormat.Unmarshal(item.Value, &revision) != nil {
		return 0
	}
	return revision
}

// A mark is an empty object that says: this cluster's catalog has been at this
// revision. Marks are new objects, never overwritten, and sort in their order.
type mark struct {
	cluster  string
	epoch    uint16
	revision catalog.Revision
	restore  string
	level    level.Level
	spare    int // which further copy this is, or zero
}

func (id Identity) at(revision catalog.Revision, l level.Level) mark {
	return mark{cluster: id.ID, epoch: id.Epoch, revision: revision, restore: id.Restore, level: l}
}

const (
	markPattern = "%16s-%04x-%016x"
	spareTag    = ".spare"
	// markCopies is how often a mark that the catalog names is stored. A bucket that
	// lacks it is refused, and a few lost objects must not stop the cluster.
	markCopies = 6
)

// name puts the level last, where every release can still read the rest. One that
// saw no marks would take the bucket for an empty one.
func (m mark) name() string {
	name := Folder + fmt.Sprintf(markPattern, m.cluster, m.epoch, m.revision)
	switch {
	case m.spare > 0:
		return fmt.Sprintf("%s.%s.%d%s%d", name, m.restore, m.level, spareTag, m.spare)
	case m.level >= firstWithStamps:
		return fmt.Sprintf("%s.%s.%d", name, m.restore, m.level)
	case m.restore != "":
		return name + "." + m.restore
	}
	return name
}

func parseMark(name string) (m mark, ok bool) {
	name, spare, _ := strings.Cut(name, spareTag)
	name, suffix, _ := strings.Cut(strings.TrimPrefix(name, Folder), ".")
	restore, digits, _ := strings.Cut(suffix, ".")
	m = mark{restore: restore, level: level.Oldest}
	m.spare, _ = strconv.Atoi(spare) // the first copy has no number
	if n, err := strconv.ParseUint(digits, 10, 8); err == nil {
		m.level = level.Level(n)
	}
	_, err := fmt.Sscanf(name, markPattern, &m.cluster, &m.epoch, &m.revision)
	return m, err == nil
}

// readMarks returns a bucket's marks, or ErrMovedAway.
func readMarks(ctx context.Context, store objstore.Store) ([]mark, error) {
	marks, moved, err := listMarks(ctx, store)
	if len(marks) > 0 && slices.ContainsFunc(moved, func(m mark) bool { return !m.isReachedBy(marks) }) {
		return nil, ErrMovedAway
	}
	return marks, err
}

func listMarks(ctx context.Context, store objstore.Store) (marks, moved []mark, _ error) {
	for object, err := range store.List(ctx, Folder) {
		if err != nil {
			return nil, nil, err
		}
		name, isMoved := strings.CutPrefix(object.Name, movedFolder)
		switch m, ok := parseMark(name); {
		case ok && isMoved:
			moved = append(moved, m)
		case ok:
			marks = append(marks, m)
		}
	}
	return marks, moved, nil
}

// lacksCopies reports whether the listing had some copies of the mark that the catalog names, but not all.
func (e evidence) lacksCopies(epoch uint16) bool {
	named, copies := decodeMarked(e.marked), 0
	for _, m := range e.marks {
		if m.epoch == epoch && m.revision == named {
			copies++
		}
	}
	return named != 0 && 0 < copies && copies < markCopies
}

// replaceTimeout is ample for four slow requests to the store in a row. Nobody waits for them.
const replaceTimeout = time.Minute

// replaceLostCopies runs until ctx ends, so that losses do not add up. It makes a new mark:
// a copy of the named one could land in a bucket that was rolled back meanwhile, and make it pass for current.
func (c *Cluster) replaceLostCopies(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.thinned:
		}
		// The first listing may only have been made while the copies were being stored.
		try, cancel := context.WithTimeout(ctx, replaceTimeout)
		if e, err := c.verify(try); err == nil && e.lacksCopies(c.identity.Epoch) {
			_ = c.Mark(try) // or after the next Verify
		}
		cancel()
	}
}

// keptMarks is how many old marks outlive a new one, so that a listing that
// races with Mark still finds some.
const keptMarks = 2 * markCopies

// maxLightMarks bounds those that follow the mark which the catalog names.
const maxLightMarks = 20

// MarkLightly is Mark for the sweep, which calls it before it deletes anything, and also in an idle cluster. If nothing
// has been stamped since the newest mark, no log object has been stored either. One copy then does, which the catalog never names.
func (c *Cluster) MarkLightly(ctx context.Context) error {
	seen, err := c.verify(ctx)
	if err != nil {
		return err
	}
	if _, err := c.checkLogOwner(ctx); err != nil {
		return err
	}
	named := decodeMarked(seen.marked)
	light := slices.DeleteFunc(slices.Clone(seen.marks), func(m mark) bool { return m.epoch != c.identity.Epoch || m.revision <= named })
	if !c.tidied.Load() || named == 0 || seen.stamp != seen.newest().revision || len(light) >= maxLightMarks {
		return c.mark(ctx, seen)
	}
	stamp, err := c.stamp(ctx)
	if err != nil {
		return err
	}
	return c.store.Put(ctx, c.identity.at(stamp, c.Level()).name(), nil)
}

// Mark verifies, and then records the catalog's revision in the bucket.
func (c *Cluster) Mark(ctx context.Context) error {
	seen, err := c.verify(ctx)
	if err != nil {
		return err
	}
	return c.mark(ctx, seen)
}

func (c *Cluster) mark(ctx context.Context, seen evidence) (err error) {
	now := c.identity.at(seen.revision, c.Level())
	switch {
	case now.level < firstWithStamps:
		// The backup before an upgrade must leave nothing that the earlier release would misread.
		err = c.store.Put(ctx, now.name(), nil)
	case seen.seal.Revision != 0:
		// A restore waits to be accepted. Its last write was the identity, which serves as a stamp.
		now.revision = seen.identity.Revision
		err = c.store.Put(ctx, now.name(), nil)
	default:
		err = c.markBothWays(ctx, seen)
	}
	if err != nil {
		return err
	}
	named := decodeMarked(seen.marked)
	var stale []string
	for _, m := range seen.marks[:max(0, len(seen.marks)-keptMarks)] {
		// The catalog may yet come to name any mark after the one that it names now.
		if m.level < firstWithStamps || m.epoch < now.epoch || m.revision < named {
			stale = append(stale, m.name())
		}
	}
	if len(stale) > 0 {
		stale = append(stale, ProbeObject) // in the same request, so it costs nothing
	}
	if err := c.store.Delete(ctx, stale...); err != nil || len(stale) == 0 {
		return err
	}
	c.tidied.Store(true)
	return nil
}

// putMark stores all copies of a mark that the catalog may come to name.
func (c *Cluster) putMark(ctx context.Context, revision catalog.Revision) error {
	var puts errgroup.Group
	for spare := range markCopies {
		m := c.identity.at(revision, c.Level())
		m.spare = spare
		puts.Go(func() error { return c.store.Put(ctx, m.name(), nil) })
	}
	return puts.Wait()
}

// markBothWays stamps the catalog, marks the bucket, and names that mark in the catalog.
func (c *Cluster) markBothWays(ctx context.Context, seen evidence) error {
	if c.visitor {
		// A tool's bucket may be a copy, so its mark is never named.
		_, err := c.stampAndMark(ctx)
		return err
	}
	naming, err := c.storeMark(ctx, seen)
	if err == nil {
		_, err = c.Commit(ctx, NoObjects, naming)
		if errors.Is(err, catalog.ErrConflict) {
			return nil // another node was first, and the next Verify looks for its mark
		}
	}
	if errors.Is(err, errOvertaken) {
		return nil
	}
	return err
}

var errOvertaken = fmt.Errorf("another node has marked its bucket meanwhile: %w", catalog.ErrConflict)

// stampAndMark returns the revision of a new mark, which no other has, in any bucket.
func (c *Cluster) stampAndMark(ctx context.Context) (catalog.Revision, error) {
	stamp, err := c.stamp(ctx)
	if err != nil {
		return 0, err
	}
	return stamp, c.putMark(ctx, stamp)
}

// storeMark stores a new mark, and returns the write that names it in place of the one that was seen.
func (c *Cluster) storeMark(ctx context.Context, seen evidence) (naming catalog.Txn, _ error) {
	stamp, err := c.stampAndMark(ctx)
	if err != nil {
		return naming, err
	}
	// The PUTs may have waited for so long that they landed in a bucket which was rolled back meanwhile.
	after, err := c.verify(ctx)
	switch {
	case err != nil:
		return naming, err
	case after.overtaken, after.marked.Revision != seen.marked.Revision:
		return naming, errOvertaken // and it may have deleted this mark already
	case !slices.ContainsFunc(after.marks, func(m mark) bool { return m.epoch == c.identity.Epoch && m.revision == stamp }):
		// They went to some other bucket, and to name their mark would get this one refused.
		return naming, errors.New("the store took a new mark, but does not list it")
	}
	return catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(markedKey, seen.marked.Revision)},
		Then: []catalog.Op{catalog.Put(markedKey, markedFormat.Marshal(stamp))},
	}, nil
}

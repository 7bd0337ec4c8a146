package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Folder holds the marks that tie the bucket to a catalog. Only this package
// deletes from it.
const Folder = "cluster/"

// ProbeObject is what nodes write to time their way to the store. Nobody reads it, and Mark deletes it.
const ProbeObject = Folder + "probe-large"

// ErrMismatch means that the catalog does not describe this bucket. Seen from
// an empty or rolled-back catalog all data looks orphaned, so nothing may be
// written or deleted.
var ErrMismatch = errors.New("catalog and bucket do not belong together (see docs/recovery.md)")

// Identity names a cluster. See docs/formats/cluster.md.
type Identity struct {
	ID    string `json:"ID"`
	Epoch uint16 `json:"Epoch"` // rises when the catalog is restored from a backup
	Bound bool   `json:"Bound"` // the bucket has its first mark
	// Restore tells apart two restores that took the same epoch.
	Restore string `json:"Restore,omitempty"`
}

// A mark is an empty object that says: this cluster's catalog has been at this
// revision. Marks are new objects, never overwritten, and sort in their order.
type mark struct {
	cluster  string
	epoch    uint16
	revision catalog.Revision
	restore  string
	level    level.Level
}

func (id Identity) at(revision catalog.Revision, l level.Level) mark {
	return mark{cluster: id.ID, epoch: id.Epoch, revision: revision, restore: id.Restore, level: l}
}

const markPattern = "%16s-%04x-%016x"

// name puts the level last, where every release can still read the rest. One that
// saw no marks would take the bucket for an empty one.
func (m mark) name() string {
	name := Folder + fmt.Sprintf(markPattern, m.cluster, m.epoch, m.revision)
	switch {
	case m.level >= level.Stored:
		return fmt.Sprintf("%s.%s.%d", name, m.restore, m.level)
	case m.restore != "":
		return name + "." + m.restore
	}
	return name
}

func parseMark(name string) (m mark, ok bool) {
	name, suffix, _ := strings.Cut(strings.TrimPrefix(name, Folder), ".")
	restore, digits, _ := strings.Cut(suffix, ".")
	m = mark{restore: restore, level: level.Oldest}
	if n, err := strconv.ParseUint(digits, 10, 8); err == nil {
		m.level = level.Level(n)
	}
	_, err := fmt.Sscanf(name, markPattern, &m.cluster, &m.epoch, &m.revision)
	return m, err == nil
}

func readMarks(ctx context.Context, store objstore.Store) (marks []mark, err error) {
	for object, err := range store.List(ctx, Folder) {
		if err != nil {
			return nil, err
		}
		if m, ok := parseMark(object.Name); ok {
			marks = append(marks, m)
		}
	}
	return marks, nil
}

// bind takes three steps, any of which any node may repeat: name the cluster
// in the catalog, mark the bucket, and record that it is marked.
func (c *Cluster) bind(ctx context.Context, first level.Level) error {
	for {
		// Marks first: whoever wrote one had named the cluster before.
		marks, err := readMarks(ctx, c.store)
		if err != nil {
			return err
		}
		item, err := catalog.Get(ctx, c.catalog, IdentityKey)
		if err != nil {
			return err
		}
		txn := catalog.Txn{If: []catalog.Cond{catalog.Unchanged(IdentityKey, item.Revision)}}
		if item.Revision == 0 {
			if len(marks) > 0 {
				return fmt.Errorf("the bucket belongs to cluster %s, but this catalog is empty: %w", marks[0].cluster, ErrMismatch)
			}
			txn.Then = []catalog.Op{
				catalog.Put(IdentityKey, encodeIdentity(Identity{ID: randomHex(8)}, first)),
				catalog.Put(generationKey, Generation(1).encode()),
				catalog.Put(horizonKey, Generation(0).encode()),
				catalog.Delete(catalog.Key(SealKey)), // there was nothing to lose
			}
		} else {
			stored, err := decodeIdentity(item)
			if err != nil {
				return err
			}
			c.identity = stored.Identity
			if c.identity.Bound {
				c.stored.Store(&stored)
				return nil
			}
			if err := c.checkOwner(marks); err != nil {
				return err
			}
			if err := c.store.Put(ctx, c.identity.at(item.Revision, stored.Level).name(), nil); err != nil {
				return err
			}
			c.identity.Bound = true
			txn.Then = []catalog.Op{catalog.Put(IdentityKey, encodeIdentity(c.identity, stored.Level))}
		}
		if _, err := c.catalog.Commit(ctx, txn); err != nil && !errors.Is(err, catalog.ErrConflict) {
			return err
		}
	}
}

func (c *Cluster) checkOwner(marks []mark) error {
	for _, m := range marks {
		if m.cluster != c.identity.ID {
			return fmt.Errorf("the bucket belongs to cluster %s, but the catalog to %s: %w", m.cluster, c.identity.ID, ErrMismatch)
		}
	}
	return nil
}

// Verify checks that the catalog is the bucket's own, and no older than the
// bucket knows it to have been.
func (c *Cluster) Verify(ctx context.Context) error {
	_, _, err := c.verify(ctx)
	return err
}

// VerifyReached is Verify for other evidence than a mark: the catalog, in this
// epoch, is known to have had the given revision before the call.
func (c *Cluster) VerifyReached(ctx context.Context, known catalog.Revision) error {
	view, err := c.catalog.Read(ctx, catalog.Latest)
	if err != nil || view.Revision >= known {
		return err
	}
	return c.wentBack(ctx, known)
}

func (c *Cluster) verify(ctx context.Context) (old []mark, now mark, err error) {
	// Marks first again, or a mark could be newer than a healthy catalog read.
	if old, err = readMarks(ctx, c.store); err != nil {
		return nil, mark{}, err
	}
	view, err := c.catalog.Read(ctx, catalog.Latest, catalog.Key(IdentityKey), catalog.Key(SealKey))
	if err != nil {
		return nil, mark{}, err
	}
	changed := c.follow(view.First(0))
	now = c.identity.at(view.Revision, c.Level())
	switch err = c.checkOwner(old); {
	case err != nil:
	case changed != nil:
		err = changed
	case len(old) == 0:
		err = fmt.Errorf("the catalog belongs to cluster %s, but this bucket has never held it, or has lost its marks and needs `tarn repair`: %w", now.cluster, ErrMismatch)
	case string(view.First(1).Value) == SealLost:
		err = errLost
	case old[len(old)-1].epoch > now.epoch, view.First(1).Revision != 0 && slices.ContainsFunc(old, now.rivals):
		err = fmt.Errorf("the catalog is of epoch %d, and another restore has taken its place: %w", now.epoch, ErrMismatch)
		_ = c.seal(ctx) // the other nodes would find out by themselves, but later
	case old[len(old)-1].revision > now.revision:
		err = c.wentBack(ctx, old[len(old)-1].revision)
	}
	return old, now, err
}

// rivals reports whether two restores took the same epoch. That stops each for
// as long as it is sealed. One that was accepted had no rival by then, so it wins.
func (m mark) rivals(other mark) bool { return other.epoch == m.epoch && other.restore != m.restore }

// keptMarks is how many old marks outlive a new one, so that a listing that
// races with Mark still finds some.
const keptMarks = 8

// Mark verifies, and then records the catalog's revision in the bucket. The
// sweep calls it before it deletes anything.
func (c *Cluster) Mark(ctx context.Context) error {
	old, now, err := c.verify(ctx)
	if err != nil || old[len(old)-1] == now {
		return err
	}
	if err := c.store.Put(ctx, now.name(), nil); err != nil {
		return err
	}
	var stale []string
	for _, m := range old[:max(0, len(old)-keptMarks)] {
		stale = append(stale, m.name())
	}
	if len(stale) > 0 {
		stale = append(stale, ProbeObject) // in the same request, so it costs nothing
	}
	return c.store.Delete(ctx, stale...)
}

package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// upgradeKey holds the last Upgrade. A cluster that was founded at the newest level has none.
const upgradeKey = prefix + "upgrade"

var (
	upgradeKeys   = keyPair{upgradeKey, upgradeKey + "-copy"}
	upgradeFormat = envelope.Format{Tag: "UP", Version: 1}
)

// ErrNeedsUpgrade means that the cluster's data is of an earlier release, and has not
// been migrated. Nothing was changed.
var ErrNeedsUpgrade = errors.New("run `tarn upgrade` of this release (see docs/operate/upgrading.md)")

// ErrUpgradeNotBegun is the ErrNeedsUpgrade in which the earlier release may still be serving.
var ErrUpgradeNotBegun = fmt.Errorf("%w", ErrNeedsUpgrade)

// A Stage is how far an Upgrade has come. It never goes back.
type Stage string

const (
	// Paused: the nodes of the earlier release are fenced, and those of this one wait.
	Paused Stage = "paused"
	// Finishing: the nodes serve, and the steps that need no pause are still to be done.
	Finishing Stage = "finishing"
	// Done: every step is.
	Done Stage = "done"
)

// An Upgrade is the record of a migration. See docs/internals/formats/levels.md.
type Upgrade struct {
	From    level.Level `json:"From"`
	Stage   Stage       `json:"Stage"`
	BeganMs int64       `json:"BeganMs"`
	// KeepID has clients shown the id that the cluster had below level 3: see Cluster.KafkaID.
	KeepID bool `json:"KeepID,omitempty"`
}

// upgradeIn finds the record among items of Keys, and takes an absent one for Done.
func upgradeIn(items []catalog.Item) (u Upgrade, _ error) {
	item, err := upgradeKeys.in(items)
	switch {
	case err != nil:
		return Upgrade{}, err
	case item.Revision == 0:
		return Upgrade{Stage: Done}, nil
	}
	err = upgradeFormat.Unmarshal(item.Value, &u)
	return u, err
}

// Next returns the record with which the migration from a level begins, after u. It takes over the steps that u has left undone.
func (u Upgrade) Next(from level.Level, nowMs int64) Upgrade {
	if u.Stage != Done {
		from = min(from, u.From)
	}
	return Upgrade{From: from, Stage: Paused, BeganMs: nowMs, KeepID: u.KeepID}
}

func (u Upgrade) put() []catalog.Op { return upgradeKeys.put(upgradeFormat.Marshal(u)) }

// upgrading is what a member knows of the Upgrade.
type upgrading struct {
	paused, keepsID atomic.Bool
	// anyLevel is set in the member of VisitAnyLevel, which may write during the pause.
	anyLevel bool
	// asRead, once ReadUpgrade has set it, is a condition of every commit. So a migration
	// that was held up does no more work of the pause once another has ended that.
	asRead atomic.Pointer[catalog.Cond]
}

func (u *upgrading) observe(items []catalog.Item) {
	record, err := upgradeIn(items)
	if err != nil {
		return // what was known stands, and nobody else can join
	}
	u.paused.Store(record.Stage == Paused)
	u.keepsID.Store(record.KeepID)
}

// waits reports whether this member must not write until the migration has got further.
func (u *upgrading) waits() bool { return u.paused.Load() && !u.anyLevel }

// Progress is what a catalog says of its format level.
type Progress struct {
	// Level is zero if the catalog holds no cluster.
	Level   level.Level
	Upgrade Upgrade
	Sealed  bool

	revision catalog.Revision // of upgradeKey
}

// ReadProgress reads it, and does not ask whether the catalog is its bucket's own.
func ReadProgress(ctx context.Context, cat catalog.Reader) (Progress, error) {
	view, err := cat.Read(ctx, catalog.Latest, catalog.Key(IdentityKey), catalog.Key(upgradeKey), catalog.Key(SealKey), catalog.Key(upgradeKeys[1]))
	if err != nil {
		return Progress{}, err
	}
	identity, record, seal := view.First(0), view.First(1), view.First(2)
	p := Progress{Sealed: seal.Revision != 0, revision: record.Revision}
	if identity.Revision != 0 {
		if p.Level, err = DecodeLevel(identity); err != nil {
			return p, err
		}
	}
	p.Upgrade, err = upgradeIn(slices.Concat(view.Ranges...))
	return p, err
}

// IsOlder reports whether the cluster is still that of an earlier release.
func (p Progress) IsOlder() bool { return p.Level != 0 && p.Level < level.Newest }

// needsUpgrade returns ErrNeedsUpgrade unless this release may use the catalog. One that was restored
// from an earlier release's backup may be read before it is accepted, and stays ReadOnly until it is migrated.
func (p Progress) needsUpgrade() error {
	switch {
	case p.IsOlder():
		return fmt.Errorf("the cluster is at format level %d, and this release works at level %d: %w", p.Level, level.Newest, ErrUpgradeNotBegun)
	case p.Upgrade.Stage == Paused && !p.Sealed:
		return fmt.Errorf("the migration from format level %d is under way; if it was interrupted, %w", p.Upgrade.From, ErrNeedsUpgrade)
	}
	return nil
}

func checkUpgraded(ctx context.Context, cat catalog.Reader) error {
	p, err := ReadProgress(ctx, cat)
	if err != nil {
		return err
	}
	return p.needsUpgrade()
}

// ReadUpgrade is for the migration. From now on this member's commits apply only while the Upgrade is as it was here.
func (c *Cluster) ReadUpgrade(ctx context.Context) (Progress, error) {
	p, err := ReadProgress(ctx, c.Catalog())
	if err != nil {
		return Progress{}, err
	}
	c.upgrading.asRead.Store(new(catalog.Unchanged(upgradeKey, p.revision)))
	return p, c.Sync(ctx)
}

// BeginUpgrade raises the format level for good, which fences every node of an earlier
// release, and stores u in the same commit. After any error, ReadUpgrade tells what became of it.
func (c *Cluster) BeginUpgrade(ctx context.Context, u Upgrade) error {
	raise := catalog.Put(IdentityKey, encodeIdentity(c.identity, level.Newest))
	_, err := c.Commit(ctx, NoObjects, catalog.Txn{Then: append(u.put(), raise)})
	return err
}

// SetUpgrade replaces the Upgrade that ReadUpgrade last returned.
func (c *Cluster) SetUpgrade(ctx context.Context, u Upgrade) error {
	_, err := c.Commit(ctx, NoObjects, catalog.Txn{Then: u.put()})
	return err
}

// Inherit has the new catalog go on from the items of Keys in the log object that it is built from.
// If an earlier release stored that, the catalog needs the migration once it is accepted.
func (e Epoch) Inherit(items []catalog.Item, nowMs int64) error {
	from, err := DecodeLevel(itemIn(items, IdentityKey))
	if err != nil {
		return err
	}
	*e.upgrade, err = upgradeIn(items)
	if err == nil && from < level.Newest {
		*e.upgrade = e.upgrade.Next(from, nowMs)
	}
	return err
}

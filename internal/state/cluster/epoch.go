package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// ErrUnmarked means that the bucket has no mark.
var ErrUnmarked = errors.New("this bucket has never held a cluster")

// A NewestMark is what the newest of a bucket's marks says of its catalog.
type NewestMark struct {
	Identity
	Revision catalog.Revision
	Level    level.Level // the highest of any mark
}

// ReadNewestMark returns the bucket's newest mark.
func ReadNewestMark(ctx context.Context, store objstore.Store) (NewestMark, error) {
	marks, err := readMarks(ctx, store)
	if err != nil {
		return NewestMark{}, err
	}
	if len(marks) == 0 {
		return NewestMark{}, ErrUnmarked
	}
	m := marks[len(marks)-1]
	newest := NewestMark{Identity: Identity{ID: m.cluster, Epoch: m.epoch, Bound: true, Restore: m.restore}, Revision: m.revision}
	for _, m := range marks {
		newest.Level = max(newest.Level, m.level)
	}
	return newest, checkLevel(newest.Level)
}

// MarkAgain replaces a bucket's lost marks. newest must come from the bucket
// itself, so that a catalog that is older than it is still refused.
func MarkAgain(ctx context.Context, cat catalog.Reader, store objstore.Store, newest NewestMark) (object string, _ error) {
	view, err := cat.Read(ctx, catalog.Latest, catalog.Key(IdentityKey), catalog.Key(markedKey))
	if err != nil {
		return "", err
	}
	item := view.First(0)
	// An empty catalog may wait for a restore, which needs the mark too.
	if item.Revision != 0 {
		stored, err := decodeIdentity(item)
		if err != nil {
			return "", err
		}
		if stored.Identity != newest.Identity {
			return "", fmt.Errorf("the bucket has no mark, and its backups are not of this catalog and epoch: %w", ErrMismatch)
		}
		newest.Level = max(newest.Level, stored.Level)
	}
	if named := decodeMarked(view.First(1)); named != 0 {
		if err := store.Put(ctx, newest.at(named, newest.Level).name(), nil); err != nil {
			return "", err
		}
	}
	object = newest.at(newest.Revision, newest.Level).name()
	return object, store.Put(ctx, object, nil)
}

// Visit is Join for a tool. It never founds a cluster, and its marks do not
// make its bucket the cluster's own. A tool that may Mark uses backup.Visit.
func Visit(ctx context.Context, cat catalog.Catalog, store objstore.Store) (*Cluster, error) {
	if _, err := ReadNewestMark(ctx, store); err != nil {
		return nil, err
	}
	c, err := Join(ctx, cat, store)
	if err != nil {
		return nil, err
	}
	c.visitor = true
	return c, nil
}

// LastWritten returns a revision that rises while any compactor or busy broker works
// with a catalog, and stands still once that is sealed.
func LastWritten(ctx context.Context, cat catalog.Reader) (catalog.Revision, error) {
	view, err := cat.Read(ctx, catalog.Latest, catalog.Key(generationKey), catalog.Key(stampKey))
	if err != nil {
		return 0, err
	}
	return max(view.First(0).Revision, view.First(1).Revision), nil
}

// DecodeIdentity decodes the item of IdentityKey.
func DecodeIdentity(item catalog.Item) (Identity, error) {
	stored, err := decodeIdentity(item)
	return stored.Identity, err
}

// DecodeLevel returns the format level in the item of IdentityKey.
func DecodeLevel(item catalog.Item) (level.Level, error) {
	stored, err := decodeIdentity(item)
	return stored.Level, err
}

// DecodeKept finds Cluster.Kept among items of Keys that have passed CheckValue.
func DecodeKept(items []catalog.Item) Generation {
	kept, _ := openKept(itemIn(items, keptKey))
	return kept
}

func openKept(item catalog.Item) (Generation, error) {
	if item.Revision == 0 {
		return 0, nil
	}
	kept, err := openGenerations(item.Value)
	if err != nil {
		return 0, fmt.Errorf("catalog key %s: %w", keptKey, err)
	}
	return kept[0], nil
}

// An Epoch is one that a restore has begun, and that has no catalog yet.
type Epoch struct {
	c        *Cluster
	upgrade  *Upgrade // see Inherit
	store    objstore.Store
	markedAt time.Time
}

// BeginEpoch marks the bucket with the epoch after the given one. From then on
// no earlier catalog passes Verify or renews a lease, whatever becomes of the restore. See AwaitLeases.
func BeginEpoch(ctx context.Context, store objstore.Store, after NewestMark) (Epoch, error) {
	if after.Epoch == math.MaxUint16 {
		return Epoch{}, errors.New("the cluster's epochs are used up")
	}
	id := Identity{ID: after.ID, Epoch: after.Epoch + 1, Bound: true, Restore: randomHex(4)}
	c := &Cluster{identity: id, writer: randomHex(8)}
	c.stored.Store(&storedIdentity{Identity: id, Level: level.Newest})
	// The mark makes every earlier catalog fail Verify. A node finds it only by a listing.
	if err := store.Put(ctx, id.at(0, level.Newest).name(), nil); err != nil {
		return Epoch{}, err
	}
	// End marks have names that a node can ask for. They stop the leases of the nodes that are running.
	if err := endEpochs(ctx, store, id); err != nil {
		return Epoch{}, err
	}
	return Epoch{c: c, upgrade: new(Upgrade), store: store, markedAt: time.Now()}, nil
}

// Identity returns the one that the new catalog will have.
func (e Epoch) Identity() Identity { return e.c.identity }

// StartAt sets the first generation. It must be above that of every object.
func (e Epoch) StartAt(g Generation) { e.c.generation.Store(uint32(g)) }

// Generation returns the one that StartAt was given.
func (e Epoch) Generation() Generation { return e.c.Generation() }

// Clock is Cluster.Clock. Call StartAt first.
func (e Epoch) Clock() time.Time { return e.c.Clock() }

// NewName is Cluster.NewName. Call StartAt first.
func (e Epoch) NewName() string { return e.c.NewName() }

// Namer returns a Cluster that has no catalog. It is good only for its Identity, its Generation and new names.
func (e Epoch) Namer() *Cluster { return e.c }

// Remakes reports whether a key is one that Open writes or leaves out, whatever a log object has.
func (Epoch) Remakes(key string) bool {
	return key == IdentityKey || key == EraKey || key == KeptFilesKey || slices.Contains(upgradeKeys[:], key) || slices.Contains(GenerationKeys, key)
}

// Open returns the writes that turn restored keys into a cluster that is
// ReadOnly, and that keeps all earlier segments. account names what was lost.
func (e Epoch) Open(account string) []catalog.Op {
	first := e.c.Generation()
	ops := append(Fence{Generation: first, Horizon: first}.put(),
		catalog.Put(IdentityKey, encodeIdentity(e.c.identity, level.Newest)),
		catalog.Put(SealKey, []byte(account)),
		catalog.Put(keptKey, sealGenerations(first)),
	)
	if e.upgrade.From != 0 {
		ops = append(ops, e.upgrade.put()...)
	}
	return ops
}

// Account returns what Open was given, or "" if the cluster takes writes.
func (c *Cluster) Account(ctx context.Context) (string, error) {
	item, err := catalog.Get(ctx, c.Catalog(), SealKey)
	return string(item.Value), err
}

// Unseal ends ReadOnly, if account is still the one that waits. It makes this
// bucket the cluster's own, so that a copy from the time of waiting is refused.
func (c *Cluster) Unseal(ctx context.Context, account string) error {
	if err := c.Mark(ctx); err != nil {
		return err
	}
	seen, err := c.verify(ctx)
	if err != nil {
		return err
	}
	// A sealed catalog takes no stamp, so its marks all have the identity's revision, and a
	// copy may have those. Those before are stamped as well, and are used only here: a new one for each try.
	accepted := seen.identity.Revision - 1
	tried := func(m mark) bool { return m.epoch == c.identity.Epoch && m.revision == accepted }
	for accepted > 1 && slices.ContainsFunc(seen.marks, tried) {
		accepted--
	}
	if err := c.putMark(ctx, accepted); err != nil {
		return err
	}
	_, err = c.catalog.Commit(ctx, catalog.Txn{
		If: []catalog.Cond{c.stored.Load().holds(), catalog.Equal(SealKey, []byte(account))},
		Then: []catalog.Op{
			catalog.Delete(catalog.Key(SealKey)),
			catalog.Put(markedKey, markedFormat.Marshal(accepted)),
			catalog.Put(MoveKey, nil), // for nodes that have started on a copy meanwhile
		},
	})
	return err
}

// Kept returns the generation below which the sweep must leave all segments.
// They are from before a restore, and may hold the only copy of lost events.
func (c *Cluster) Kept(ctx context.Context) (Generation, error) {
	item, err := catalog.Get(ctx, c.Catalog(), keptKey)
	if err != nil {
		return 0, err
	}
	return openKept(item)
}

var keptFilesFormat = envelope.Format{Tag: "KF", Version: 1}

// KeepFiles is the write with which a restore has the sweep leave the earlier table files too.
// It leaves those of a topic that does not exist only if that is among the unknown.
func KeepFiles(unknown []uuid.UUID) catalog.Op {
	var payload []byte
	for _, id := range unknown {
		payload = append(payload, id[:]...)
	}
	return catalog.Put(KeptFilesKey, keptFilesFormat.Seal(payload))
}

// DecodeKeptTopics returns the topics that KeepFiles was given.
func DecodeKeptTopics(value []byte) (unknown []uuid.UUID, _ error) {
	payload, err := keptFilesFormat.Open(value)
	for size := len(uuid.UUID{}); len(payload) >= size; payload = payload[size:] {
		unknown = append(unknown, uuid.UUID(payload))
	}
	return unknown, err
}

// KeptFiles is Kept for table files. It is zero unless the restore has asked for that.
// unknown has the topics whose files are kept although the restore could not bring them back.
func (c *Cluster) KeptFiles(ctx context.Context) (_ Generation, unknown map[uuid.UUID]bool, _ error) {
	view, err := c.Catalog().Read(ctx, catalog.Latest, catalog.Key(KeptFilesKey), catalog.Key(keptKey))
	if err != nil || view.First(0).Revision == 0 {
		return 0, nil, err
	}
	ids, err := DecodeKeptTopics(view.First(0).Value)
	unknown = map[uuid.UUID]bool{}
	for _, id := range ids {
		unknown[id] = true
	}
	kept, damage := openKept(view.First(1))
	return kept, unknown, cmp.Or(err, damage)
}

// Release gives the Kept segments and files up to the sweep.
func (c *Cluster) Release(ctx context.Context) error {
	_, err := c.Commit(ctx, NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Delete(catalog.Key(keptKey)), catalog.Delete(catalog.Key(KeptFilesKey))}})
	return err
}

package lane

// A band is checkpointed as a whole: one object, another for the entries that leave, and one transaction.
// Each lane still has a key and parts of the first to itself, so damage to one lane's leaves the others' alone.

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// MaxUntrimmed is how many entries a band may gather for the sake of a claim that is lost.
	MaxUntrimmed = 8192

	trailClaimsTimeout = 10 * time.Second
)

// A BandLog is all that the catalog holds of a band, at one revision.
type BandLog struct {
	Band     Band
	Revision catalog.Revision
	// Checkpoints has a zero Checkpoint for a lane that has none, and for one whose key is Damaged.
	Checkpoints [BandLanes]*Checkpoint
	Damaged     [BandLanes]error
	Entries     []*BandEntry
}

// ReadBand reads a band's checkpoints and entries.
func (l Log) ReadBand(ctx context.Context, band Band) (*BandLog, error) {
	view, err := l.Catalog.Read(ctx, catalog.Latest, band.Checkpoints(), band.After(0))
	if err != nil {
		return nil, err
	}
	b := &BandLog{Band: band, Revision: view.Revision}
	for i, id := range band.Lanes() {
		b.Checkpoints[i], b.Damaged[i] = decodeCheckpoint(id.checkpointIn(view.Ranges[0]))
		if b.Damaged[i] != nil {
			b.Checkpoints[i] = &Checkpoint{}
		}
	}
	b.Entries, err = DecodeBandEntries(view.Ranges[1])
	if err != nil {
		return nil, err
	}
	return b, nil
}

// Lane returns what Log.Restore needs for one of the band's lanes.
func (b *BandLog) Lane(id ID) (*Checkpoint, []*Entry) {
	return b.Checkpoints[id.InBand()], id.In(b.Entries)
}

// Newest returns nil if the band has no entry.
func (b *BandLog) Newest() *BandEntry {
	if len(b.Entries) == 0 {
		return nil
	}
	return b.Entries[len(b.Entries)-1]
}

// Staged is what a band's checkpoint needs to know of one lane.
type Staged struct {
	// Image is of a committed state, and its base is the BandLog's checkpoint. It is nil if the lane's
	// producers are not in memory. They then stay where they are, and the entries since are carried along.
	Image  *Image
	Folded Folded
	// Dead says that all of the lane's topics are deleted. It gets no checkpoint.
	Dead bool
}

// StageBand uploads a band's checkpoints, and returns them with the transaction that installs them and
// trims the catalog. The caller adds the conditions that guard the names which newName gave.
//
// Entries since the last checkpoint stay in the catalog until they are folded, so that spills are
// written only when a table is well behind.
func (l Log) StageBand(ctx context.Context, b *BandLog, lanes *[BandLanes]Staged, newName func() string) ([BandLanes]*Checkpoint, catalog.Txn, error) {
	next := b.Checkpoints
	if err := errors.Join(b.Damaged[:]...); err != nil {
		return next, catalog.Txn{}, err // to trim would lose what a repair needs
	}
	if len(b.Entries) == 0 {
		return next, catalog.Txn{}, fmt.Errorf("band %d has no entry to checkpoint", b.Band)
	}
	carried, err := l.readUnapplied(ctx, b, lanes)
	if err != nil {
		return next, catalog.Txn{}, err
	}
	trimmed := b.trimmable(lanes)
	u := &upload{object: Folder + newName()}
	trail := Extent{Object: u.object + trailSuffix}

	txn := catalog.Txn{Then: []catalog.Op{b.Band.trim(b.Entries[len(trimmed)].Position)}}
	puts, ctx := errgroup.WithContext(ctx)
	for i, id := range b.Band.Lanes() {
		staged := &lanes[i]
		if staged.Dead || b.isUnused(id, staged.Image) {
			continue
		}
		var c *Checkpoint
		if staged.Image == nil {
			c = u.carry(b.Checkpoints[i], carried[i])
		} else {
			c = u.addImage(staged.Image)
		}
		if len(trimmed) > 0 {
			c.setTrail(trail)
		}
		next[i] = c
		if staged.Image != nil && staged.Image.idle != nil {
			// A run lasts for a day, so it must not keep the whole band's object.
			object := Folder + newName()
			puts.Go(func() (err error) {
				c.Cold, err = l.addCold(ctx, c.Cold, staged.Image.idle, object, c.TimeMs)
				return err
			})
		}
	}
	// The spills lie side by side, so that one request reads many.
	for i, id := range b.Band.Lanes() {
		if next[i] != b.Checkpoints[i] {
			next[i].Spills = u.addSpill(b.Checkpoints[i].Spills, id.lacked(trimmed, &lanes[i].Folded), &lanes[i].Folded)
		}
	}
	puts.Go(func() error { return u.put(ctx, l.Store) })
	if len(trimmed) > 0 {
		puts.Go(func() error { return l.putTrail(ctx, trail.Object, b, trimmed) })
	}
	err = puts.Wait()

	for i, id := range b.Band.Lanes() {
		txn.If = append(txn.If, catalog.Unchanged(id.checkpointKey(), b.Checkpoints[i].revision))
		if next[i] != b.Checkpoints[i] {
			txn.Then = append(txn.Then, id.putCheckpoint(next[i]))
		}
	}
	return next, txn, err
}

// readUnapplied returns, whole, the entries to be carried along for each lane that has no Image.
//
// To carry one without its claim would lose the lane's producers for good, though the object may yet answer or be
// put back. So the checkpoint fails, until the catalog has so many entries that trimming matters more.
func (l Log) readUnapplied(ctx context.Context, b *BandLog, lanes *[BandLanes]Staged) (unapplied [BandLanes][]*Entry, _ error) {
	for i, id := range b.Band.Lanes() {
		if lanes[i].Dead || lanes[i].Image != nil {
			continue
		}
		entries, err := l.Whole(ctx, b.Checkpoints[i].After(id.In(b.Entries)))
		givesUp := damage.Is(err) && len(b.Entries) > MaxUntrimmed
		if err != nil && !givesUp {
			return unapplied, err
		}
		unapplied[i] = entries
	}
	return unapplied, nil
}

// putTrail stores trimmed entries with their claims, since the sweep will now take those. One that
// cannot be had soon stays lean: no lane needs it, so it must not keep the catalog from being trimmed.
func (l Log) putTrail(ctx context.Context, object string, b *BandLog, trimmed []*BandEntry) error {
	reading, cancel := context.WithTimeout(ctx, trailClaimsTimeout)
	defer cancel()
	err := l.Store.Put(ctx, object, encodeTrimmedBand(b, l.wholeBand(reading, trimmed)))
	if err == nil {
		l.Claims.forget(trimmed)
	}
	return err
}

// isUnused reports whether a lane has had no offset, and so needs no checkpoint.
func (b *BandLog) isUnused(id ID, im *Image) bool {
	ends := b.Newest().Ends(id)
	if im != nil {
		ends = im.next.Ends
	}
	return b.Checkpoints[id.InBand()].Position == 0 && ends == [Slots]record.Offset{}
}

// trimmable returns the first entries, which may leave the catalog. The newest never does.
func (b *BandLog) trimmable(lanes *[BandLanes]Staged) []*BandEntry {
	stays := func(e *BandEntry) bool {
		for i, id := range b.Band.Lanes() {
			staged := &lanes[i]
			uncovered := staged.Image != nil && e.Position >= staged.Image.next.Position
			awaited := e.Position > b.Checkpoints[i].Position && staged.Folded.LacksAny(e.Filled(id), e.Position)
			if !staged.Dead && (uncovered || awaited) {
				return true
			}
		}
		return e == b.Newest()
	}
	return b.Entries[:slices.IndexFunc(b.Entries, stays)]
}

// lacked returns the lane's views of those entries that have records which are not folded.
func (id ID) lacked(entries []*BandEntry, folded *Folded) (views []*Entry) {
	for _, e := range entries {
		if folded.LacksAny(e.Filled(id), e.Position) {
			views = append(views, e.Lane(id))
		}
	}
	return views
}

// An upload is a checkpoint's object in the making.
type upload struct {
	object string
	parts  [][]byte
	size   int64
}

func (u *upload) add(part []byte) Extent {
	at := Extent{u.object, objstore.Range{Offset: u.size, Length: int64(len(part))}}
	u.parts = append(u.parts, part)
	u.size += int64(len(part))
	return at
}

func (u *upload) put(ctx context.Context, store objstore.Store) error {
	if u.size == 0 {
		return nil
	}
	return store.Put(ctx, u.object, slices.Concat(u.parts...))
}

// addImage returns the Image's checkpoint, which still lacks its spills and its newly idle producers.
func (u *upload) addImage(im *Image) *Checkpoint {
	next := im.next
	next.Hot = u.add(im.hot)
	next.Cold = slices.DeleteFunc(slices.Clone(im.base.Cold), func(r ColdRun) bool { return forgettable(r.NewestMs, next.TimeMs) })
	next.setTrail(im.base.Trail())
	return &next
}

// addSpill returns those of a lane's spills that are still lacked, and one more if there are entries.
func (u *upload) addSpill(spills []Spill, entries []*Entry, folded *Folded) []Spill {
	spills = slices.DeleteFunc(slices.Clone(spills), func(s Spill) bool { return !folded.LacksSpill(s) })
	if len(entries) == 0 {
		return spills
	}
	return append(spills, u.spill(entries))
}

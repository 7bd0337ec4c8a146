package cluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Marks and log objects give away a catalog that was rolled back, but only a listing finds them, and that may be stale.
// So the stamps that something confirmed rests on are also stored under consecutive numbers, and the
// catalog has a recent number. "Has this catalog had a future?" is then a GET of the next.
//
// Nobody tries a number before the one below is known to be stored, so there is no gap. Nodes may store
// different stamps under one number's copies, and the highest counts.
const (
	numberedKey    = prefix + "numbered"
	numberedFolder = chain.Folder + "stamps/"

	// keptNumbers is how far a catalog may be rolled back and still find the next number. A busy cluster takes three minutes for them.
	keptNumbers = 2 * nearStep
	// An older catalog finds a milestone: a multiple of one of these. Those of nearStep stay for two
	// farSteps, and those of farStep for the whole epoch. Both are a part of the stored format.
	nearStep = 1 << 8
	farStep  = 1 << 15
	// numberedTries keeps the work linear when all nodes start at once.
	numberedTries = 3
)

var numberedFormat = envelope.Format{Tag: "NS", Version: 1}

// A numbered is the value of numberedKey, and the content of each of those objects.
type numbered struct {
	Number uint64           `json:"number"`
	Stamp  catalog.Revision `json:"stamp"`
	// Turns counts the calls, and is only in the key. Each begins with another copy, so that two at once do not collide.
	Turns uint64 `json:"turns,omitempty"`

	copies []string // that were found in the bucket
}

// isIn reports whether a listing has n, or need not have it.
func (n numbered) isIn(listed []objstore.Object) bool {
	return len(n.copies) == 0 || slices.ContainsFunc(listed, func(o objstore.Object) bool { return slices.Contains(n.copies, o.Name) })
}

func (id Identity) numberedPrefix() string {
	return fmt.Sprintf("%s%04x.%s-", numberedFolder, id.Epoch, id.Restore)
}

func (id Identity) numberedCopies(number uint64) []string {
	return segment.CopyNames(fmt.Sprintf("%s%016x.0", id.numberedPrefix(), number))
}

// parseNumbered fails for the objects of other epochs too.
func (id Identity) parseNumbered(object string) (number uint64, ok bool) {
	digits, isOwn := strings.CutPrefix(object, id.numberedPrefix())
	_, err := fmt.Sscanf(digits, "%016x.", &number)
	return number, isOwn && err == nil
}

// NumberStamp returns nil once a catalog from before a revision would be refused, whatever the listings show.
// A stamp must have followed that revision.
func (c *Cluster) NumberStamp(ctx context.Context, after catalog.Revision) error {
	// The backup before an upgrade must leave nothing that the earlier release does not know.
	if c.Level() < level.Newest {
		return nil
	}
	// The number is read no earlier than the stamp. So any catalog that has a higher one has the stamp too.
	stamp, err := Reached(ctx, c.Catalog(), c.Level())
	if err != nil {
		return err
	}
	// A later stamp would refuse catalogs that lack nothing.
	needed := min(after+1, stamp)
	last, err := c.updateNumbered(ctx, func(n *numbered) bool {
		n.Turns++
		return n.Stamp < needed
	})
	if err != nil || last.Stamp >= needed {
		return err
	}

	first := int(last.Turns % segment.Copies)
	for last.Stamp < needed {
		last = numbered{Number: last.Number + 1, Stamp: needed}
		names := c.identity.numberedCopies(last.Number)
		_, err := objstore.CreateAny(objstore.Foreground(ctx), c.store, slices.Concat(names[first:], names[:first]), numberedFormat.Marshal(last))
		if errors.Is(err, objstore.ErrExists) {
			last, err = c.fetchNumbered(ctx, c.store, last.Number)
			if err == nil && len(last.copies) == 0 {
				err = errors.New("the store refuses to create a numbered stamp, and yet does not have it")
			}
		}
		if err != nil {
			return err
		}
	}

	_, err = c.updateNumbered(ctx, func(n *numbered) bool {
		isNewer := last.Number > n.Number || last.Number == n.Number && last.Stamp > n.Stamp
		n.Number = last.Number
		n.Stamp = last.Stamp
		return isNewer
	})
	return err
}

// updateNumbered reads numberedKey, and tries to store what change makes of it, unless that returns false.
// The key only says where to begin, so it does no harm if it stays as it is.
func (c *Cluster) updateNumbered(ctx context.Context, change func(*numbered) bool) (numbered, error) {
	for try := 1; ; try++ {
		value, revision, err := c.readNumbered(ctx, c.Catalog(), c.store)
		if err != nil || !change(&value) {
			return value, err
		}
		_, err = c.Commit(ctx, NoObjects, catalog.Txn{
			If:   []catalog.Cond{catalog.Unchanged(numberedKey, revision)},
			Then: []catalog.Op{catalog.Put(numberedKey, numberedFormat.Marshal(value))},

			Replaces: true,
		})
		if !errors.Is(err, catalog.ErrConflict) || try == numberedTries {
			return value, nil
		}
	}
}

// repairNumbered replaces a damaged value by what the bucket lists.
func (c *Cluster) repairNumbered(ctx context.Context) error {
	value, revision, err := c.readNumbered(ctx, c.Catalog(), c.store)
	if err != nil {
		return err
	}
	_, err = c.Commit(ctx, NoObjects, catalog.Txn{
		If:   []catalog.Cond{catalog.Unchanged(numberedKey, revision)},
		Then: []catalog.Op{catalog.Put(numberedKey, numberedFormat.Marshal(value))},
	})
	return err
}

// readNumbered returns the value and the revision of numberedKey. For a damaged value it goes by a listing.
func (c *Cluster) readNumbered(ctx context.Context, cat catalog.Reader, store objstore.Store) (last numbered, _ catalog.Revision, _ error) {
	item, err := catalog.Get(ctx, cat, numberedKey)
	if err != nil || item.Revision == 0 || numberedFormat.Unmarshal(item.Value, &last) == nil {
		return last, item.Revision, err
	}
	listed, err := listChains(ctx, store, NoObjects)
	return numbered{Number: c.highestNumber(listed)}, item.Revision, err
}

func (c *Cluster) highestNumber(listed []objstore.Object) (highest uint64) {
	for _, object := range listed {
		if number, isOwn := c.identity.parseNumbered(object.Name); isOwn {
			highest = max(highest, number)
		}
	}
	return highest
}

// fetchNumbered reads all copies of a number. One that is damaged is found, but has no stamp.
func (c *Cluster) fetchNumbered(ctx context.Context, store objstore.Store, number uint64) (numbered, error) {
	found := numbered{Number: number}
	var mu sync.Mutex
	reads, ctx := errgroup.WithContext(objstore.Foreground(ctx))
	for _, name := range c.identity.numberedCopies(number) {
		reads.Go(func() error {
			data, err := store.Get(ctx, name, objstore.Whole)
			if errors.Is(err, objstore.ErrNotFound) {
				return nil
			} else if err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			found.copies = append(found.copies, name)
			var stored numbered
			if numberedFormat.Unmarshal(data, &stored) == nil {
				found.Stamp = max(found.Stamp, stored.Stamp)
			}
			return nil
		})
	}
	err := reads.Wait()
	return found, err
}

// readPlace returns the catalog's number, and a revision that it had reached no later.
func (c *Cluster) readPlace(ctx context.Context, store objstore.Store) (number uint64, reached catalog.Revision, _ error) {
	// This is a part of the check that other reads wait for.
	reached, err := Reached(ctx, c.catalog, c.Level())
	if err != nil {
		return 0, 0, err
	}
	last, _, err := c.readNumbered(ctx, c.catalog, store)
	return last.Number, reached, err
}

// followNumbers returns the last number that the bucket has from first on, with the highest stamp among them.
// It has no copies if there is none.
func (c *Cluster) followNumbers(ctx context.Context, store objstore.Store, first uint64, reached catalog.Revision) (newest numbered, _ error) {
	// One stamp that the catalog lacked is enough. A slow node might never catch up with a living cluster's.
	for number := max(first, 1); newest.Stamp <= reached; number++ {
		next, err := c.fetchNumbered(ctx, store, number)
		if err != nil || len(next.copies) == 0 {
			return newest, err
		}
		next.Stamp = max(next.Stamp, newest.Stamp)
		newest = next
	}
	return newest, nil
}

// NumberedRevision returns a stamp from the numbers after the catalog's own, or zero. It is evidence for VerifyReached.
func (c *Cluster) NumberedRevision(ctx context.Context, store objstore.Store) (catalog.Revision, error) {
	own, reached, err := c.readPlace(ctx, store)
	if err != nil {
		return 0, err
	}
	// If the next number is deleted, one of the milestones is not.
	starts := []uint64{own + 1, milestoneAfter(own, nearStep), milestoneAfter(own, farStep)}
	stamps := make([]catalog.Revision, len(starts))
	searches, ctx := errgroup.WithContext(ctx)
	for i, first := range starts {
		searches.Go(func() error {
			newest, err := c.followNumbers(ctx, store, first, reached)
			stamps[i] = newest.Stamp
			return err
		})
	}
	err = searches.Wait()
	return slices.Max(stamps), err
}

// milestoneAfter skips the very next one, whose stamp a catalog with that number may have had already.
func milestoneAfter(number, step uint64) uint64 { return (number/step + 2) * step }

// isSpent reports whether no catalog needs a number to find out that it is behind highest.
func isSpent(number, highest uint64) bool {
	switch {
	case number%farStep == 0:
		return false
	case number%nearStep == 0:
		return number+2*farStep <= highest
	}
	return number+keptNumbers <= highest
}

// spentNumbers returns those of earlier epochs, and all of this one's but the newest and the milestones.
func (c *Cluster) spentNumbers(listed []objstore.Object) (spent []string) {
	highest := c.highestNumber(listed)
	ownEpoch := fmt.Sprintf("%s%04x", numberedFolder, c.identity.Epoch)
	for _, object := range listed {
		number, isOwn := c.identity.parseNumbered(object.Name)
		isEarlier := strings.HasPrefix(object.Name, numberedFolder) && object.Name < ownEpoch
		if isEarlier || isOwn && isSpent(number, highest) {
			spent = append(spent, object.Name)
		}
	}
	return spent
}

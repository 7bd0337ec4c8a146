package lane

// How the claims of lean entries are read. Loading a lane, tracing a retry, a checkpoint,
// a restore, a repair and the sweep all come here, so they agree on when one is lost.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/loading"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// maxParallelTrailers lets a takeover read those since a checkpoint in one round, as a rule.
const maxParallelTrailers = 256

// A ClaimError says that a lean entry's claim cannot be had. It is damage only if no object has it.
type ClaimError struct {
	Pointer *Pointer
	Err     error
}

func (e *ClaimError) Error() string {
	return fmt.Sprintf("%s: the claim of entry %d of band %d: %v", e.Pointer.Trailer.Object, e.Pointer.id.position, e.Pointer.id.band, e.Err)
}

func (e *ClaimError) Unwrap() error { return e.Err }

// claimSet is the claims of one trailer.
type claimSet map[claimID]*BandEntry

// A ClaimCache spares a Log from reading a trailer for each of its bands and lanes, and a
// sequencer from reading its own claims at all. A nil ClaimCache keeps nothing.
type ClaimCache struct {
	sets *loading.Cache[claimKey, claimSet]
}

// A claimKey has either a trailer that was read, or one claim that was at hand.
type claimKey struct {
	trailer Extent
	claim   claimID
}

// NewClaimCache returns one that takes about so many bytes at most.
func NewClaimCache(bytes int) *ClaimCache {
	return &ClaimCache{loading.NewCache[claimKey](bytes, func(set claimSet) (size int) {
		const overhead = 1 << 10 // the BandEntry, and its places in the maps
		for _, claim := range set {
			size += overhead + claim.Size()
		}
		return size
	})}
}

// Keep takes the claim that a lean entry was made from.
func (c *ClaimCache) Keep(lean, claim *BandEntry) {
	c.sets.Put(claimKey{claim: lean.Pointer.id}, claimSet{lean.Pointer.id: claim})
}

// Tidy drops what has not been used since a time.
func (c *ClaimCache) Tidy(since time.Time) { c.sets.Tidy(since) }

// forget is for entries that leave the catalog.
func (c *ClaimCache) forget(entries []*BandEntry) {
	for _, e := range entries {
		if c != nil && e.Pointer != nil {
			c.sets.Forget(claimKey{claim: e.Pointer.id})
		}
	}
}

func (c *ClaimCache) kept(p *Pointer) *BandEntry {
	if c == nil {
		return nil
	}
	set, _ := c.sets.Find(claimKey{claim: p.id})
	return set[p.id]
}

func (c *ClaimCache) get(ctx context.Context, p *Pointer, read func() (claimSet, error)) (claimSet, error) {
	if c == nil {
		return read()
	}
	return c.sets.Get(ctx, claimKey{trailer: p.Trailer}, read)
}

// ReadClaims returns, for each pointer, its claim or else a *ClaimError. It reads each trailer once.
// A nil pointer gets neither. A claim need not name the copy of its segment that its entry does.
func (l Log) ReadClaims(ctx context.Context, pointers []*Pointer) (claims []*BandEntry, errs []error) {
	claims = make([]*BandEntry, len(pointers))
	errs = make([]error, len(pointers))
	waiting := map[Extent][]int{}
	var order []Extent
	for i, p := range pointers {
		if p == nil {
			continue
		}
		if claims[i] = l.Claims.kept(p); claims[i] != nil {
			continue
		}
		if waiting[p.Trailer] == nil {
			order = append(order, p.Trailer)
		}
		waiting[p.Trailer] = append(waiting[p.Trailer], i)
	}

	var reads errgroup.Group
	reads.SetLimit(maxParallelTrailers)
	for _, trailer := range order {
		reads.Go(func() error {
			first := pointers[waiting[trailer][0]]
			set, err := l.Claims.get(ctx, first, func() (claimSet, error) {
				_, set, err := l.readTrailer(ctx, first)
				return set, err
			})
			for _, i := range waiting[trailer] {
				if claims[i] = set[pointers[i].id]; claims[i] == nil {
					errs[i] = &ClaimError{pointers[i], cmp.Or(err, errOtherClaims)}
				}
			}
			return nil
		})
	}
	_ = reads.Wait() // they return nil
	return claims, errs
}

var errOtherClaims = fmt.Errorf("%w: the trailer has only other claims", envelope.ErrCorrupt)

// SaveTrailer stores a pointer's trailer by itself, after which its segment may be deleted.
func (l Log) SaveTrailer(ctx context.Context, p *Pointer) error {
	trailer, _, err := l.readTrailer(ctx, p)
	if err != nil {
		return &ClaimError{p, err}
	}
	return l.Store.Put(ctx, p.Saved(), trailer)
}

// readTrailer returns the first copy of a trailer that is sound, and has the pointer's claim.
func (l Log) readTrailer(ctx context.Context, p *Pointer) (trailer []byte, set claimSet, _ error) {
	read := func(ctx context.Context, at Extent) (err error) {
		if trailer, err = l.Store.Get(ctx, at.Object, at.Range); err != nil {
			return err
		}
		if set, err = decodeClaims(trailer); err == nil && set[p.id] == nil {
			return errOtherClaims
		}
		return err
	}
	first := read(objstore.OrCopies(ctx, segment.OtherNames), p.Trailer)
	if first == nil {
		return trailer, set, nil
	} else if !damage.Is(first) {
		return nil, nil, first
	}

	// That damage may have been another copy's, so the named one is read again. The sweep saves a trailer before it deletes
	// any copy, so the saved one comes last. It also comes first, being by far the likeliest.
	saved := Extent{Object: p.Saved()}
	places := []Extent{saved, p.Trailer}
	for _, other := range segment.OtherNames(p.Trailer.Object) {
		places = append(places, Extent{other, p.Trailer.Range})
	}
	for _, at := range append(places, saved) {
		switch err := read(ctx, at); {
		case err == nil:
			return trailer, set, nil
		case !damage.Is(err):
			first = err // a copy that does not answer may be sound
		}
	}
	return nil, nil, first
}

func decodeClaims(trailer []byte) (claimSet, error) {
	encoded, err := segment.DecodeTrailer(trailer)
	if err != nil {
		return nil, err
	}
	set := claimSet{}
	for _, data := range encoded {
		// A copy, or one claim would keep all the others in memory.
		claim, err := DecodeBandEntry(slices.Clone(data))
		if err != nil {
			return nil, err
		}
		set[claim.idIn(data)] = claim
	}
	return set, nil
}

// Whole returns a lane's entries with their producers. Those whose claims cannot be read stay as they are,
// and the error is then that of one of them: if there is any, one that is no damage, so that trying again may help.
func (l Log) Whole(ctx context.Context, entries []*Entry) ([]*Entry, error) {
	pointers := make([]*Pointer, len(entries))
	for i, e := range entries {
		pointers[i] = e.Pointer
	}
	claims, errs := l.ReadClaims(ctx, pointers)
	whole := slices.Clone(entries)
	for i, claim := range claims {
		if claim != nil {
			whole[i] = entries[i].With(claim)
		}
	}
	return whole, gravest(errs)
}

// wholeBand is Whole for a band's entries.
func (l Log) wholeBand(ctx context.Context, entries []*BandEntry) []*BandEntry {
	pointers := make([]*Pointer, len(entries))
	for i, e := range entries {
		pointers[i] = e.Pointer
	}
	claims, _ := l.ReadClaims(ctx, pointers)
	whole := slices.Clone(entries)
	for i, claim := range claims {
		if claim != nil {
			whole[i] = claim.WithCopy(entries[i].Copy)
		}
	}
	return whole
}

func gravest(errs []error) error {
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil && !damage.Is(err) }); i >= 0 {
		return errs[i]
	}
	return cmp.Or(errs...)
}

// With returns a lean entry with the producers of the claim that it points at.
func (e *Entry) With(claim *BandEntry) *Entry {
	whole, claimed := *e, claim.Lane(e.Lane)
	whole.Pointer = nil
	whole.progress = claimed.progress
	whole.fingerprints = claimed.fingerprints
	return &whole
}

// IsAt reports whether p points at a claim, wherever that has been found.
func (p *Pointer) IsAt(claim *BandEntry) bool {
	return claim.Pointer == nil && p.id.position == claim.Position && p.id == claim.claimID()
}

package objstore

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// maxGatherGap is the most unwanted bytes that are worth saving a GET.
	maxGatherGap = 512 << 10
	// maxGatherBytes are read by one GET. Several side by side are faster than a large one.
	maxGatherBytes = 4 << 20
)

// A Part is some bytes of an object, and where to put them.
type Part struct {
	Offset int64
	Into   []byte
}

func (p Part) end() int64 { return p.Offset + int64(len(p.Into)) }

// anyRange is a Range as the formats spell it, which do not import this package.
type anyRange interface {
	~struct {
		Offset int64 `json:"offset"`
		Length int64 `json:"length"`
	}
}

// GetAll returns some ranges of an object, one after another. To save GETs it may fetch
// as many bytes again.
func GetAll[R anyRange](ctx context.Context, store Store, name string, ranges []R) ([]byte, error) {
	const gets, bytes = 32, 32 << 20
	var length int64
	for _, r := range ranges {
		length += Range(r).Length
	}
	data := make([]byte, length)
	if err := NewGatherer(store, gets, bytes).Gather(ctx, name, Parts(nil, data, ranges), length); err != nil {
		return nil, err
	}
	return data, nil
}

// Parts appends to dst the parts that fill into with ranges, one after another.
func Parts[R anyRange](dst []Part, into []byte, ranges []R) []Part {
	for _, r := range ranges {
		at := Range(r)
		dst = append(dst, Part{at.Offset, into[:at.Length]})
		into = into[at.Length:]
	}
	return dst
}

// A Gatherer reads many parts of an object in few GETs. It is safe for concurrent
// use, and bounds what all its callers have in flight together.
type Gatherer struct {
	store    Store
	room     *semaphore.Weighted
	minBytes int64 // what the smallest GET counts for
}

// NewGatherer returns a Gatherer that has at most the given GETs, and about the given bytes, in flight.
func NewGatherer(store Store, gets int, bytes int64) *Gatherer {
	bytes = max(bytes, maxGatherBytes)
	return &Gatherer{store: store, room: semaphore.NewWeighted(bytes), minBytes: bytes / int64(gets)}
}

// Gather fills parts, which may overlap and come in any order. To save GETs it reads
// across the smallest gaps between them, up to spareBytes in all.
func (g *Gatherer) Gather(ctx context.Context, name string, parts []Part, spareBytes int64) error {
	parts = slices.SortedFunc(slices.Values(parts), func(a, b Part) int { return cmp.Compare(a.Offset, b.Offset) })
	gets, running := errgroup.WithContext(ctx)
	for _, r := range Cover(parts, spareBytes) {
		weight := max(r.Length, g.minBytes)
		if err := g.room.Acquire(running, weight); err != nil {
			return cmp.Or(gets.Wait(), err)
		}
		gets.Go(func() error {
			defer g.room.Release(weight)
			data, err := g.store.Get(running, name, r)
			if err == nil {
				scatter(data, r.Offset, parts)
			}
			return err
		})
	}
	return gets.Wait()
}

// Get reads one range, in its turn.
func (g *Gatherer) Get(ctx context.Context, name string, r Range) ([]byte, error) {
	weight := max(min(r.Length, maxGatherBytes), g.minBytes)
	if err := g.room.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer g.room.Release(weight)
	return g.store.Get(ctx, name, r)
}

// scatter copies data, which begins at an offset, to the parts that it overlaps.
func scatter(data []byte, offset int64, parts []Part) {
	end := offset + int64(len(data))
	for _, p := range parts {
		if p.Offset >= end {
			return
		}
		if from := max(p.Offset, offset); from < p.end() {
			copy(p.Into[from-p.Offset:], data[from-offset:])
		}
	}
}

// Cover returns the GETs that Gather makes for parts, which are sorted by offset.
func Cover(parts []Part, spareBytes int64) (gets []Range) {
	var wanted []Range
	for _, p := range parts {
		last := len(wanted) - 1
		switch {
		case len(p.Into) == 0:
		case last >= 0 && p.Offset <= wanted[last].end():
			wanted[last].Length = max(wanted[last].Length, p.end()-wanted[last].Offset)
		default:
			wanted = append(wanted, Range{p.Offset, int64(len(p.Into))})
		}
	}
	for _, r := range closeGaps(wanted, spareBytes) {
		// Equal pieces end together, where a large and a small one would not.
		for pieces := (r.Length + maxGatherBytes - 1) / maxGatherBytes; pieces > 0; pieces-- {
			piece := Range{r.Offset, r.Length / pieces}
			gets = append(gets, piece)
			r = Range{piece.end(), r.Length - piece.Length}
		}
	}
	return gets
}

// closeGaps joins ranges, which ascend, across the smallest gaps that spareBytes pay for.
func closeGaps(ranges []Range, spareBytes int64) (joined []Range) {
	gapBefore := func(i int) int64 { return ranges[i].Offset - ranges[i-1].end() }
	var order []int
	for i := 1; i < len(ranges); i++ {
		order = append(order, i)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(gapBefore(a), gapBefore(b)) })
	closed := make([]bool, len(ranges))
	for _, i := range order {
		if gapBefore(i) > min(spareBytes, maxGatherGap) {
			break
		}
		spareBytes -= gapBefore(i)
		closed[i] = true
	}
	for i, r := range ranges {
		if closed[i] {
			last := &joined[len(joined)-1]
			last.Length = r.end() - last.Offset
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

func (r Range) end() int64 { return r.Offset + r.Length }

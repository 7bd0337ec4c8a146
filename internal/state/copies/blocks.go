// Package copies knows where else to look when an object of the log is missing or damaged.
//
// The rule is that nothing is given up while a copy exists. An event that no table file has takes two things:
//
//   - Its block. An entry names one copy of a segment, but hedges leave the same bytes under others.
//   - Its entry, which gives it an offset. One that has left the catalog, and that no spill or log object has,
//     is still in its checkpoint's trail, and as a claim in a segment's trailer.
//
// Readers, folds, repairs and restores all ask here. The sweep keeps all copies of a segment that a table lacks.
package copies

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Others returns the other copies of a segment that are in the bucket. It asks for each by name,
// since a listing can be short. With an error it returns those that it did find.
func Others(ctx context.Context, store objstore.Store, object string) ([]string, error) {
	names := segment.OtherNames(object)
	var probes errgroup.Group
	for i, name := range names {
		probes.Go(func() error {
			err := chain.Exists(ctx, store, name)
			if err != nil {
				names[i] = ""
			}
			if damage.Is(err) {
				return nil
			}
			return err
		})
	}
	err := probes.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), err
}

// Listed returns object if a listing has it, and otherwise another copy that the listing has.
func Listed(listing map[string]int64, object string) (_ string, found bool) {
	if _, found := listing[object]; found {
		return object, true
	}
	for _, other := range segment.OtherNames(object) {
		if _, found := listing[other]; found {
			return other, true
		}
	}
	return object, false
}

// A Block is the outcome of reading one.
type Block struct {
	Stored []byte // it has passed its checksum, and may share memory with its neighbours
	From   string // the copy that had it
	// Err is damage only if no copy has the block. It then tells what is wrong with the named one.
	Err error
}

// ReadBlocks reads blocks of one segment with a single GET, so they should lie close together.
// It turns to the other copies only for those that are missing or damaged.
func ReadBlocks(ctx context.Context, store objstore.Store, refs ...segment.Ref) []Block {
	named := refs[0].Segment
	blocks := readFrom(ctx, store, named, refs)
	if !slices.ContainsFunc(blocks, isDamaged) {
		return blocks
	}

	others, unanswered := Others(ctx, store, named)
	for _, other := range others {
		if !slices.ContainsFunc(blocks, isDamaged) {
			break
		}
		for i, block := range readFrom(ctx, store, other, refs) {
			switch {
			case block.Err == nil && isDamaged(blocks[i]):
				blocks[i] = block
			case block.Err != nil && !isDamaged(block):
				unanswered = block.Err
			}
		}
	}
	for i := range blocks {
		if unanswered != nil && isDamaged(blocks[i]) {
			blocks[i].Err = fmt.Errorf("looking for another copy, after %v: %w", blocks[i].Err, unanswered)
		}
	}
	return blocks
}

// ReadAny is ReadBlocks for a reader that waits, and does not care which copy answers. From may be wrong.
func ReadAny(ctx context.Context, store objstore.Store, refs ...segment.Ref) []Block {
	blocks := readFrom(objstore.OrCopies(ctx, segment.OtherNames), store, refs[0].Segment, refs)
	if slices.ContainsFunc(blocks, isDamaged) {
		return ReadBlocks(ctx, store, refs...) // the damage may have been another copy's
	}
	return blocks
}

func isDamaged(b Block) bool { return damage.Is(b.Err) }

// readFrom reads blocks from one copy of their segment.
func readFrom(ctx context.Context, store objstore.Store, object string, refs []segment.Ref) []Block {
	start, end := refs[0].Offset, int64(0)
	for _, ref := range refs {
		start = min(start, ref.Offset)
		end = max(end, ref.Offset+ref.Length)
	}
	data, err := store.Get(ctx, object, objstore.Range{Offset: start, Length: end - start})

	blocks := make([]Block, len(refs))
	for i, ref := range refs {
		if err != nil {
			blocks[i].Err = err
			continue
		}
		stored := data[ref.Offset-start:][:ref.Length]
		if err := envelope.Verify(stored); err != nil {
			ref.Segment = object
			blocks[i].Err = fmt.Errorf("%v: %w", ref, err)
			continue
		}
		blocks[i] = Block{Stored: stored, From: object}
	}
	return blocks
}

package latest

// Which row of each key is the last, and which piece has it.

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
)

// bytesPerKey is the most that one takes in a map, which is just after that has grown.
const bytesPerKey = 58

// A keyHash stands for a key. Among a billion, two are alike with a chance of 10⁻²¹.
// The seeds never leave the process, so nobody can choose keys that are.
type keyHash [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashOf(key []byte) keyHash {
	return keyHash{maphash.Bytes(seeds[0], key), maphash.Bytes(seeds[1], key)}
}

// A partition is what has been read of one.
type partition struct {
	index.LatestPartition
	first   record.Offset             // no current row lies before it
	current map[keyHash]record.Offset // without the keys whose last row is a tombstone
	spans   []span                    // in offset order
}

// A span says that a piece has a partition's offsets from the span before up to end.
type span struct {
	end   record.Offset
	piece *piece
}

func (b *band) partition(id int32) *partition {
	if b.partitions[id] == nil {
		b.partitions[id] = &partition{LatestPartition: index.LatestPartition{Partition: id}, current: map[keyHash]record.Offset{}}
	}
	return b.partitions[id]
}

// release notes that the row at an offset is no longer current.
func (p *partition) release(offset record.Offset) {
	at, _ := slices.BinarySearchFunc(p.spans, offset+1, func(s span, end record.Offset) int { return cmp.Compare(s.end, end) })
	p.spans[at].piece.current--
}

// isOutdatedBy reports whether rows have left the table in a way that can make an earlier
// row of their key the last, or that hides a tombstone which was never read.
func (p *partition) isOutdatedBy(e *extent, erasureEnded bool) bool {
	erased := e.holes.Of(hole.Erased)
	// Expiry lowers that count, so an equal one proves nothing unless the front has stayed.
	erasedMore := erasureEnded && erased > 0 && (erased != p.Erased || e.first != p.ErasedFrom)
	return p.End > e.first && (erasedMore || e.holes.Of(hole.LostObject) > p.Lost || e.compactedTo > p.End)
}

func (p *partition) noteErased(e *extent) {
	p.Erased = e.holes.Of(hole.Erased)
	p.ErasedFrom = 0
	if p.Erased > 0 {
		p.ErasedFrom = e.first
	}
}

// beginAgain takes the partition out of all extracts, so that it is read from its start.
func (p *partition) beginAgain() {
	p.expire(p.End)
	for _, s := range p.spans {
		s.piece.skip(p.Partition, s.end)
	}
	p.spans = nil
	p.first = 0
	p.End = 0
}

// expire drops the rows before the first offset that the table has.
func (p *partition) expire(first record.Offset) {
	if first <= p.first {
		return
	}
	p.first = first
	p.End = max(p.End, first)
	maps.DeleteFunc(p.current, func(_ keyHash, offset record.Offset) bool {
		if offset < first {
			p.release(offset)
		}
		return offset < first
	})
}

// A sighting is a row that has a key.
type sighting struct {
	key       keyHash
	offset    record.Offset
	partition int32
	tombstone bool
}

// isCurrent may be called by many goroutines, while no piece is being taken in.
func (b *band) isCurrent(e *tablefile.Event) bool {
	offset, found := b.partitions[e.Partition].current[hashOf(e.Key)]
	return found && offset == e.Offset
}

// takeIn appends pieces, whose rows supersede all before them.
func (b *band) takeIn(ctx context.Context, pieces []*piece) error {
	sightings := make([][]sighting, len(pieces))
	reads, reading := errgroup.WithContext(ctx)
	for i, p := range pieces {
		reads.Go(func() (err error) {
			sightings[i], err = b.sight(reading, p)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	for i, p := range pieces {
		b.pieces = append(b.pieces, p)
		b.addSpans(p)
		for _, s := range sightings[i] {
			b.partitions[s.partition].see(s, p)
		}
	}
	return b.chargeKeys()
}

func (p *partition) see(s sighting, in *piece) {
	if earlier, found := p.current[s.key]; found {
		p.release(earlier)
	}
	if s.tombstone {
		delete(p.current, s.key)
		return
	}
	p.current[s.key] = s.offset
	in.current++
}

func (b *band) addSpans(of *piece) {
	for _, group := range of.groups {
		for _, run := range of.footer.Groups[group].Runs {
			if run.End > of.start(run.Partition) {
				p := b.partition(run.Partition)
				p.spans = append(p.spans, span{run.End, of})
				p.End = max(p.End, run.End)
			}
		}
	}
}

func (b *band) sight(ctx context.Context, p *piece) (sightings []sighting, _ error) {
	if err := b.fetch(ctx, p); err != nil {
		return nil, err
	}
	sightings = make([]sighting, 0, p.rows)
	wanted := func(run tablefile.Run) bool { return run.End > p.start(run.Partition) }
	see := func(e *tablefile.Event) error {
		if e.Key != nil && e.Offset >= p.start(e.Partition) {
			sightings = append(sightings, sighting{hashOf(e.Key), e.Offset, e.Partition, e.Value == nil})
		}
		return nil
	}
	err := b.compute(ctx, func() error {
		for i, data := range p.data {
			if err := p.footer.Decode(p.groups[i], data, wanted, see); err != nil {
				return fmt.Errorf("%s: %w", p.object, err)
			}
		}
		return nil
	})
	return sightings, err
}

// chargeKeys refuses a band only if it has more than an even share, so a large one cannot starve the others.
func (b *band) chargeKeys() error {
	var keys int64
	for _, p := range b.partitions {
		keys += int64(len(p.current))
	}
	held := b.heldKeys.Add(keys - b.keys)
	b.keys = keys
	room := b.MemoryBytes / bytesPerKey
	if held > room && keys > room/max(b.ownBands.Load(), 1) {
		return fmt.Errorf("%w: a compactor has room for %d keys; raise its --memory-mib", errTooLarge, room)
	}
	return nil
}

// load reads the keys of the stored extracts, unless it knows them.
func (b *band) load(ctx context.Context) error {
	if b.partitions != nil {
		return nil
	}
	b.partitions = map[int32]*partition{}
	for _, stored := range b.stored.Partitions {
		b.partition(stored.Partition).LatestPartition = stored
	}
	for extracts := range slices.Chunk(b.stored.Extracts, maxBatchRows/extractRows/maxScale) {
		pieces := make([]*piece, len(extracts))
		for i, e := range extracts {
			pieces[i] = b.pieceOf(e, b.stored.Typing(e))
		}
		if err := b.takeIn(ctx, pieces); err != nil {
			return err
		}
		for _, p := range pieces {
			p.data = nil
		}
	}
	return nil
}

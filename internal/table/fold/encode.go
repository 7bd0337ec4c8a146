package fold

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// A file is what one batch holds for one table.
type file struct {
	job   *Job
	moves []index.Move
	data  []byte
	info  tablefile.Info

	writer *tablefile.Writer // until it is finished
	failed bool
}

// A fault is the first piece of a share that could not be folded.
type fault struct {
	piece
	err error
}

// encode folds a batch. Each share is folded up to its first fault.
func (e *Encoder) encode(ctx context.Context, b batch) (files []*file, faults []fault) {
	fetched := e.fetch(ctx, b)
	if err := e.cores.Acquire(ctx, 1); err != nil {
		return nil, []fault{{b[0], err}}
	}
	defer e.cores.Release(1)
	blocks := laneBlocks{fetched: fetched, arena: e.arenas.Get().(*[]byte)}
	defer e.arenas.Put(blocks.arena)

	open, lastLane := map[*Job]*file{}, map[*Job]lane.ID{}
	for _, p := range b {
		lastLane[p.job] = p.share.Lane
	}
	for _, inLane := range b.lanes() {
		blocks.begin(inLane)
		for _, pieces := range inLane.shares() {
			job := pieces[0].job
			if open[job] == nil {
				open[job] = &file{job: job}
			}
			f := open[job]
			records, err := blocks.records(pieces)
			if err != nil {
				faults = append(faults, fault{pieces[len(records)], err})
			}
			if len(records) > 0 && !f.failed {
				if err := e.add(f, pieces[:len(records)], records); err != nil {
					f.failed, faults = true, append(faults, fault{pieces[0], err})
				}
			}
			// Finishing early lets a batch of many tables hold only one in columns.
			if pieces[0].share.Lane == lastLane[job] && f.writer != nil && !f.failed {
				e.finish(f)
				files = append(files, f)
			}
		}
	}
	return files, faults
}

// add appends one share's records to f, partition by partition.
func (e *Encoder) add(f *file, pieces batch, records []slotBatches) (err error) {
	if f.writer == nil {
		if f.writer, err = e.writers.take(f.job); err != nil {
			return err
		}
	}
	share, last := pieces[0].share, pieces[len(pieces)-1].entry
	move := index.Move{Lane: share.Lane, From: pieces[0].after, To: last.Position}
	for partition, slot := range share.Partitions() {
		for i, p := range pieces {
			first, timeMs := p.entry.Runs[slot].First, p.entry.TimeMs
			err := record.Scan(records[i][slot], func(n record.Offset, r *record.Record) error {
				return f.writer.Add(partition, first+n, timeMs, r)
			})
			if err != nil {
				return fmt.Errorf("%v: %w", p.entry.Block, err)
			}
		}
		move.Events += int64(last.Runs[slot].End)
	}
	f.writer.Cut()
	f.moves = append(f.moves, move)
	return nil
}

func (e *Encoder) finish(f *file) {
	f.data, f.info = f.writer.Finish()
	e.writers.put(f.job, f.writer)
	f.writer = nil
	e.rows.WithLabelValues("typed").Add(float64(f.info.Counts.Typed))
	e.rows.WithLabelValues("raw").Add(float64(f.info.Counts.Raw))
	e.rows.WithLabelValues("unfit").Add(float64(f.info.Counts.Unfit))
}

// slotBatches is one piece's records.
type slotBatches [lane.Slots][]byte

// laneBlocks decompresses the blocks of one lane at a time, each only once
// however many tables share it.
type laneBlocks struct {
	fetched map[segment.Ref]fetched
	decoded map[segment.Ref]*segment.Block
	arena   *[]byte
	free    []byte
}

func (l *laneBlocks) begin(inLane batch) {
	_, plain := inLane.sizes()
	*l.arena = slices.Grow((*l.arena)[:0], int(plain))
	l.free, l.decoded = (*l.arena)[:plain], map[segment.Ref]*segment.Block{}
}

// records returns those of each piece of one share, up to the first that is
// unreadable or does not continue the piece before.
func (l *laneBlocks) records(pieces batch) ([]slotBatches, error) {
	records := make([]slotBatches, len(pieces))
	for i, p := range pieces {
		block, err := l.block(p.entry)
		if err != nil {
			return records[:i], err
		}
		for _, slot := range p.share.Partitions() {
			run := p.entry.Runs[slot]
			if i > 0 && run.First != pieces[i-1].entry.Runs[slot].End {
				return records[:i], fmt.Errorf("%w: lane %d lacks an entry between %d and %d", envelope.ErrCorrupt, p.entry.Lane, p.after, p.entry.Position)
			}
			if run.End > run.First {
				if records[i][slot], err = p.entry.Batches(block, slot); err != nil {
					return records[:i], err
				}
			}
		}
	}
	return records, nil
}

func (l *laneBlocks) block(e *lane.Entry) (*segment.Block, error) {
	if block := l.decoded[e.Block]; block != nil {
		return block, nil
	}
	stored := l.fetched[e.Block]
	if stored.err != nil {
		return nil, stored.err
	}
	n := min(e.BlockBytes, len(l.free))
	block, err := segment.Decode(stored.data, l.free[:n:n])
	if err != nil {
		return nil, fmt.Errorf("%v: %w", e.Block, err)
	}
	l.free, l.decoded[e.Block] = l.free[n:], block
	return block, nil
}

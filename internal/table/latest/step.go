package latest

// One step: which extracts it writes, and what it publishes.

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/base/wake"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
)

const (
	// A step begins no further extract after stepTime, and none that could wait after spareTime.
	stepTime  = 5 * time.Second
	spareTime = time.Second
	// maxWrites is how many extracts all topics have under way at once, however small.
	maxWrites = 32

	// These are ten times what writing takes. An upload must not be swept before its step is published.
	slowRow  = 40 * time.Microsecond
	slowByte = 250 * time.Nanosecond
)

// A round brings a view up to one state of its table, in as many steps as that takes.
type round struct {
	next   index.Latest
	served *index.Latest // what loads get meanwhile
	left   index.Offsets // the table's, as in index.Latest
	// hasReadAll says that no batch is left. Only then is it worth writing an extract again for a few rows.
	hasReadAll bool
	isFinished bool
}

// An urgency says when a run of pieces is to be written.
type urgency int

const (
	atOnce    urgency = iota // it has rows of the batch, whose memory must be given back
	soon                     // it holds up the round, or takes too much memory as it is
	atTheEnd                 // it has a few stale rows, and the next batch may add more
	atLeisure                // it can be served as it is, though it would gain
	never
)

func (v *view) urgencyOf(run []*piece, hasReadAll bool) urgency {
	var rows, current int64
	isOutdated := false
	for _, p := range run {
		if !p.isExtract() {
			return atOnce
		}
		rows += p.rows
		current += p.current
		isOutdated = isOutdated || p.outdated
	}
	isServable := current == rows && !isOutdated
	isCrowded := len(run) > 1 && len(v.pieces) > maxExtracts*3/4
	switch {
	case !isServable && hasReadAll || 3*current <= 2*rows || isCrowded:
		return soon
	case !isServable:
		return atTheEnd
	case len(run) > 1 || run[0].isBehind(v.table.Layout):
		return atLeisure
	}
	return never
}

// step takes in some pieces of the table, writes extracts for a while, and publishes the result.
func (v *view) step(ctx context.Context, batch []*piece, r *round) error {
	if err := v.takeIn(ctx, batch); err != nil {
		return err
	}
	if err := v.chargeKeys(); err != nil {
		return err
	}
	oldest, err := v.writeExtracts(ctx, r.hasReadAll)
	if err != nil {
		return err
	}

	next, served := &r.next, r.served
	r.isFinished = r.hasReadAll && !slices.ContainsFunc(v.pieces, func(p *piece) bool { return p.current < p.rows || p.outdated })
	if r.isFinished {
		served = nil
		v.staleLists = nil
		next.Problem, err = v.doubt(ctx)
	} else {
		var listed cluster.Generation
		listed, err = v.listStale(ctx)
		oldest = min(oldest, listed)
	}
	if err != nil {
		return err
	}
	v.describe(next)
	if v.stored.Revision != 0 && bytes.Equal(encode(*next, served), v.value) {
		return nil
	}
	if oldest != cluster.NoObjects {
		v.lastStep = time.Since(v.stepBegan)
	}
	return v.publish(ctx, *next, served, oldest)
}

// describe puts the view's state into next.
func (v *view) describe(next *index.Latest) {
	next.Kinds = v.keys.kinds
	next.Floor = v.stored.Floor
	next.FloorCopy = v.stored.FloorCopy
	next.Stale = v.staleLists
	next.Ends = nil
	for _, id := range slices.Sorted(maps.Keys(v.keys.partitions)) {
		next.Ends = append(next.Ends, make([]record.Offset, int(id)+1-len(next.Ends))...)
		next.Ends[id] = v.keys.end(id)
	}
	next.DeletedMs = v.keys.deletedMs
	next.Truncations = v.rules.truncations
	next.Outgrown = max(next.Outgrown, v.table.Root.Iceberg.Outgrown)
	next.Extracts = nil
	for _, p := range v.pieces {
		e := p.extract
		e.Outdated = p.outdated
		e.Behind = nil
		if p.isBehind(v.table.Layout) {
			e.Behind = &index.Shredding{Layout: p.typing.Oldest, Columns: p.typing.Columns, Refilled: p.typing.OldestRefill}
		}
		next.Extracts = append(next.Extracts, e)
		next.Outgrown = max(next.Outgrown, p.outgrown)
	}
	next.Moved = next.Moved || v.keys.moved || v.keys.hasEncodings && v.isCompacted()
}

// lasting returns how long a step's uploads must be safe from the sweep. A slow step gives the next more time.
func (v *view) lasting(rows, bytes int64) time.Duration {
	return stepTime + time.Duration(rows)*slowRow + time.Duration(bytes)*slowByte + 2*v.lastStep
}

// writeExtracts leaves only extracts among the pieces. It returns the generation of the oldest that it has uploaded.
func (v *view) writeExtracts(ctx context.Context, hasReadAll bool) (oldest cluster.Generation, _ error) {
	runs := v.gather()
	if len(runs) > maxExtracts {
		return 0, fmt.Errorf("%w: a topic may have %d files of current rows", errTooLarge, maxExtracts)
	}
	var queues [never + 1][]int
	var rows, size int64 // of what may be under way at once
	for i, run := range runs {
		u := v.urgencyOf(run, hasReadAll)
		queues[u] = append(queues[u], i)
		for _, p := range run {
			if u < never && size < v.errands.bytes/costFactor {
				rows += p.rows
				size += p.bytes
			}
		}
	}
	v.stepBegan = time.Now()
	s := &writing{view: v, runs: runs, lasting: v.lasting(rows, size), oldest: cluster.NoObjects}
	s.writes, s.ctx = errgroup.WithContext(ctx)
	s.begin(queues[atOnce], func(int) bool { return true })
	s.begin(queues[soon], v.hasTime(stepTime))
	if hasReadAll && !s.begin(queues[atLeisure], v.hasTime(spareTime)) {
		wake.Notify(v.nudges)
	}
	if err := s.writes.Wait(); err != nil {
		return 0, err
	}

	pieces := slices.Concat(runs...)
	if !slices.Equal(pieces, v.pieces) {
		v.pieces = pieces
		for _, p := range v.keys.partitions {
			p.spans = nil
		}
		for _, p := range pieces {
			v.keys.addSpans(p)
		}
	}
	return s.oldest, nil
}

// hasTime returns a test of whether a step may begin a further extract. It may always begin the first.
func (v *view) hasTime(limit time.Duration) func(begun int) bool {
	return func(begun int) bool { return begun == 0 || begun < v.stepExtracts && time.Since(v.stepBegan) < limit }
}

// A writing is the extracts that one step has under way. Each takes the place of its run.
type writing struct {
	view    *view
	runs    [][]*piece
	lasting time.Duration
	oldest  cluster.Generation

	writes *errgroup.Group
	ctx    context.Context //nolint:containedctx // it is the errgroup's
}

// begin starts some of the runs, as memory allows, and reports whether that was all of them.
func (s *writing) begin(queue []int, mayBegin func(begun int) bool) bool {
	v := s.view
	for begun, i := range queue {
		if !mayBegin(begun) {
			return false
		}
		release, err := v.errands.reserve(s.ctx, max(costOfWriting(s.runs[i]), v.errands.bytes/maxWrites))
		if err != nil {
			s.writes.Go(func() error { return err })
			return false
		}
		s.oldest = min(s.oldest, v.Cluster.Generation().After(s.lasting))
		name := v.Cluster.NewLastingName(s.lasting)
		s.writes.Go(func() error {
			defer release()
			extract, err := v.writeExtract(s.ctx, name, s.runs[i])
			s.runs[i] = []*piece{extract}
			return err
		})
	}
	return true
}

func costOfWriting(run []*piece) (bytes int64) {
	for _, p := range run {
		if p.isExtract() {
			bytes += p.bytes
		}
		bytes += (costFactor - 1) * p.currentBytes()
	}
	return bytes
}

package usage

// Reading every table takes long, and producers go on meanwhile. This file reads what they have sent since.

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/copies"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A round of briefRound leaves so little unread that another would gain nothing.
	briefRound = time.Second
	// maxRounds is for a cluster that is written faster than one process reads.
	maxRounds = 3

	maxTailEntries = 256 // of one lane, in memory at once
)

// catchUp reads what is new, and then what has come during that read.
func (s *search) catchUp(ctx context.Context, topics *topic.Registry) error {
	for range maxRounds {
		began := time.Now()
		if err := s.readNews(ctx, topics); err != nil || time.Since(began) <= briefRound {
			return err
		}
	}
	return nil
}

// readNews returns nil once s has seen every event that was acknowledged before the call.
// Events move from lanes to tables, so in this order none slips between the two.
func (s *search) readNews(ctx context.Context, topics *topic.Registry) error {
	if s.isOver() {
		return nil
	}
	var err error
	for range maxPasses {
		// A segment goes once it is folded, or its topics are deleted.
		if err = s.readLanes(ctx, topics); !errors.Is(err, objstore.ErrNotFound) {
			break
		}
	}
	if err != nil {
		return fmt.Errorf("the newest events may name these schemas, and cannot be read: %w", err)
	}
	return s.readTables(ctx, topics.Current().All())
}

func (s *search) readLanes(ctx context.Context, registry *topic.Registry) error {
	if err := registry.Sync(ctx); err != nil {
		return err
	}
	topics := registry.Current()
	if err := topics.Damage(); err != nil {
		return err // a topic that is left out has events too
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(maxParallelReads)
	for _, id := range topics.LanesInUse() {
		all.Go(func() error { return s.readLane(ctx, topics, id) })
	}
	return all.Wait()
}

// A slotOfLane is where one partition's events are until they are folded.
type slotOfLane struct {
	lane lane.ID
	slot lane.Slot
}

// readLane reads the events that a lane has now, but for those that are folded or done.
func (s *search) readLane(ctx context.Context, topics *topic.Set, id lane.ID) error {
	log := lane.Log{Catalog: s.catalog, Store: s.store}
	newest, err := log.ReadNewest(ctx, id.Band())
	if err != nil {
		return err
	}
	folded, err := index.ReadFolded(ctx, s.catalog, topics, id)
	if err != nil {
		return err
	}
	query := lane.Query{Lane: id, Folded: lane.FoldedTo(0, 0), Limit: maxTailEntries}
	if newest != nil {
		query.Until = newest.Position
	}
	var slots []lane.Slot
	for _, tenant := range topics.Tenants(id) {
		for _, slot := range tenant.Share.Partitions() {
			slots = append(slots, slot)
		}
	}

	for more := true; more && !s.isOver(); {
		for _, slot := range slots {
			query.Folded[slot] = max(folded[slot], s.doneUpTo(slotOfLane{id, slot}))
		}
		tails, err := log.Tails(ctx, catalog.Latest, query)
		if err != nil {
			return err
		}
		for _, e := range tails[0].Entries {
			if err := s.readBlock(ctx, e, slots); err != nil {
				return fmt.Errorf("%v: %w", e.Block, err)
			}
		}
		for _, slot := range slots {
			s.doneSlots.Store(slotOfLane{id, slot}, tails[0].Through)
		}
		more = tails[0].More
	}
	return nil
}

func (s *search) doneUpTo(slot slotOfLane) lane.Position {
	done, _ := s.doneSlots.Load(slot)
	position, _ := done.(lane.Position)
	return position
}

func (s *search) readBlock(ctx context.Context, e *lane.Entry, slots []lane.Slot) error {
	if e.IsHole() {
		return nil
	}
	read := copies.ReadBlocks(ctx, s.store, e.Block)[0]
	if read.Err != nil {
		return read.Err
	}
	block, err := segment.Decode(read.Stored, nil)
	if err != nil {
		return err
	}
	for _, slot := range slots {
		batches, err := e.Batches(block, slot)
		if err != nil {
			return err
		}
		err = record.Scan(batches, func(_ record.Offset, r *record.Record) error { return s.visit(&tablefile.Event{Record: *r}) })
		if err != nil {
			return err
		}
	}
	return nil
}

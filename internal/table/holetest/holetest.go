// Package holetest makes holes for tests, in each of the three ways in which one
// can arise, through a cluster's own catalog and store. It only proposes: the
// cluster's compactors commit, and may refuse a proposal that is stale by then.
package holetest

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// ErrLaneMoved means that a broker wrote to the lane first, so there is no hole.
var ErrLaneMoved = errors.New("the lane has moved on")

// A Maker makes holes in one topic.
type Maker struct {
	Topic *topic.Topic

	catalog catalog.Reader
	store   objstore.Store
	cluster *cluster.Cluster
	topics  *topic.Registry
}

// Open returns a Maker for a topic as it is now.
func Open(ctx context.Context, c *cluster.Cluster, cat catalog.Reader, store objstore.Store, topicName string) (*Maker, error) {
	topics, err := topic.Open(ctx, cat, c, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	t := topics.Current().ByName(topicName)
	if t == nil {
		return nil, topic.ErrNotFound
	}
	return &Maker{Topic: t, catalog: cat, store: store, cluster: c, topics: topics}, nil
}

// Skip leaves n offsets out at the end of a partition, as a restore does. It tells
// announce of the first, before any reader can see the hole.
func (m *Maker) Skip(ctx context.Context, partition int32, n record.Offset, announce func(first record.Offset)) error {
	id, slot := m.Topic.Place(partition)
	newest, err := lane.Log{Catalog: m.catalog}.ReadNewest(ctx, id.Band())
	if err != nil {
		return err
	}
	var lengths [lane.Slots]record.Offset
	lengths[slot] = n
	e := id.Hole(newest, lengths, hole.LostCatalog, time.Now().UnixMilli())

	announce(e.Lane(id).Runs[slot].First)
	step := e.Band.Append(e.Position-1, [][]byte{e.Encode()})
	_, err = m.cluster.Commit(ctx, cluster.NoObjects, catalog.Txn{If: step.If, Then: step.Then})
	if errors.Is(err, catalog.ErrConflict) {
		return ErrLaneMoved
	}
	return err
}

// LoseBlocks proposes to fold the topic's tail, as if the blocks of some entries were lost.
func (m *Maker) LoseBlocks(ctx context.Context, lost func(*lane.Entry) bool) error {
	table, err := index.ReadTable(ctx, m.catalog, m.Topic.ID)
	if err != nil {
		return err
	}
	log := lane.Log{Catalog: m.catalog, Store: m.store}
	encoder := fold.NewEncoder(fold.EncoderConfig{Store: m.store, MemoryBytes: 1 << 30})
	for _, share := range m.Topic.Shares() {
		source := fold.Source{Share: share, After: table.Frontier().Folded(share.Lane)}
		tails, err := log.Tails(ctx, catalog.Latest, lane.Query{Lane: share.Lane, Folded: lane.FoldedTo(share.Slots(), source.After)})
		if err != nil {
			return err
		}
		for _, e := range tails[0].Entries {
			if !e.IsHole() && lost(e) {
				e = e.AsHole(hole.LostObject)
			}
			source.Entries = append(source.Entries, e)
		}
		for file, err := range encoder.Files(ctx, fold.Job{Topic: m.Topic.ID, Layout: table.Layout, Sources: []fold.Source{source}}) {
			if err != nil {
				return err
			}
			if err := m.propose(ctx, &index.Proposal{Band: index.BandOf(share.Lane), Info: file.Info, Moves: file.Moves}, file.Data); err != nil {
				return err
			}
		}
	}
	return nil
}

// Drop proposes to replace each table file that has an event for which drop gives a
// cause, by one with holes in the place of those. It returns how many events they are.
func (m *Maker) Drop(ctx context.Context, drop func(*tablefile.Event) hole.Cause) (events int64, _ error) {
	table, err := index.ReadTable(ctx, m.catalog, m.Topic.ID)
	if err != nil {
		return 0, err
	}
	for file, err := range index.NewReader(m.store, 1<<20).Files(ctx, table.Root) {
		if err != nil {
			return 0, err
		}
		if !file.HasObject() {
			continue
		}
		data, info, err := m.copy(ctx, table.Layout, file, drop)
		if err != nil {
			return 0, err
		}
		dropped, _ := info.Holes().Minus(file.Holes())
		if dropped.IsZero() {
			continue
		}
		id, _ := m.Topic.Place(file.Runs[0].Partition)
		p := &index.Proposal{Band: index.BandOf(id), Info: info, From: file.From, Replaces: []string{file.Object}, Dropped: dropped}
		if err := m.propose(ctx, p, data); err != nil {
			return 0, err
		}
		events += dropped.Total()
	}
	return events, nil
}

func (m *Maker) copy(ctx context.Context, layout tablefile.Layout, file *index.Node, drop func(*tablefile.Event) hole.Cause) ([]byte, tablefile.Info, error) {
	data, err := m.store.Get(ctx, file.Object, objstore.Whole)
	if err != nil {
		return nil, tablefile.Info{}, err
	}
	footer, err := tablefile.Open(data)
	if err != nil {
		return nil, tablefile.Info{}, err
	}
	w, err := tablefile.NewWriter(layout)
	if err != nil {
		return nil, tablefile.Info{}, err
	}
	for i, group := range footer.Groups {
		if err := w.Copy(footer, i, group.Of(data), drop); err != nil {
			return nil, tablefile.Info{}, err
		}
	}
	return w.Finish()
}

func (m *Maker) propose(ctx context.Context, p *index.Proposal, data []byte) error {
	p.Object = index.FileName(m.Topic.ID, m.cluster.NewName())
	if p.HasObject() {
		if err := m.store.Put(ctx, p.Object, data); err != nil {
			return err
		}
	}
	return index.Propose(ctx, m.cluster, m.topics, []index.Offer{{Topic: m.Topic.ID, Proposal: p}})
}

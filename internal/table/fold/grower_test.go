package fold

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

type noSchemas struct{}

func (noSchemas) Sync(context.Context) error { return nil }

func (noSchemas) Has(shred.SchemaName) bool { return false }

func (noSchemas) Evolve(_ string, l tablefile.Layout, _ []*shred.Sighted) (tablefile.Layout, error) {
	return l, nil
}

// A growth is one topic, and nodes that fold it.
type growth struct {
	t       *testing.T
	catalog *catalog.Memory
	store   *objstore.Memory
	topic   *topic.Topic
}

type growthNode struct {
	Layouts
	faulty *catalog.Faulty
}

func newGrowth(t *testing.T) *growth {
	g := &growth{t: t, catalog: catalog.NewMemory(), store: objstore.NewMemory()}
	var err error
	g.topic, err = g.node().Topics.Create(t.Context(), topic.Spec{Name: "orders", Partitions: 1})
	g.must(err)
	return g
}

func (g *growth) must(err error) {
	g.t.Helper()
	if err != nil {
		g.t.Fatal(err)
	}
}

func (g *growth) node() growthNode {
	ctx, logger := g.t.Context(), slog.New(slog.DiscardHandler)
	faulty := catalog.NewFaulty(g.catalog, 1, catalog.Faults{})
	member, err := cluster.Join(ctx, faulty, g.store)
	g.must(err)
	topics, err := topic.Open(ctx, faulty, member, logger)
	g.must(err)
	return growthNode{Layouts{Catalog: faulty, Cluster: member, Topics: topics, Schemas: noSchemas{}, Logger: logger}, faulty}
}

func (g *growth) stored() *index.Table {
	table, err := index.ReadTable(g.t.Context(), g.catalog, g.topic.ID)
	g.must(err)
	return table
}

// job returns that of a node which has just read the table, for one batch.
func (g *growth) job(n growthNode, values ...string) Job {
	grower, err := n.Current(g.t.Context(), n.Topics.Current().ByID(g.topic.ID), g.stored())
	g.must(err)
	share := g.topic.Shares()[0]
	b := record.NewBuilder(nil, 0)
	for _, value := range values {
		b.Add(&record.Record{Timestamp: 1, Value: []byte(value)})
	}
	block := segment.Block{Lane: uint32(share.Lane), Data: b.Finish()}
	block.Ends = slices.Repeat([]int{len(block.Data)}, lane.Slots)
	name, data := segment.Folder+n.Cluster.NewName(), segment.Append(nil, &block, segment.Plain)
	g.must(g.store.Put(g.t.Context(), name, data))
	entries, _ := lane.NewState(share.Lane).Sequence([]lane.Offer{{
		Block: segment.Ref{Segment: name, Length: int64(len(data))}, BlockBytes: len(block.Data),
		Batches: []lane.Batch{{Producer: record.NoProducer, MaxTimestamp: 1, Count: int32(len(values)), Slot: share.FirstSlot}},
	}}, nil, time.Now().UnixMilli())
	return Job{Topic: g.topic.ID, Grower: grower, Sources: []Source{{Share: share, Entries: entries}}}
}

func (g *growth) fold(job Job) (info tablefile.Info, err error) {
	encoder := NewEncoder(EncoderConfig{Store: g.store, MemoryBytes: 1 << 30})
	err = encoder.Fold(g.t.Context(), job, func(_ []byte, i tablefile.Info) error {
		info = i
		return nil
	})
	return info, err
}

// expectTyped requires a file to have its one row wholly in columns, with a value in that which the catalog calls field.
func (g *growth) expectTyped(info tablefile.Info, field string) {
	g.t.Helper()
	typed := g.stored().Layout.Typed
	i := slices.IndexFunc(typed, func(c column.Column) bool { return c.Name == field })
	if i < 0 || column.Filled(info.Stats, typed[i].ID) != 1 || info.Counts != (tablefile.Counts{Typed: 1}) {
		g.t.Errorf("%s: the file has %+v, and the table %+v", field, info.Counts, typed)
	}
}

func TestRivalsThatSeeOtherFieldsAllGetTheirColumns(t *testing.T) {
	g := newGrowth(t)
	var jobs []Job
	for i := range maxLayoutTries {
		jobs = append(jobs, g.job(g.node(), fmt.Sprintf(`{"shared":1,"own%d":1}`, i)))
	}
	var wg sync.WaitGroup
	for i, job := range jobs {
		wg.Go(func() {
			if info, err := g.fold(job); err != nil {
				t.Error(err)
			} else {
				g.expectTyped(info, fmt.Sprint("own", i))
			}
		})
	}
	wg.Wait()
}

func TestAGrowthWhoseReplyIsLostHappensOnce(t *testing.T) {
	g := newGrowth(t)
	n := g.node()
	job := g.job(n, `{"tip":5}`)
	n.faulty.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		_, err := send()
		return catalog.Result{}, errors.Join(err, catalog.ErrUnknown)
	})
	before := g.stored().Layout.Version
	info, err := g.fold(job)
	g.must(err)
	g.expectTyped(info, "tip")
	if info.Layout != before+1 {
		t.Errorf("the layout went from %d to %d", before, info.Layout)
	}
}

func TestNoFileIsMadeWhileItsColumnsCannotBeAdded(t *testing.T) {
	g := newGrowth(t)
	n := g.node()
	job := g.job(n, `{"tip":5}`)
	n.faulty.SetHook(func(context.Context, catalog.Txn, func() (catalog.Result, error)) (catalog.Result, error) {
		return catalog.Result{}, catalog.ErrUnknown
	})
	if info, err := g.fold(job); err == nil || info.Rows > 0 {
		t.Errorf("got %+v, %v", info.Counts, err)
	}
}

func TestANodeThatMissedANewSettingDoesNotUndoIt(t *testing.T) {
	g := newGrowth(t)
	current, stale := g.node(), g.node()
	g.must(current.Topics.Configure(t.Context(), g.topic.ID, func(c topic.Config) error {
		c[topic.TableColumns] = topic.ColumnsNone
		return nil
	}))
	g.job(current, "")
	before := g.stored().Layout.Version

	info, err := g.fold(g.job(stale, `{"tip":5}`))
	g.must(err)
	if after := g.stored().Layout; info.Counts != (tablefile.Counts{Raw: 1}) || !after.Whole || after.Version != before {
		t.Errorf("the file has %+v, and the table %+v", info.Counts, after)
	}
}

func TestACellThatLiveMayHaveShownStaysThoughColumnsAreSwitchedOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGrowth(t)
		n := g.node()
		shown := g.job(n, `{"tip":5}`)
		info, err := g.fold(shown)
		g.must(err)
		g.expectTyped(info, "tip")

		g.must(n.Topics.Configure(t.Context(), g.topic.ID, func(c topic.Config) error {
			c[topic.TableColumns] = topic.ColumnsNone
			return nil
		}))
		shown.Grower = g.job(n, "").Grower
		time.Sleep(time.Hour)
		for cells, job := range []Job{g.job(n, `{"tip":5}`), shown} {
			info, err := g.fold(job)
			g.must(err)
			if got := column.Filled(info.Stats, column.FirstTypedID); got != int64(cells) || info.Counts != (tablefile.Counts{Raw: 1}) {
				t.Errorf("the file has %+v and %d tips, want %d", info.Counts, got, cells)
			}
		}
	})
}

func TestFoldingGoesOnWhenLayoutsHaveNoRoom(t *testing.T) {
	g := newGrowth(t)
	n := g.node()
	n.Room = &LayoutRoom{Catalog: g.catalog, Limits: limit.New(limit.Config{LayoutBytes: 2 * freeLayoutBytes, Logger: n.Logger})}
	for round := range 20 {
		value := `{"first":1`
		for i := range 20 {
			value += fmt.Sprintf(`,"a_rather_long_name_%d_%d":1`, round, i)
		}
		if info, err := g.fold(g.job(n, value+"}")); err != nil || info.Counts.Typed != 1 {
			t.Fatalf("round %d: %+v, %v", round, info.Counts, err)
		}
	}
	if bytes := len(envelope.JSON(g.stored().Layout)); bytes <= freeLayoutBytes || bytes > 2*freeLayoutBytes {
		t.Errorf("the layout has %d bytes", bytes)
	}
}

// staleSchemas would have all rows shredded again, until it has heard what the other nodes know.
type staleSchemas struct {
	noSchemas
	synced bool
}

func (s *staleSchemas) Sync(context.Context) error {
	s.synced = true
	return nil
}

func (s *staleSchemas) Evolve(_ string, l tablefile.Layout, _ []*shred.Sighted) (tablefile.Layout, error) {
	if !s.synced {
		l.Version++
		l.Refills = []shred.Refill{{Version: l.Version}}
	}
	return l, nil
}

func TestANodeWhoseRegistryIsBehindStartsNoBackfill(t *testing.T) {
	g := newGrowth(t)
	n := g.node()
	n.Schemas = new(staleSchemas)
	g.job(n, "a")
	if refills := g.stored().Layout.Refills; len(refills) > 0 {
		t.Errorf("the layout has the refills %+v", refills)
	}
}

package sim

import (
	"context"
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/holetest"
	"github.com/tarnhq/tarn/test/tier"
)

func TestPromisesHoldWhileHolesAreMade(t *testing.T) {
	tier.Slow(t)
	total := runSeeds(t, func(seed uint64) *scenario {
		s := newScenario(seed)
		s.Holes = true
		return s
	})
	for _, what := range []string{"holes lost_catalog", "holes lost_object", "holes compacted"} {
		if total[what] == 0 && *seeds >= 4 {
			t.Errorf("no run ended with any %s", what)
		}
	}
}

// A holeMaker is an operator who keeps making holes, and remembers where.
type holeMaker struct {
	*world
	random *rand.Rand

	mu    sync.Mutex
	asked map[place]bool
}

type place struct {
	topic     string
	partition int32
	offset    int64
}

func (w *world) addHoles(config *load.Config) {
	h := &holeMaker{world: w, random: rand.New(rand.NewPCG(w.Seed, 2)), asked: map[place]bool{}}
	config.MayBeHole = h.mayBeHole
	config.During = func(ctx context.Context) {
		var wg sync.WaitGroup
		defer wg.Wait()
		wg.Go(func() { w.torment(ctx) })
		for sleep(ctx, between(h.random, 200*time.Millisecond, 3*time.Second)) {
			// It races with the sweep and the compactors, and may lose.
			if err := h.makeOne(context.Background()); err != nil {
				w.note("no hole: %v", err)
			}
		}
	}
}

func (h *holeMaker) mayBeHole(topic string, partition int32, offset int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.asked[place{topic, partition, offset}]
}

func (h *holeMaker) ask(t *topic.Topic, partition int32, first, end record.Offset, asked bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for offset := first; offset < end; offset++ {
		h.asked[place{t.Name, partition, int64(offset)}] = asked
	}
}

// victim returns the name of one of the load's topics.
func (h *holeMaker) victim(ctx context.Context) string {
	view := must(h.catalog.Read(ctx, catalog.Latest, topic.Keys))
	var names []string
	for _, t := range must(topic.NewSet(view.Ranges[0])).All() {
		if slices.ContainsFunc(h.topics, func(of larkfield.Topic) bool { return strings.HasPrefix(t.Name, of.Name) }) {
			names = append(names, t.Name)
		}
	}
	slices.Sort(names)
	return pick(h.random, names...)
}

func (h *holeMaker) makeOne(ctx context.Context) error {
	m, err := holetest.Open(ctx, must(cluster.Join(ctx, h.catalog, h.store)), h.catalog, h.store, h.victim(ctx))
	if err != nil {
		return err
	}
	return pick(h.random, h.skip, h.loseBlocks, h.dropRows)(ctx, m)
}

func (h *holeMaker) skip(ctx context.Context, m *holetest.Maker) error {
	partition := h.random.Int32N(m.Topic.Partitions)
	n := pick[record.Offset](h.random, 1, 7, 300)
	var first record.Offset
	err := m.Skip(ctx, partition, n, func(at record.Offset) {
		first = at
		h.ask(m.Topic, partition, first, first+n, true)
	})
	if errors.Is(err, holetest.ErrLaneMoved) {
		h.ask(m.Topic, partition, first, first+n, false)
	}
	return err
}

func (h *holeMaker) loseBlocks(ctx context.Context, m *holetest.Maker) error {
	share := pick(h.random, 0.2, 1)
	return m.LoseBlocks(ctx, func(e *lane.Entry) bool {
		if h.random.Float64() >= share {
			return false
		}
		for partition := range m.Topic.Partitions {
			if id, slot := m.Topic.Place(partition); id == e.Lane {
				h.ask(m.Topic, partition, e.Runs[slot].First, e.Runs[slot].End, true)
			}
		}
		return true
	})
}

// dropRows takes scattered rows, or all of a few entries' rows.
func (h *holeMaker) dropRows(ctx context.Context, m *holetest.Maker) error {
	cause, seed := pick(h.random, hole.Compacted, hole.LostObject), maphash.MakeSeed()
	_, err := m.Drop(ctx, func(e *tablefile.Event) hole.Cause {
		scattered := cause == hole.Compacted && h.random.IntN(10) == 0
		together := cause == hole.LostObject && maphash.Comparable(seed, e.CommitMillis/3000)%8 == 0
		if !scattered && !together {
			return hole.None
		}
		h.ask(m.Topic, e.Partition, e.Offset, e.Offset+1, true)
		return cause
	})
	return err
}

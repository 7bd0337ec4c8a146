package broker

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/recovery/repair"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// mendPause comes after each repair, so that damage which stays is not looked at without end.
const mendPause = 5 * time.Second

// damagedLanes are those that take no writes, because their checkpoints cannot be read.
type damagedLanes struct {
	mu    sync.Mutex
	lanes map[lane.ID]bool
	added chan struct{}
}

func newDamagedLanes() *damagedLanes {
	return &damagedLanes{lanes: map[lane.ID]bool{}, added: make(chan struct{}, 1)}
}

func (d *damagedLanes) add(id lane.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lanes[id] = true
	select {
	case d.added <- struct{}{}:
	default:
	}
}

func (d *damagedLanes) take() []lane.ID {
	d.mu.Lock()
	defer d.mu.Unlock()
	defer clear(d.lanes)
	return slices.Sorted(maps.Keys(d.lanes))
}

// mendLanes opens damaged lanes again without an operator. It accepts no loss: a
// producer whose sequence numbers are gone is held.
func (p *parts) mendLanes(ctx context.Context) {
	log := p.cfg.Logger
	for {
		select {
		case <-p.damaged.added:
		case <-ctx.Done():
			return
		}
		report, err := repair.Lanes(ctx, p.cfg.RawCatalog, p.cfg.Store, p.damaged.take(), log)
		if err != nil && ctx.Err() == nil {
			log.Warn("cannot repair a damaged checkpoint; will try again at the next write", "error", err)
		} else if len(report.Mended)+report.Violations > 0 {
			log.Error("a lane's checkpoint was damaged; see docs/repair.md", "report", report.Summary())
		}
		if catalog.Sleep(ctx, mendPause) != nil {
			return
		}
	}
}

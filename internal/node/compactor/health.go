package compactor

import (
	"time"

	"github.com/tarnhq/tarn/internal/state/health"
	"github.com/tarnhq/tarn/internal/table/fold"
)

// The floor is a wait that a table's lag has room for.
var foldSignal = health.Signal{Name: "fold", Ratio: 2, Floor: 1500 * time.Millisecond}

// storeFloor is well above a broker's. A compactor makes few PUTs, in bursts and of
// many sizes, and each needless suspicion sets several nodes probing the store for seconds.
const storeFloor = 400 * time.Millisecond

// gauges fits the gauges of any node to a compactor.
func gauges(common []health.Gauge, folder *fold.Folder) []health.Gauge {
	for i, g := range common {
		if g.Signal.Name == health.StoreSignal {
			common[i].Signal.Floor = storeFloor
		}
	}
	return append(common, foldGauge(folder))
}

// foldGauge watches the work itself. A compactor that shares its processors with too
// many others still wakes on time, so the other gauges find nothing.
func foldGauge(folder *fold.Folder) health.Gauge {
	read := func() []health.Reading {
		waited, known := folder.CPUWait()
		if !known {
			return nil
		}
		return []health.Reading{{Delay: waited}}
	}
	return health.Gauge{
		Signal:  foldSignal,
		Recent:  folder.CPUWait,
		Measure: func(*health.Turn) func() []health.Reading { return read },
	}
}

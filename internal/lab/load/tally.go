package load

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/lab/verify"
)

// tally is what one process counted, in a form that can be added up.
type tally struct {
	Verdict  verify.Verdict
	Troubles []Trouble
	Timeline []Second
	Elapsed  time.Duration

	Generators []Generator

	Acked, StockAcked, Batches, Lost, Restarts int64
	Reads, ReadBack, ReplayedPerS, LiveFailed  int64

	// The replay group was catching up between these times.
	ReplayedFrom, ReplayedUntil time.Duration

	Acks, Consumed, StockProduced, StockConsumed, LiveLoads counts

	Tables                verify.TableStats
	TableRows, TableBytes int64
	MaxLag                time.Duration
	Laggard               string

	Usage usage
}

// count fills in what the clients have counted.
func (r *run) count(t *tally) {
	t.Verdict, t.Troubles, t.Timeline = r.checker.Verdict(), r.allTroubles(), r.timeline
	r.late.fill(t.Timeline, r.timestampMs(0))
	t.Acked, t.StockAcked, t.Batches = r.acked.Load(), r.stockAcked.Load(), r.batches.Load()
	t.Lost, t.Restarts, t.ReplayedPerS = r.lost.Load(), r.restarts.Load(), r.replayedPerS.Load()
	t.Consumed, t.StockProduced, t.StockConsumed = r.consumed.counts(), r.stockProduced.counts(), r.stockConsumed.counts()
	t.Acks, t.ReplayedFrom, t.ReplayedUntil = r.acks.counts(), time.Duration(r.replayedFrom.Load()), time.Duration(r.replayedUntil.Load())
	t.Generators = []Generator{{
		OwnLatenessP99Ms: r.ownLateness.counts().quantile(0.99),
		AckP99Ms:         t.Acks.quantile(0.99),
		ConsumeP99Ms:     t.Consumed.quantile(0.99),
		Refused:          t.Lost,
	}}
	for _, g := range append(slices.Clone(r.groups), r.replay) {
		t.Reads += g.events.Load()
	}
	if w := r.tables; w != nil {
		t.Tables, t.MaxLag, t.Laggard = w.tables.Stats(), w.maxLag, w.laggard
		t.LiveLoads, t.LiveFailed = w.liveLoads.counts(), w.liveFailed.Load()
	}
}

// total returns the sum of all processes' tallies.
func (r *run) total(ctx context.Context, mine tally) tally {
	sum := tally{Verdict: verify.Verdict{ByPromise: map[verify.Promise]int{}}, Usage: newUsage()}
	for _, t := range gather(ctx, r.team, mine) {
		sum.add(t)
	}
	return sum
}

func (t *tally) add(other tally) {
	t.Verdict.Merge(other.Verdict)
	for _, trouble := range other.Troubles {
		i, known := slices.BinarySearchFunc(t.Troubles, trouble, func(a, b Trouble) int { return strings.Compare(a.Kind, b.Kind) })
		if known {
			t.Troubles[i].Count += trouble.Count
		} else {
			t.Troubles = slices.Insert(t.Troubles, i, trouble)
		}
	}
	for i, s := range other.Timeline {
		if i == len(t.Timeline) {
			t.Timeline = append(t.Timeline, Second{At: s.At})
		}
		t.Timeline[i].add(s)
	}
	t.Elapsed = max(t.Elapsed, other.Elapsed)
	t.Generators = append(t.Generators, other.Generators...)

	t.Acked += other.Acked
	t.StockAcked += other.StockAcked
	t.Batches += other.Batches
	t.Lost += other.Lost
	t.Restarts += other.Restarts
	t.Reads += other.Reads
	t.ReadBack += other.ReadBack
	t.ReplayedPerS += other.ReplayedPerS
	t.LiveFailed += other.LiveFailed

	if other.ReplayedUntil > 0 && (t.ReplayedUntil == 0 || other.ReplayedFrom < t.ReplayedFrom) {
		t.ReplayedFrom = other.ReplayedFrom
	}
	t.ReplayedUntil = max(t.ReplayedUntil, other.ReplayedUntil)

	t.Acks = t.Acks.plus(other.Acks)
	t.Consumed = t.Consumed.plus(other.Consumed)
	t.StockProduced = t.StockProduced.plus(other.StockProduced)
	t.StockConsumed = t.StockConsumed.plus(other.StockConsumed)
	t.LiveLoads = t.LiveLoads.plus(other.LiveLoads)

	t.Tables.Merge(other.Tables)
	t.TableRows += other.TableRows
	t.TableBytes += other.TableBytes
	if other.MaxLag > t.MaxLag {
		t.MaxLag, t.Laggard = other.MaxLag, other.Laggard
	}
	t.Usage.add(other.Usage)
}

// usage is what the nodes that one process watched have used. Only process 0
// watches the cluster, and each watches itself.
type usage struct {
	ClusterCPUSeconds, StoredBytes          float64
	PutsPerS, GetsPerS, ListsPerS, TxnsPerS float64
	CompactorPutsPerS                       float64
	CatalogBytesPerS                        float64
	CatalogReadsPerS                        map[string]float64 // by role

	Cores      map[string][]float64 // by role, for each process
	PeakMemory map[string]int64
}

func newUsage() usage {
	return usage{CatalogReadsPerS: map[string]float64{}, Cores: map[string][]float64{}, PeakMemory: map[string]int64{}}
}

func usageOf(atStart, atEnd, settled reading, checkerGets int64) usage {
	u, seconds := newUsage(), atEnd.at.Sub(atStart.at).Seconds()
	u.ClusterCPUSeconds = settled.since(atStart, cpuSeconds, "broker", "compactor", "catalog")
	u.StoredBytes = settled.since(atStart, storedBytes)
	u.PutsPerS = atEnd.since(atStart, storePuts) / seconds
	u.GetsPerS = (atEnd.since(atStart, storeGets) - float64(checkerGets)) / seconds
	u.ListsPerS = atEnd.since(atStart, storeLists) / seconds
	if u.PutsPerS == 0 {
		u.PutsPerS, u.GetsPerS = atEnd.since(atStart, sentPuts)/seconds, atEnd.since(atStart, sentGets)/seconds
		u.ListsPerS = atEnd.since(atStart, sentLists) / seconds
	}
	u.TxnsPerS = atEnd.since(atStart, catalogTxns) / seconds
	u.CatalogBytesPerS = atEnd.since(atStart, catalogBytes) / seconds
	u.CompactorPutsPerS = atEnd.since(atStart, sentPuts, "compactor") / seconds
	for _, role := range []string{"broker", "compactor"} {
		u.CatalogReadsPerS[role] = atEnd.since(atStart, catalogReads, role) / seconds
	}
	for node, last := range settled.nodes {
		used := atEnd.nodes[node].totals[cpuSeconds] - atStart.nodes[node].totals[cpuSeconds]
		u.Cores[node.Role] = append(u.Cores[node.Role], used/seconds)
		u.PeakMemory[node.Role] = max(u.PeakMemory[node.Role], int64(last.peakBytes))
	}
	return u
}

func (u *usage) add(other usage) {
	u.ClusterCPUSeconds += other.ClusterCPUSeconds
	u.StoredBytes += other.StoredBytes
	u.PutsPerS += other.PutsPerS
	u.GetsPerS += other.GetsPerS
	u.ListsPerS += other.ListsPerS
	u.TxnsPerS += other.TxnsPerS
	u.CatalogBytesPerS += other.CatalogBytesPerS
	u.CompactorPutsPerS += other.CompactorPutsPerS
	for role, reads := range other.CatalogReadsPerS {
		u.CatalogReadsPerS[role] += reads
	}
	for role, cores := range other.Cores {
		u.Cores[role] = append(u.Cores[role], cores...)
		u.PeakMemory[role] = max(u.PeakMemory[role], other.PeakMemory[role])
	}
}

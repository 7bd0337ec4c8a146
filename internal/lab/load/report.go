package load

import (
	"math"
	"time"

	"github.com/tarnhq/tarn/internal/lab/verify"
)

// Report is the outcome of a run. Its JSON is a public interface.
type Report struct {
	verify.Verdict

	Workload    Workload `json:"workload"`
	Seed        uint64   `json:"seed"`
	DurationS   float64  `json:"duration_s"`
	RetentionS  float64  `json:"retention_s,omitempty"`
	OfferedPerS float64  `json:"offered_per_s"`
	Topics      int      `json:"topics"`
	Partitions  int      `json:"partitions"`
	Producers   int      `json:"producers"`
	Restarts    int64    `json:"producer_restarts"`
	// Timed says whether lateness counted as a violation, and Typed whether schemas were registered.
	Timed bool `json:"timed"`
	Typed bool `json:"typed"`

	Acked     int64   `json:"acked"`
	AckedPerS float64 `json:"acked_per_s"`
	// Refused counts events that were due and never acknowledged. In the
	// latencies they count as the longest time that can be recorded.
	Refused         int64   `json:"refused"`
	RecordsPerBatch float64 `json:"records_per_batch"`

	P50Ms  int64 `json:"send_to_consume_p50_ms"`
	P99Ms  int64 `json:"send_to_consume_p99_ms"`
	P999Ms int64 `json:"send_to_consume_p999_ms"`
	MaxMs  int64 `json:"send_to_consume_max_ms"`

	TableLagMaxS   float64  `json:"table_lag_max_s"`
	LiveLoads      Latency  `json:"live_loads"`
	LiveFailed     int64    `json:"live_loads_failed"`
	ReplayedPerS   int64    `json:"replayed_per_s"`
	SurgeRecoveryS *float64 `json:"surge_recovery_s,omitempty"`

	Stock Stock `json:"stock_clients"`
	Costs
	Checked  Checked   `json:"checked"`
	Troubles []Trouble `json:"retried_errors,omitempty"`
	Timeline []Second  `json:"-"`

	elapsed time.Duration
	tables  verify.Coverage
}

// Latency sums up a distribution.
type Latency struct {
	Count int64 `json:"count"`
	P50Ms int64 `json:"p50_ms"`
	P99Ms int64 `json:"p99_ms"`
}

func latencyOf(l *latencies) Latency {
	c := l.counts()
	return Latency{Count: c.total(), P50Ms: c.quantile(0.5), P99Ms: c.quantile(0.99)}
}

// Stock is the part of the traffic that unmodified franz-go clients carried.
type Stock struct {
	ProducedShare float64 `json:"produced_share"`
	// Produced is send to consume for the stock producers' events, and Consumed for the stock consumer's.
	Produced Latency `json:"produced"`
	Consumed Latency `json:"consumed"`
}

// Checked says how much the checks covered.
type Checked struct {
	Reads    int64              `json:"reads"`
	ReadBack int64              `json:"read_back"`
	Tables   *verify.TableStats `json:"tables,omitempty"`
}

// Costs is what the cluster used. Rates are taken while the traffic lasts.
type Costs struct {
	// EventsPerCoreS counts the CPU of brokers, compactors and catalog until the tables have caught up.
	EventsPerCoreS float64 `json:"events_per_core_s"`
	StorePutsPerS  float64 `json:"store_puts_per_s"`
	// StoreGetsPerS leaves out the checker's own reads.
	StoreGetsPerS   float64 `json:"store_gets_per_s"`
	CatalogTxnsPerS float64 `json:"catalog_txns_per_s"`
	// StoredBytesPerEvent is the bucket's growth, with all that still waits to
	// be swept. TableBytesPerEvent counts only the final snapshots' data files.
	StoredBytesPerEvent float64 `json:"stored_bytes_per_event"`
	TableBytesPerEvent  float64 `json:"table_bytes_per_event"`

	Cores map[string]float64 `json:"cpu_cores_by_role"`
	// PeakMemory is the resident bytes of each role's largest process.
	PeakMemory map[string]int64 `json:"peak_memory_bytes_by_role"`
}

func (r *run) fillReport(report *Report) {
	c := r.config
	report.Workload, report.Seed, report.OfferedPerS = c.Workload, c.Seed, c.Rate
	report.DurationS, report.RetentionS = c.Duration.Seconds(), c.Retention.Seconds()
	report.Topics, report.Partitions = len(r.topics), len(r.allPartitions())-probeSpread
	report.Restarts, report.Timed, report.Typed = r.restarts.Load(), r.timed(), c.Registry != ""

	report.Acked, report.Refused = r.acked.Load(), r.lost.Load()
	report.AckedPerS = ratio(float64(report.Acked), report.elapsed.Seconds())
	report.RecordsPerBatch = ratio(float64(report.Acked), float64(r.batches.Load()))

	r.consumed.shard().add(never, 2*report.Refused) // once for each group
	all := r.consumed.counts()
	report.P50Ms, report.P99Ms, report.P999Ms, report.MaxMs = all.quantile(0.5), all.quantile(0.99), all.quantile(0.999), all.quantile(1)
	if r.timed() && report.P99Ms > maxLatencyP99.Milliseconds() {
		r.checker.Violate(verify.StreamInTime, "send to consume took %d ms at p99", report.P99Ms)
	}
	report.Stock = Stock{
		ProducedShare: ratio(float64(r.stockAcked.Load()), float64(report.Acked)),
		Produced:      latencyOf(&r.stockProduced), Consumed: latencyOf(&r.stockConsumed),
	}
	report.ReplayedPerS = r.replayedPerS.Load()
	if c.Workload == Surge {
		report.SurgeRecoveryS = new(r.surgeRecovery().Seconds())
	}
	for _, g := range r.groups {
		report.Checked.Reads += g.events.Load()
	}
	report.Checked.Reads += r.replay.events.Load()

	if w := r.tables; w != nil {
		report.TableLagMaxS = ratio(w.maxLag.Seconds(), 1)
		if r.timed() && w.maxLag > maxTableLag {
			r.checker.Violate(verify.TableInTime, "table %s lagged by %.1f s", w.laggard, w.maxLag.Seconds())
		}
		report.LiveLoads, report.LiveFailed = latencyOf(&w.liveLoads), w.liveFailed.Load()
		report.Checked.Tables = new(w.tables.Stats())
	}
	report.Verdict, report.Troubles, report.Timeline = r.checker.Verdict(), r.allTroubles(), r.timeline
}

func (report *Report) addCosts(atStart, atEnd, settled reading, checkerGets int64) {
	seconds, events := atEnd.at.Sub(atStart.at).Seconds(), float64(report.Acked)
	report.Costs = Costs{
		EventsPerCoreS:      ratio(events, settled.since(atStart, cpuSeconds, "broker", "compactor", "catalog")),
		StorePutsPerS:       ratio(atEnd.since(atStart, storePuts), seconds),
		StoreGetsPerS:       ratio(max(0, atEnd.since(atStart, storeGets)-float64(checkerGets)), seconds),
		CatalogTxnsPerS:     ratio(atEnd.since(atStart, catalogTxns), seconds),
		StoredBytesPerEvent: ratio(settled.since(atStart, storedBytes), events),
		TableBytesPerEvent:  ratio(float64(report.tables.Bytes), float64(report.tables.Rows)),
		Cores:               map[string]float64{},
		PeakMemory:          map[string]int64{},
	}
	for node, last := range settled.nodes {
		report.Cores[node.Role] = ratio(atEnd.since(atStart, cpuSeconds, node.Role), seconds)
		report.PeakMemory[node.Role] = max(report.PeakMemory[node.Role], int64(last.peakBytes))
	}
}

// ratio is rounded to three places, and is 0 where JSON has no number for it.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(a/b*1000) / 1000
}

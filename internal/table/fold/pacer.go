package fold

import (
	"maps"
	"math"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// Batches that share too few cores all finish late and together, and the table
	// stands still until then. So a round starts with few, and each one that is
	// quick makes room for two.
	firstBatches = 2
	quick        = 4 * Period

	// Nothing is known of a band's speed before its first round, and where cores are scarce
	// one whole batch can take minutes. So that round's first batch is this fraction of one.
	firstBatchShare = 16
)

// A pacer makes all of a band's decisions about when to fold, and how much at once. It does no
// I/O, and only speed depends on it.
//
//	When does the next round begin?     untilNextRound
//	Is a table due in it?               isDue, by its interval (pacer_interval.go)
//	Is there time for its layout?       slowLayouts (pacer_layouts.go)
//	How large is a batch?               cut, by the batchSizer (pacer_batch.go)
//	How many batches run at once?       beginRound and isQuick
//
// A table that is too much work to share a round leaves it, and gets a pacer of its own: see aside.go.
type pacer struct {
	origin time.Time  // of the band's clock
	leader index.Band // whose turns it shares

	thrifty bool // see Config

	intervals   map[topic.ID]interval // of the tables that were caught up when they were last folded
	foldedMs    map[topic.ID]int64    // the commit time of the first entry of each table's last round
	measuredAt  time.Duration         // when tails were last measured, by the clock
	slowLayouts slowLayouts
	sizer       batchSizer

	rounds int // that had something to fold, this one included
	// quickBatches is how many the last round had, if it was quick. So many may start at once.
	quickBatches int
}

// newPacer shifts each band's clock, so that bands take turns and do not all want
// memory, cores and the store at the same moment. began is the same for all bands.
func newPacer(id index.Band, began time.Time, thrifty bool) *pacer {
	return &pacer{origin: began.Add(-shiftOf(id)), leader: id, thrifty: thrifty, intervals: map[topic.ID]interval{}, foldedMs: map[topic.ID]int64{}}
}

func shiftOf(id index.Band) time.Duration {
	_, phase := math.Modf(float64(id) * math.Phi)
	return time.Duration(phase*float64(Period)) + time.Duration(id)*Period
}

// follow gives the band the turns of another. Its clock only ever jumps ahead, so no table misses one.
func (p *pacer) follow(leader index.Band) {
	const cycle = 12 * Period // a multiple of every default interval
	ahead := ((shiftOf(leader)-shiftOf(p.leader))%cycle + cycle) % cycle
	p.origin = p.origin.Add(-ahead)
	p.leader = leader
}

func (p *pacer) clock() time.Duration { return time.Since(p.origin) }

// roundLength is how long a round may take without being behind. Thrifty ones have twice the events.
func (p *pacer) roundLength() time.Duration {
	if p.thrifty {
		return Period * 3 / 2
	}
	return Period
}

// untilNextRound takes the clock at which the last one began.
func (p *pacer) untilNextRound(began time.Duration) time.Duration {
	return began.Truncate(Period) + Period - p.clock()
}

// isDue reports whether a table has not been caught up in its current interval.
func (p *pacer) isDue(t *topic.Topic, topics int, now time.Duration) bool {
	last, known := p.intervals[t.ID]
	return !known || last.due(t, topics, now)
}

// caughtUp lets a table rest until its next interval.
func (p *pacer) caughtUp(t *table) {
	servedAt := t.dueAt
	if p.rounds == 1 {
		// A band's first round is out of step. It counts for an interval that is about to begin.
		servedAt += Period / 5
	}
	p.intervals[t.ID] = interval{servedAt: servedAt, fill: fillTime(t.sources), thrifty: p.thrifty}
}

// restsLong reports whether a table is resting, and may do so for longer than the default lag.
func (p *pacer) restsLong(t *topic.Topic) bool {
	_, rests := p.intervals[t.ID]
	return rests && t.Config.TableLag() > defaultLag
}

// takeTurnToMeasure reports true once in a defaultLag.
func (p *pacer) takeTurnToMeasure() bool {
	now := p.clock()
	if now < p.measuredAt+defaultLag {
		return false
	}
	p.measuredAt = now
	return true
}

// makeDue ends a table's rest.
func (p *pacer) makeDue(id topic.ID) { delete(p.intervals, id) }

func (p *pacer) forgetDeleted(topics *topic.Set) {
	maps.DeleteFunc(p.intervals, func(id topic.ID, _ interval) bool { return topics.ByID(id) == nil })
	maps.DeleteFunc(p.foldedMs, func(id topic.ID, _ int64) bool { return topics.ByID(id) == nil })
}

// beginsHour notes that a table has sources, and reports whether they are its first of their hour. Only files of one hour are merged.
func (p *pacer) beginsHour(t *table) bool {
	last, known := p.foldedMs[t.ID]
	for _, source := range t.sources {
		if len(source.Entries) > 0 {
			p.foldedMs[t.ID] = source.Entries[0].TimeMs
		}
	}
	return !known || iceberg.HourOf(last) != iceberg.HourOf(p.foldedMs[t.ID])
}

// beginRound returns how many batches may start at once.
func (p *pacer) beginRound() (atOnce int) {
	atOnce = max(firstBatches, p.quickBatches)
	p.quickBatches = 0
	p.rounds++
	return atOnce
}

// endRound takes a round that has proposed all of its batches.
func (p *pacer) endRound(batches int, took time.Duration) {
	if took < quick {
		p.quickBatches = batches
	}
}

// cut divides a round's work into batches of up to whole bytes. The small batches of a costly table or
// a starved compactor could be thousands, so such a round takes only as many as may wait for a commit.
func (p *pacer) cut(jobs []*Job, whole int, costly, warm bool) (batches []batch, more bool) {
	most := p.sizer.bytes(whole)
	switch {
	case costly:
		batches = cut(jobs, costlyBatchBytes)
	case most < whole:
		batches = cut(jobs, most+1)
	default:
		batches = cut(jobs, whole)
		// Rising batches come one after another, and the table of a band that has just moved is waiting.
		if p.rounds == 1 && (!warm || len(batches) > firstBatches) {
			batches = cutRising(jobs, whole/firstBatchShare+1, whole)
		}
		return batches, false
	}
	return batches[:min(len(batches), maxPending)], len(batches) > maxPending
}

// isQuick reports whether the round's ith batch makes room for two. encoding is the part of took that it computed.
func (p *pacer) isQuick(i int, took, encoding time.Duration) bool {
	share := firstBatchShare >> i
	if p.rounds == 1 && share > 1 {
		// A small batch can be quick on any machine, so it is judged as if it were whole.
		took += encoding * time.Duration(share-1)
	}
	return took < quick
}

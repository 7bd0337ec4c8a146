package txn

// An event is stored with the time at which it was written, and its age counts from its transaction's commit.
// So the ledger remembers, for each topic, when transactions were open that went on to commit.

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// briefMs is a length within which all transactions count as one Period. Retention may be a minute late anyway.
	briefMs = 10_000
	// skewMs is how far the clock that dates an event may be behind the one that dates a page.
	skewMs = 10_000
	// maxPeriods bounds a topic's. It is more than there are classes of length.
	maxPeriods = 32
	// periodsTimeout bounds the wait of Ledger.Periods, since a table's commit waits too.
	periodsTimeout = time.Second
)

// A Period is a time during which transactions of about one length were open.
type Period struct {
	FromMs    int64 `json:"from_ms"`
	ToMs      int64 `json:"to_ms"`
	LongestMs int64 `json:"longest_ms"`
}

// class is the same for lengths within a factor of two.
func (p Period) class() int { return bits.Len64(uint64(p.LongestMs / briefMs)) }

func (p Period) join(q Period) Period {
	return Period{min(p.FromMs, q.FromMs), max(p.ToMs, q.ToMs), max(p.LongestMs, q.LongestMs)}
}

// Periods are those of one topic, oldest first. They are never changed once they are shared.
type Periods []Period

// Cutoff returns a time such that every event which was written before it was committed before committedMs.
func (all Periods) Cutoff(committedMs int64) (writtenMs int64) {
	writtenMs = committedMs
	for _, p := range all {
		if p.FromMs <= committedMs && committedMs <= p.ToMs {
			writtenMs = min(writtenMs, max(p.FromMs, committedMs-p.LongestMs))
		}
	}
	return writtenMs
}

// with adds a Period. Joining two only ever makes a Cutoff earlier, and by no more than their length.
func (all Periods) with(p Period) Periods {
	all = slices.Clone(all)
	for i, known := range slices.Backward(all) {
		if known.class() == p.class() && (p.class() == 0 || p.FromMs <= known.ToMs+p.LongestMs) {
			all[i] = known.join(p)
			return all
		}
	}
	all = append(all, p)
	if len(all) <= maxPeriods {
		return all
	}

	for i, oldest := range all {
		if next := slices.IndexFunc(all[i+1:], func(q Period) bool { return q.class() == oldest.class() }); next >= 0 {
			all[i] = oldest.join(all[i+1+next])
			return slices.Delete(all, i+1+next, i+2+next)
		}
	}
	return all
}

// notePeriod is for an open transaction that commits at a time. That and its beginning are zero if they are not known.
func (s *State) notePeriod(p *Producer, endedMs int64) {
	beganMs := p.BeganMs
	switch {
	case beganMs == 0 && endedMs == 0:
		return
	case beganMs == 0:
		beganMs = endedMs - int64(p.TimeoutMs)
	case endedMs == 0:
		endedMs = beganMs + int64(p.TimeoutMs)
	}
	length := max(endedMs-beganMs, 0)
	length += min(length, skewMs)
	for id := range p.Scope.Partitions {
		s.periods[id] = s.periods[id].with(Period{FromMs: endedMs - length, ToMs: endedMs, LongestMs: length})
	}
}

// Periods returns a topic's, with every transaction that had committed before the call.
func (l *Ledger) Periods(ctx context.Context, id topic.ID) (Periods, error) {
	ctx, cancel := context.WithTimeout(ctx, periodsTimeout)
	defer cancel()
	return Look(ctx, l, func(s *State) Periods { return s.periods[id] })
}

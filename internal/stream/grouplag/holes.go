package grouplag

// A consumer commits no offset for a hole or an aborted event, so a group that has read everything may stand before
// some for ever. Its lag in time is that of the first real event after them, and zero if there is none.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

const (
	// standingMs is how far behind a group must seem before holes are looked for.
	standingMs = 10_000
	// maxHoleSearches bounds those of one measurement, and holesTimeout its wait for them.
	maxHoleSearches = 256
	holesTimeout    = 4 * time.Second
)

// A standstill is what is known of an offset at which a group stands.
type standstill struct {
	// next is an offset before which no event follows. final says that there is one at next, for good.
	next  record.Offset
	final bool
	// searchedMs is when that was last looked at, or zero.
	searchedMs int64
	// met says that an earlier measurement has met it too, or that there was none. A group that moves is not searched for.
	met bool
}

// standstillAt returns that of an event, and keeps it in all for the next measurement.
func (m *meter) standstillAt(e event, all map[event]*standstill) *standstill {
	if all[e] == nil {
		all[e] = &standstill{next: e.offset, met: m.standstills == nil}
		if old := m.standstills[e]; old != nil {
			old.met = true
			all[e] = old
		}
	}
	return all[e]
}

// passHoles searches on from the standstills that seem old, and reports whether any has moved. What fails stays as it is.
func (m *meter) passHoles(ctx context.Context, topics *topic.Set, nowMs int64, dates map[event]*date) (moved bool) {
	var chosen []event
	for e, s := range m.standstills {
		d := dates[event{e.topic, e.partition, s.next}]
		if s.met && !s.final && d != nil && nowMs-cmp.Or(d.exactMs, d.guessMs) >= standingMs {
			chosen = append(chosen, e)
		}
	}
	if len(chosen) == 0 {
		return false
	}
	slices.SortFunc(chosen, func(a, b event) int {
		return cmp.Or(cmp.Compare(m.standstills[a].searchedMs, m.standstills[b].searchedMs), cmp.Compare(a.partition, b.partition), cmp.Compare(a.offset, b.offset))
	})
	chosen = chosen[:min(len(chosen), maxHoleSearches)]

	seeks := make([]read.Seek, len(chosen))
	for i, e := range chosen {
		seeks[i] = read.Seek{Topic: topics.ByID(e.topic), Partition: e.partition, Timestamp: read.NextEvent, From: m.standstills[e].next}
	}
	ctx, cancel := context.WithTimeout(ctx, holesTimeout)
	defer cancel()
	m.listOffsets(ctx, seeks)
	for i, seek := range seeks {
		s := m.standstills[chosen[i]]
		s.searchedMs = nowMs
		if seek.Err != nil {
			continue
		}
		// One that has moved may be at the end, so only the next search can find it final.
		s.final = seek.Offset == s.next && seek.Undecided == nil
		moved = moved || seek.Offset > s.next
		s.next = max(s.next, seek.Offset)
	}
	return moved
}

package sequence

import (
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
)

// maxHistory is enough for the offerLife of a band that 200 brokers write.
const maxHistory = 1 << 15

// A history tells whether an offer that is sent again has been committed.
// Invariant: it has every committed claim after floor.
type history struct {
	floor     lane.Position
	bySegment map[string]pastClaim
	order     []string
}

type pastClaim struct {
	term, position lane.Position
	copy           uint8
	noted          time.Time
}

// newHistory takes all of a band's entries in the catalog.
func newHistory(entries []*lane.BandEntry) history {
	h := history{floor: entries[0].Position - 1, bySegment: map[string]pastClaim{}}
	for _, e := range entries {
		if e.Kind == lane.KindClaim {
			h.add(e)
		}
	}
	return h
}

func (h *history) add(e *lane.BandEntry) pastClaim {
	for len(h.order) > 0 {
		oldest := h.bySegment[h.order[0]]
		if len(h.order) < maxHistory && time.Since(oldest.noted) < offerLife {
			break
		}
		h.floor = max(h.floor, oldest.position)
		delete(h.bySegment, h.order[0])
		h.order = h.order[1:]
	}
	past := pastClaim{term: e.Term, position: e.Position, copy: e.Copy, noted: time.Now()}
	h.bySegment[e.Segment] = past
	h.order = append(h.order, e.Segment)
	return past
}

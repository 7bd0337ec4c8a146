package chain

import (
	"maps"
	"slices"
)

// maxSummarized bounds the segments of one Summary. Any further ones have none.
const maxSummarized = 1024

// A Reach bounds some claims from above.
type Reach struct {
	Era uint64 `json:"era"`
	// Positions has the highest for each band.
	Positions map[uint32]uint64 `json:"positions"`
}

// Add widens r to take in a claim.
func (r *Reach) Add(era uint64, band uint32, position uint64) {
	if r.Positions == nil {
		r.Positions = map[uint32]uint64{}
	}
	r.Era = max(r.Era, era)
	r.Positions[band] = max(r.Positions[band], position)
}

// A summary rides in a link, and spares a roll-forward the trailers of segments that were stored since the link before.
// It is true of those segments whatever becomes of the catalog. A segment that is in none is read.
type summary struct {
	Numbers []uint64 `json:"numbers"`
	Reach   Reach    `json:"reach"`
}

// Summarize has the next link of a segment's chain say how far the claims in its trailer reach.
func (w *Writer) Summarize(name string, reach Reach) {
	token, own, _ := parseSegment(name)
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.current
	if s == nil || s.id.token != token {
		return
	}
	if s.stored == nil {
		s.stored = new(summary)
	}
	if len(s.stored.Numbers) == maxSummarized {
		return
	}
	s.stored.Numbers = append(s.stored.Numbers, own.Number)
	for band, position := range reach.Positions {
		s.stored.Reach.Add(reach.Era, band, position)
	}
}

// A numbered is a segment, under any of its names.
type numbered struct{ token, number uint64 }

// Within returns a test for the segments of which the links say that no claim goes beyond a limit.
// A band that the limit lacks has position zero.
func (f Found) Within(limit Reach) func(segment string) bool {
	within := map[numbered]bool{}
	for token, summaries := range f.summaries {
		for _, s := range summaries {
			isBeyond := func(band uint32) bool { return s.Reach.Positions[band] > limit.Positions[band] }
			if s.Reach.Era > limit.Era || slices.ContainsFunc(slices.Collect(maps.Keys(s.Reach.Positions)), isBeyond) {
				continue
			}
			for _, number := range s.Numbers {
				within[numbered{token, number}] = true
			}
		}
	}
	return func(segment string) bool {
		token, p, isInChain := parseSegment(segment)
		return isInChain && within[numbered{token, p.Number}]
	}
}

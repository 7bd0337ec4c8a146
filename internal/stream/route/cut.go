package route

// Where cells begin and end. A split, a merge, a shift and an evening out differ only in their cut points.

import (
	"cmp"
	"math"
	"slices"
)

const (
	// bandSlack is how far from its share a cell may be, to end with a band. A band in two
	// cells costs more entries, and a second sequencer for the segments of one of them.
	bandSlack = 0.08
	// idleShare of the traffic is added over all lanes, so that idle ones are spread by their number.
	idleShare = 0.05
)

// weights has a number for each lane of a draft.
type weights []float64

func (w weights) of(lanes stretch) (sum float64) {
	for _, weight := range w[lanes.first:lanes.end] {
		sum += weight
	}
	return sum
}

func (d *draft) byCount() weights { return slices.Repeat(weights{1}, len(d.lanes)) }

func (d *draft) everyLane() stretch { return stretch{0, len(d.lanes)} }

// loads returns each cell's weight.
func (d *draft) loads(w weights) []float64 {
	loads := make([]float64, len(d.Cells))
	for i := range loads {
		loads[i] = w.of(d.lanesOf(i))
	}
	return loads
}

func (d *draft) heaviest(w weights) int {
	loads := d.loads(w)
	return slices.Index(loads, slices.Max(loads))
}

// cut divides lanes into pieces of about one weight, and returns where each starts. There must be a lane for each.
func (d *draft) cut(lanes stretch, w weights, pieces int) (starts []int) {
	idle := max(idleShare*w.of(lanes), math.SmallestNonzeroFloat32) / float64(lanes.length())
	for ; pieces > 1; pieces-- {
		starts = append(starts, lanes.first)
		share := (w.of(lanes) + idle*float64(lanes.length())) / float64(pieces)
		best, leastMiss := lanes.first+1, math.Inf(1)
		sum := 0.0
		for end := lanes.first + 1; end <= lanes.end-pieces+1; end++ {
			sum += w[end-1] + idle
			miss := math.Abs(sum-share) / share
			if endsBand := d.lanes[end-1].Band() != d.lanes[end].Band(); endsBand && miss <= bandSlack {
				miss -= 2 * bandSlack // so it beats any other
			}
			if miss < leastMiss {
				best = end
				leastMiss = miss
			}
		}
		lanes.first = best
	}
	return append(starts, lanes.first)
}

// heaviestPiece returns the weight of the heaviest piece that cut makes.
func (d *draft) heaviestPiece(lanes stretch, w weights, pieces int) (most float64) {
	for _, piece := range piecesOf(d.cut(lanes, w, pieces), lanes.end) {
		most = max(most, w.of(piece))
	}
	return most
}

func piecesOf(starts []int, end int) []stretch {
	pieces := make([]stretch, len(starts))
	for i := len(starts) - 1; i >= 0; i-- {
		pieces[i] = stretch{starts[i], end}
		end = starts[i]
	}
	return pieces
}

func (d *draft) split(cell int, w weights, pieces int) { d.recut(cell, cell+1, w, pieces) }

// recut makes some number of even cells from those from first up to end. Each old cell's
// seats stay with as much of its weight as they can, and spares take any further cells.
func (d *draft) recut(first, end int, w weights, count int) {
	d.recutAt(first, end, w, d.cut(stretch{d.lanesOf(first).first, d.lanesOf(end - 1).end}, w, count))
}

// recutAt is recut with the places at which the new cells start.
func (d *draft) recutAt(first, end int, w weights, starts []int) {
	pieces := piecesOf(starts, d.lanesOf(end-1).end)

	// Pairs that share nothing come last, and still keep seats that are warm.
	type pair struct {
		old, piece int
		shared     float64
	}
	var pairs []pair
	for old := first; old < end; old++ {
		had := d.lanesOf(old)
		for i, piece := range pieces {
			p := pair{old: old, piece: i, shared: -1}
			if both := (stretch{max(had.first, piece.first), min(had.end, piece.end)}); both.length() > 0 {
				p.shared = w.of(both)
			}
			pairs = append(pairs, p)
		}
	}
	slices.SortStableFunc(pairs, func(a, b pair) int { return cmp.Compare(b.shared, a.shared) })

	cells := make([]cell, len(pieces))
	placed := map[int]bool{}
	for _, p := range pairs {
		if !placed[p.old] && cells[p.piece].Seats == nil {
			cells[p.piece] = d.Cells[p.old]
			placed[p.old] = true
		}
	}
	for i, piece := range pieces {
		cells[i].First = d.lanes[piece.first]
		if cells[i].Seats == nil {
			cells[i].Seats = map[string]int32{}
		}
	}
	cells[0].First = min(cells[0].First, d.Cells[first].First)
	d.Cells = slices.Replace(d.Cells, first, end, cells...)
	d.fillSeats()
}

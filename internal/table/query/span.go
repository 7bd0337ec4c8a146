package query

import (
	"cmp"
	"slices"
)

// A span is the bytes of a file, or the rows of a row group, from start up to end.
type span struct{ start, end int64 }

func (s span) length() int64 { return max(0, s.end-s.start) }
func (s span) empty() bool   { return s.end <= s.start }

func (s span) intersect(other span) span {
	return span{max(s.start, other.start), min(s.end, other.end)}
}

// hull returns the least span that has both.
func (s span) hull(other span) span {
	switch {
	case s.empty():
		return other
	case other.empty():
		return s
	}
	return span{min(s.start, other.start), max(s.end, other.end)}
}

func totalLength(spans []span) (n int64) {
	for _, s := range spans {
		n += s.length()
	}
	return n
}

// union returns the same bytes in ascending spans that neither touch nor are empty.
func union(spans []span) (joined []span) {
	byStart := func(a, b span) int { return cmp.Compare(a.start, b.start) }
	for _, s := range slices.SortedFunc(slices.Values(spans), byStart) {
		last := len(joined) - 1
		switch {
		case s.empty():
		case last >= 0 && s.start <= joined[last].end:
			joined[last] = joined[last].hull(s)
		default:
			joined = append(joined, s)
		}
	}
	return joined
}

// subtract returns the parts of wanted that are not in held. Both are results of union.
func subtract(wanted, held []span) (missing []span) {
	for _, s := range wanted {
		for len(held) > 0 && held[0].end <= s.start {
			held = held[1:]
		}
		for _, h := range held {
			if h.start >= s.end {
				break
			}
			if h.start > s.start {
				missing = append(missing, span{s.start, h.start})
			}
			s.start = h.end
		}
		if !s.empty() {
			missing = append(missing, s)
		}
	}
	return missing
}

// gather sorts the result of a union into requests. To save requests it reads across
// gaps, the smallest first, but across no more than slack bytes in all.
func gather(spans []span, slack int64) (requests [][]span) {
	var pieces []span
	for _, s := range spans {
		for ; !s.empty(); s.start += maxGetBytes {
			pieces = append(pieces, span{s.start, min(s.start+maxGetBytes, s.end)})
		}
	}

	gapBefore := func(i int) int64 { return pieces[i].start - pieces[i-1].end }
	var order []int
	for i := 1; i < len(pieces); i++ {
		order = append(order, i)
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(gapBefore(a), gapBefore(b)) })
	bridged := make([]bool, len(pieces))
	for _, i := range order {
		if gapBefore(i) > min(slack, maxGapBytes) {
			break
		}
		bridged[i] = true
		slack -= gapBefore(i)
	}

	first := 0
	for i := 1; i <= len(pieces); i++ {
		if i == len(pieces) || !bridged[i] || pieces[i].end-pieces[first].start > maxGetBytes {
			requests = append(requests, pieces[first:i])
			first = i
		}
	}
	return requests
}

// diskBytes returns the size of the blocks that the result of a union touches.
func diskBytes(spans []span) (n int64) {
	var next int64 // the first block not yet counted
	for _, s := range spans {
		first := max(next, s.start/blockBytes)
		next = max(next, (s.end+blockBytes-1)/blockBytes)
		n += (next - first) * blockBytes
	}
	return n
}

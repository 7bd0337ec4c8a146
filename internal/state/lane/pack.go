package lane

// A lean entry is little but three numbers for each slot, and those of one lane tend to lie close together.
// So each list is stored as its least number, and the others' distances from that in as many bits as the furthest needs.

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
)

// maxPackedBits leaves room in a word for the seven bits that may wait there.
const maxPackedBits = 56

// appendPacked reports false if the numbers lie too far apart.
func appendPacked(b []byte, numbers []int64) (_ []byte, fits bool) {
	least := slices.Min(numbers)
	width := bits.Len64(uint64(slices.Max(numbers) - least))
	if width > maxPackedBits {
		return b, false
	}
	b = append(binary.AppendVarint(b, least), byte(width))
	var word uint64
	waiting := 0
	for _, n := range numbers {
		word |= uint64(n-least) << waiting
		for waiting += width; waiting >= 8; waiting -= 8 {
			b = append(b, byte(word))
			word >>= 8
		}
	}
	if waiting > 0 {
		b = append(b, byte(word))
	}
	return b, true
}

func readPacked(r *envelope.Reader, numbers []int64) {
	least := r.Varint()
	width := int(r.AtMost(maxPackedBits))
	data := r.Take((len(numbers)*width + 7) / 8)
	var word uint64
	waiting := 0
	for i := range numbers {
		for ; waiting < width && len(data) > 0; waiting += 8 {
			word |= uint64(data[0]) << waiting
			data = data[1:]
		}
		numbers[i] = least + int64(word&(1<<width-1))
		word >>= width
		waiting = max(0, waiting-width)
	}
}

// packedPart returns the part of an entry that has a block, for reading only. It is nil if that cannot be packed.
func (e *Entry) packedPart() []byte {
	firsts, counts, timestamps := make([]int64, 0, Slots), make([]int64, 0, Slots), make([]int64, 0, Slots)
	for _, run := range &e.Runs {
		firsts = append(firsts, int64(run.First))
		counts = append(counts, int64(run.End-run.First))
		if run.End > run.First {
			timestamps = append(timestamps, run.MaxTimestamp-e.TimeMs)
		}
	}
	const usualBytes = 128
	part := append(make([]byte, 0, usualBytes), partPacked)
	if len(e.Spans) > 0 {
		part[0] = partPackedSpans
	}
	for _, numbers := range [][]int64{firsts, counts, timestamps} {
		var fits bool
		if part, fits = appendPacked(part, numbers); !fits {
			return nil
		}
	}
	return e.appendPlace(part)
}

// readPackedPart reverses packedPart, after the kind.
func (e *Entry) readPackedPart(r *envelope.Reader, hasSpans bool) {
	var firsts, counts, timestamps [Slots]int64
	readPacked(r, firsts[:])
	readPacked(r, counts[:])
	for slot := range e.Runs {
		first, count := firsts[slot], counts[slot]
		if first < 0 || first > maxFirstOffset || count < 0 || count > math.MaxInt32 {
			r.Fail()
			return
		}
		e.Runs[slot] = Run{First: record.Offset(first), End: record.Offset(first + count)}
	}
	filled := e.Filled()
	if filled == 0 {
		r.Fail()
	}
	rest := timestamps[:bits.OnesCount32(uint32(filled))]
	readPacked(r, rest)
	for slot := range Slot(Slots) {
		if filled.Has(slot) {
			e.Runs[slot].MaxTimestamp = e.TimeMs + rest[0]
			rest = rest[1:]
		}
	}
	e.readPlace(r, hasSpans)
}

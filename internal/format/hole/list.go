package hole

import (
	"encoding/binary"
	"math"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// maxOfOneCause keeps a forged Counts from overflowing its Total.
const maxOfOneCause = math.MaxInt64 / 8

// A List is the stored form of the holes of a sequence of runs. It is a section
// of the value that holds the runs, and spends nothing on those without holes.
// The zero List is empty.
type List struct {
	stored []byte
	passed uint64 // runs without holes, since the last that had any
}

// Add appends the holes of the next run.
func (l *List) Add(c Counts) {
	if c.IsZero() {
		l.passed++
		return
	}
	var causes uint64
	for cause := range c.All() {
		causes |= 1 << cause
	}
	l.stored = binary.AppendUvarint(l.stored, l.passed)
	l.stored = binary.AppendUvarint(l.stored, causes)
	for _, n := range c.All() {
		l.stored = binary.AppendUvarint(l.stored, uint64(n))
	}
	l.passed = 0
}

// Bytes returns the stored form, which is nil if no run has holes.
func (l *List) Bytes() []byte { return l.stored }

// ReadList reads all of r as a List, and returns the holes of each of so many runs.
func ReadList(r *envelope.Reader, runs int) []Counts {
	holes := make([]Counts, runs)
	for next := 0; r.Len() > 0; {
		run := next + int(r.AtMost(int64(runs-next-1)))
		counts := readCounts(r)
		if counts.IsZero() {
			r.Fail()
			break
		}
		holes[run] = counts
		next = run + 1
	}
	return holes
}

func readCounts(r *envelope.Reader) Counts {
	const knownCauses = 1<<(Last+1) - 1<<LostObject
	causes := r.Uvarint()
	if causes&^knownCauses != 0 {
		r.Fail()
	}
	var t Tally
	for cause := LostObject; cause <= Last; cause++ {
		if causes&(1<<cause) != 0 {
			t[cause] = r.AtMost(maxOfOneCause)
		}
	}
	return t.Counts()
}

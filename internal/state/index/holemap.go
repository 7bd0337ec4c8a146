package index

// Only a file itself says which of its offsets are holes. If it is lost, older files and segments still have
// the rows that compaction dropped, and the tombstones that deleted them may be long gone. So each file with
// compacted or erased holes has a hole map beside it, by which a repair or a restore tells live rows from deleted ones.

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

var holeMapFormat = envelope.Format{Tag: "HM", Version: 1}

// A Span is the offsets from First up to, but without, End.
type Span struct{ First, End record.Offset }

// A HoleMap says where the holes of a file are.
type HoleMap struct {
	// Unaccepted says that a repair wrote it with new losses. If that was never committed, they are no holes.
	Unaccepted bool

	spans map[int32][]Span // in order, and apart
}

// HoleMapName returns the name of a table file's HoleMap. A file that is all holes has one too.
func HoleMapName(file string) string {
	return strings.TrimSuffix(strings.Replace(file, "/data/", "/holes/", 1), ".parquet") + ".holes"
}

// FileOfHoleMap reverses HoleMapName. It returns any other object as it is.
func FileOfHoleMap(object string) (file string, isMap bool) {
	stem, isMap := strings.CutSuffix(object, ".holes")
	if !isMap {
		return object, false
	}
	return strings.Replace(stem, "/holes/", "/data/", 1) + ".parquet", true
}

// MapHoles returns the HoleMap of a file, which has no data if it is all holes.
func MapHoles(data []byte, info tablefile.Info) (HoleMap, error) {
	m := HoleMap{spans: map[int32][]Span{}}
	next := map[int32]record.Offset{} // in the partitions that have holes
	for _, run := range info.Runs {
		if !run.Holes.IsZero() {
			next[run.Partition] = run.First
		}
	}
	noteRows := func(partition int32, rows Span) {
		if at, hasHoles := next[partition]; hasHoles {
			if at < rows.First {
				m.spans[partition] = append(m.spans[partition], Span{at, rows.First})
			}
			next[partition] = rows.End
		}
	}
	if info.Rows > 0 {
		if err := visitRows(data, noteRows); err != nil {
			return HoleMap{}, err
		}
	}
	for _, run := range info.Runs {
		noteRows(run.Partition, Span{run.End, run.End})
	}
	return m, nil
}

// visitRows tells of each partition's in order. It decodes only the runs that have both rows and holes.
func visitRows(data []byte, visit func(partition int32, rows Span)) error {
	footer, err := tablefile.Open(data)
	if err != nil {
		return err
	}
	isMixed := func(run tablefile.Run) bool { return run.Rows() > 0 && !run.Holes.IsZero() }
	for i := range footer.Groups {
		group := &footer.Groups[i]
		for _, run := range group.Runs {
			if run.Holes.IsZero() {
				visit(run.Partition, Span{run.First, run.End})
			}
		}
		if !slices.ContainsFunc(group.Runs, isMixed) {
			continue
		}
		err := footer.Decode(i, group.Of(data), isMixed, func(e *tablefile.Event) error {
			visit(e.Partition, Span{e.Offset, e.Offset + 1})
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// IsZero reports whether m tells of no hole.
func (m HoleMap) IsZero() bool { return len(m.spans) == 0 }

// Within returns the holes among a run's offsets, and how many those are.
func (m HoleMap) Within(run Run) (spans []Span, count int64) {
	all := m.spans[run.Partition]
	for _, s := range all[sort.Search(len(all), func(i int) bool { return all[i].End > run.First }):] {
		s = Span{max(s.First, run.First), min(s.End, run.End)}
		if s.First >= s.End {
			break
		}
		spans = append(spans, s)
		count += int64(s.End - s.First)
	}
	return spans, count
}

// Add takes in another map's holes, up to an end in each partition.
func (m *HoleMap) Add(other HoleMap, end func(partition int32) record.Offset) {
	if m.spans == nil {
		m.spans = map[int32][]Span{}
	}
	for partition := range other.spans {
		all, _ := other.Within(Run{Partition: partition, End: end(partition)})
		all = append(all, m.spans[partition]...)
		slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
		joined := all[:0]
		for _, s := range all {
			if last := len(joined) - 1; last >= 0 && s.First <= joined[last].End {
				joined[last].End = max(joined[last].End, s.End)
			} else {
				joined = append(joined, s)
			}
		}
		m.spans[partition] = joined
	}
}

// Encode returns the stored form.
func (m HoleMap) Encode() []byte {
	var flags byte
	if m.Unaccepted {
		flags = 1
	}
	b := append(holeMapFormat.Begin(nil), flags)
	for _, partition := range slices.Sorted(maps.Keys(m.spans)) {
		b = binary.AppendUvarint(b, uint64(partition))
		b = binary.AppendUvarint(b, uint64(len(m.spans[partition])))
		var at record.Offset
		for _, s := range m.spans[partition] {
			b = binary.AppendUvarint(b, uint64(s.First-at))
			b = binary.AppendUvarint(b, uint64(s.End-s.First))
			at = s.End
		}
	}
	return holeMapFormat.End(b, 0)
}

// DecodeHoleMap reverses Encode.
func DecodeHoleMap(data []byte) (HoleMap, error) {
	payload, err := holeMapFormat.Open(data)
	if err != nil {
		return HoleMap{}, err
	}
	r := envelope.NewReader(payload)
	m := HoleMap{Unaccepted: r.AtMost(1) == 1, spans: map[int32][]Span{}}
	for r.Len() > 0 {
		partition := int32(r.AtMost(math.MaxInt32))
		var spans []Span
		var s Span
		for range r.Count() {
			s.First = s.End + record.Offset(r.AtMost(math.MaxInt64-int64(s.End)))
			s.End = s.First + record.Offset(r.AtMost(math.MaxInt64-int64(s.First)))
			spans = append(spans, s)
		}
		m.spans[partition] = spans
	}
	return m, r.Close()
}

package fold

import (
	"bytes"
	"cmp"
	"flag"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var layoutFolds = flag.Int("folds", 44, "how many folded files BenchmarkLayout merges")

// BenchmarkLayout folds, merges and replays the same events with a row group for each
// page group (level 1) and with large row groups (level 2).
func BenchmarkLayout(b *testing.B) {
	for _, s := range samples(b, *layoutFolds) {
		for _, at := range []level.Level{level.Oldest, level.Newest} {
			s.level = at
			name := s.name + "/level" + string(rune('0'+at))
			w := newWriter(b, s.layout)
			folded, _, _ := s.fold(b, w)
			var merged bytes.Buffer
			s.merge(b, folded, &merged)

			b.Run(name+"/fold", func(b *testing.B) {
				s.measure(b, func() { s.fold(b, w) })
				s.reportFiles(b, folded)
			})
			b.Run(name+"/merge", func(b *testing.B) {
				s.measure(b, func() {
					merged.Reset()
					s.merge(b, folded, &merged)
				})
				s.reportFiles(b, [][]byte{merged.Bytes()})
			})
			b.Run(name+"/replay", func(b *testing.B) {
				s.measure(b, func() { replay(b, [][]byte{merged.Bytes()}, true) })
			})
		}
	}
}

// reportFiles reports what files take, and what it costs to read each partition by itself.
func (s *sample) reportFiles(b *testing.B, files [][]byte) {
	const sparePercent = 25 // as a broker has it
	var size, fetched, gets, reads int64
	for _, data := range files {
		size += int64(len(data))
		f, err := tablefile.Open(data)
		check(b, err)
		for _, g := range f.Groups {
			parts := objstore.Parts(nil, make([]byte, g.Length), g.Ranges())
			slices.SortFunc(parts, func(a, b objstore.Part) int { return cmp.Compare(a.Offset, b.Offset) })
			for _, r := range objstore.Cover(parts, g.Length*sparePercent/100) {
				fetched += r.Length * int64(len(g.Runs))
				gets++
			}
			reads++
		}
	}
	b.ReportMetric(float64(size)/float64(s.events), "B/event")
	b.ReportMetric(float64(fetched)/float64(s.events), "lone-B/event")
	b.ReportMetric(float64(gets)/float64(reads), "GETs/group")
}

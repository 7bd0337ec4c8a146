package fold

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// BenchmarkReplay turns files into Kafka batches, as a broker does: with and
// without the check of the batches that it has built.
func BenchmarkReplay(b *testing.B) {
	each(b, 4, func(b *testing.B, s sample) {
		files, _, _ := s.fold(b, newWriter(b, s.layout))
		b.Run("checked", func(b *testing.B) { s.measure(b, func() { replay(b, files, true) }) })
		b.Run("unchecked", func(b *testing.B) { s.measure(b, func() { replay(b, files, false) }) })
	})
}

func replay(tb testing.TB, files [][]byte, checked bool) {
	var batches []byte
	for _, data := range files {
		f, err := tablefile.Open(data)
		check(tb, err)
		for i, g := range f.Groups {
			runs := g.Runs
			builder := record.NewBuilder(batches[:0], 0)
			check(tb, f.Decode(i, g.Of(data), nil, func(e *tablefile.Event) error {
				builder.Add(&e.Record)
				run := runs[0]
				if e.Offset+1 < run.End {
					return nil
				}
				batches = builder.Finish()
				runs = runs[1:]
				if checked {
					check(tb, f.CheckBatches(run, batches))
				}
				builder = record.NewBuilder(batches[:0], 0)
				return nil
			}))
		}
	}
}

// BenchmarkScrub checks whole files: by their seal, and by rendering every row.
func BenchmarkScrub(b *testing.B) {
	each(b, 4, func(b *testing.B, s sample) {
		files, _, _ := s.fold(b, newWriter(b, s.layout))
		run := func(name string, verify func([]byte) error) {
			b.Run(name, func(b *testing.B) {
				s.measure(b, func() {
					for _, data := range files {
						check(b, verify(data))
					}
				})
			})
		}
		run("seal", func(data []byte) error { _, _, err := tablefile.CheckSeal(data); return err })
		run("render", func(data []byte) error { _, err := tablefile.Survey(data); return err })
	})
}

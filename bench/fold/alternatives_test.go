package fold

import (
	"bytes"
	"cmp"
	"hash/crc32"
	"io"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// BenchmarkRowAPI writes values that are already shredded and built, with the
// same encodings, through parquet-go's writer.
func BenchmarkRowAPI(b *testing.B) {
	each(b, 1, func(b *testing.B, s sample) {
		files, _, _ := s.fold(b, newWriter(b, s.layout))
		f, err := parquet.OpenFile(bytes.NewReader(files[0]), int64(len(files[0])))
		check(b, err)
		var groups [][]parquet.Row
		for _, g := range f.RowGroups() {
			var rows []parquet.Row
			for r, buf := g.Rows(), make([]parquet.Row, 64); len(rows) < int(g.NumRows()); {
				n, _ := r.ReadRows(buf)
				for _, row := range buf[:n] {
					rows = append(rows, row.Clone())
				}
			}
			groups = append(groups, rows)
		}
		var out bytes.Buffer
		w := parquet.NewWriter(&out, f.Schema(), parquet.Compression(&zstd.Codec{Level: zstd.SpeedFastest}))
		s.measure(b, func() {
			out.Reset()
			w.Reset(&out)
			for _, rows := range groups {
				_, err := w.WriteRows(rows)
				check(b, cmp.Or(err, w.Flush()))
			}
			check(b, w.Close())
		})
		b.ReportMetric(float64(out.Len())/float64(s.events), "B/event")
	})
}

// BenchmarkMergeByCopying checks and copies whole row groups, lane by lane.
func BenchmarkMergeByCopying(b *testing.B) {
	each(b, 24, func(b *testing.B, s sample) {
		files, _, _ := s.fold(b, newWriter(b, s.layout))
		var out []byte
		s.measure(b, func() {
			type group struct {
				format.RowGroup
				data      []byte
				partition int32
			}
			var groups []group
			var meta format.FileMetaData
			for _, data := range files {
				ours, err := tablefile.Open(data)
				check(b, err)
				f, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)))
				check(b, err)
				meta = *f.Metadata()
				for i, g := range ours.Groups {
					groups = append(groups, group{meta.RowGroups[i], g.Of(data), g.Runs[0].Partition})
				}
			}
			slices.SortStableFunc(groups, func(a, b group) int { return cmp.Compare(a.partition, b.partition) })
			out, meta.RowGroups, meta.NumRows = append(out[:0], "PAR1"...), nil, int64(s.events)
			for _, g := range groups {
				crc32.Checksum(g.data, crc32.MakeTable(crc32.Castagnoli))
				shift := int64(len(out)) - g.FileOffset
				for i := range g.Columns {
					c := &g.Columns[i].MetaData
					if c.DataPageOffset += shift; c.DictionaryPageOffset > 0 {
						c.DictionaryPageOffset += shift
					}
				}
				g.FileOffset += shift
				out, meta.RowGroups = append(out, g.data...), append(meta.RowGroups, g.RowGroup)
			}
			footer, err := thrift.Marshal(new(thrift.CompactProtocol), &meta)
			check(b, err)
			out = append(out, footer...)
		})
		b.ReportMetric(float64(len(out))/float64(s.events), "B/event")
	})
}

// BenchmarkMergeByFolding renders every event and folds it again.
func BenchmarkMergeByFolding(b *testing.B) {
	each(b, 24, func(b *testing.B, s sample) {
		files, _, _ := s.fold(b, newWriter(b, s.layout))
		w := newWriter(b, s.layout)
		held, arena := make([][]tablefile.Event, partitions), make([]byte, 0, 1024*s.events)
		var info tablefile.Info
		s.measure(b, func() {
			arena = arena[:0]
			scan(b, files, func(e *tablefile.Event) error {
				c := *e
				for _, b := range []*[]byte{&c.Key, &c.Value, &c.Headers.Wire} {
					arena = append(arena, *b...)
					*b = arena[len(arena)-len(*b):]
				}
				held[e.Partition] = append(held[e.Partition], c)
				return nil
			})
			for p, events := range held {
				for i := range events {
					check(b, w.Add(events[i].Partition, events[i].Offset, events[i].CommitMillis, &events[i].Record))
				}
				held[p] = events[:0]
			}
			_, info = w.Finish()
		})
		b.ReportMetric(float64(info.Size)/float64(s.events), "B/event")
	})
}

func TestReplayCost(t *testing.T) {
	s := samples(t, 24)[2]
	files, _, _ := s.fold(t, newWriter(t, s.layout))
	var out bytes.Buffer
	info := merge(t, s.layout, files, io.Writer(&out))
	t.Logf("file %d, index %d, parquet footer %d, groups %d", info.Size, info.Footer.Length, info.Size-info.Footer.Offset-info.Footer.Length, len(info.Splits))
	for _, files := range [][][]byte{files, {out.Bytes()}} {
		var gets, size, rows int
		for _, data := range files {
			f, err := tablefile.Open(data)
			check(t, err)
			for _, g := range f.Groups {
				for _, r := range g.Runs {
					gets, size, rows = gets+1, size+int(g.Length), rows+r.Rows()
				}
			}
		}
		t.Logf("one partition alone: %d events a GET, %d bytes an event", rows/gets, size/rows)
	}
}

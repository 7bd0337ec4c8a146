package tablefile

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/parquet-go/parquet-go"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
)

// repeatingEvents has a partition for each of distinct, which says how many values
// it draws from. Negative ones are its own, and the others are every partition's. So
// its pages are plain, or use shared values, their own, or both.
func repeatingEvents(seed uint64, rows int, distinct []int) (events []Event) {
	random := rand.New(rand.NewPCG(seed, 0))
	for partition, count := range distinct {
		for offset := range rows {
			n := random.IntN(max(count, -count))
			if count < 0 {
				n += (partition + 1) << 32
			}
			e := Event{Partition: int32(partition), Offset: record.Offset(offset), CommitMillis: 1.8e12}
			e.Timestamp = 1.8e12 + int64(n%7)
			e.Key = fmt.Appendf(nil, "%0*x", n%400, uint64(n)*0x9e3779b97f4a7c15)
			e.Value = fmt.Appendf(nil, `{"n":%d,"f":%d.5,"s":"id-%x","l":[{"k":["%x"]},null]}`, n, n%1000, n, n)
			if n%5 == 4 {
				e.Value = fmt.Appendf(nil, `{"n":%d}`, n)
			}
			events = append(events, e)
		}
	}
	return events
}

func drawRepeatingEvents(t *rapid.T) (events []Event, groupRows int) {
	rows := rapid.IntRange(1, 500).Draw(t, "rows")
	distinct := rapid.SliceOfN(rapid.SampledFrom([]int{1, 3, 40, 300, -1, -40, -200, 1 << 30}), 1, 7).Draw(t, "distinct")
	return repeatingEvents(rapid.Uint64().Draw(t, "seed"), rows, distinct), rapid.IntRange(rows/2+1, 2*rows).Draw(t, "group rows")
}

// parquetRows returns what another Parquet reader makes of a file, from a row on.
func parquetRows(t failer, data []byte, from int64) (rows []string) {
	t.Helper()
	reader := parquet.NewReader(must(parquet.OpenFile(bytes.NewReader(data), int64(len(data)))))
	defer reader.Close()
	check(t, reader.SeekToRow(from))
	for row := make([]parquet.Row, 1); ; {
		n, err := reader.ReadRows(row)
		if n > 0 {
			rows = append(rows, fmt.Sprintf("%+v", row[0]))
		}
		if errors.Is(err, io.EOF) {
			return rows
		}
		check(t, err)
	}
}

func withoutSizes(stats []column.Stats) []column.Stats {
	stats = slices.Clone(stats)
	for i := range stats {
		stats[i].Bytes = 0
	}
	return stats
}

func TestBothLayoutsGiveTarnAndEnginesTheSameRows(t *testing.T) {
	layout := layoutOf(t, versions...)
	rapid.Check(t, func(t *rapid.T) {
		events, groupRows := drawRepeatingEvents(t)
		old, oldInfo := writeAt(t, level.Oldest, layout, events, groupRows)
		paged, info := writeAt(t, level.Newest, layout, events, groupRows)
		wantEvents(t, paged, nil, events)
		if !reflect.DeepEqual(withoutSizes(info.Stats), withoutSizes(oldInfo.Stats)) || !slices.Equal(info.Runs, oldInfo.Runs) {
			t.Fatalf("got %+v, want %+v", info, oldInfo)
		}
		if want := (len(oldInfo.Splits) + testPageGroups - 1) / testPageGroups; len(info.Splits) != want {
			t.Fatalf("%d row groups, want %d", len(info.Splits), want)
		}

		// Seeking goes by the offset index.
		from := rapid.Int64Range(0, info.Rows-1).Draw(t, "from")
		if got, want := parquetRows(t, paged, from), parquetRows(t, old, 0)[from:]; !slices.Equal(got, want) {
			t.Fatalf("an engine reads %d rows, of %d, and not the same", len(got), len(want))
		}

		_, err := Survey(paged)
		check(t, err)
		described := must(Describe(paged, info.Size))
		sizes := int64(len(magic))
		for i, s := range info.Stats {
			sizes += s.Bytes
			if described.Stats[i].Bytes != s.Bytes {
				t.Fatalf("the footers give column %d %d bytes, and the writer %d", s.ID, described.Stats[i].Bytes, s.Bytes)
			}
		}
		if sizes != info.Footer.Offset || !slices.Equal(described.Splits, info.Splits) {
			t.Fatalf("the columns end at %d, in %+v; the footers say %+v", sizes, info, described)
		}
		if got := scavenged(t, paged[:info.Footer.Offset], layout, leavesOf(info)); !reflect.DeepEqual(got, events) {
			t.Fatalf("%d of %d events were scavenged, or others", len(got), len(events))
		}
	})
}

func TestMergesTakeAndMakeEitherLayout(t *testing.T) {
	layout := layoutOf(t, versions...)
	levels := rapid.SampledFrom(bothLevels[:])
	rapid.Check(t, func(t *rapid.T) {
		events, groupRows := drawRepeatingEvents(t)
		cut := record.Offset(rapid.IntRange(0, 500).Draw(t, "cut"))
		var files [][]byte
		for _, early := range []bool{true, false} {
			some := slices.DeleteFunc(slices.Clone(events), func(e Event) bool { return e.Offset < cut != early })
			data, _ := writeAt(t, levels.Draw(t, "input"), layout, some, groupRows/2+1)
			files = append(files, data)
		}
		options := optionsAt(levels.Draw(t, "output"))
		data, _, err := mergeWith(t, options, layout, files, rapid.SampledFrom([]int64{1, 100_000, maxWindowMemory}).Draw(t, "window"))
		check(t, err)
		wantEvents(t, data, nil, events)
		old, _ := writeAt(t, level.Oldest, layout, events, len(events))
		if !slices.Equal(parquetRows(t, data, 0), parquetRows(t, old, 0)) {
			t.Fatal("an engine reads other rows")
		}
	})
}

// Arrow gives wrong values for a dictionary that has a string twice, if it is asked for a categorical column.
func TestNoDictionaryHasAStringTwice(t *testing.T) {
	events := repeatingEvents(1, 3000, []int{1000, -1000, 1000, 1200})
	data, _ := writeAt(t, level.Newest, layoutOf(t, versions...), events, 3000)
	wantEvents(t, data, nil, events)
	file := must(parquet.OpenFile(bytes.NewReader(data), int64(len(data))))
	pages := file.RowGroups()[0].ColumnChunks()[keyLeaf].Pages()
	defer pages.Close()
	dictionary := must(pages.ReadPage()).Dictionary()
	distinct := map[string]bool{}
	for i := range int32(dictionary.Len()) {
		distinct[string(dictionary.Index(i).ByteArray())] = true
	}
	if len(distinct) != dictionary.Len() || len(distinct) < 1500 {
		t.Errorf("%d entries, of which %d differ", dictionary.Len(), len(distinct))
	}
}

func TestLevelOneGetsNothingNew(t *testing.T) {
	w := must(NewWriter(layoutOf(t, versions...)))
	w.SetOptions(Options{FirstForm: true, Blooms: []string{"s"}})
	for i, e := range repeatingEvents(1, 50, []int{3, 3, 3}) {
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		if i%50 == 49 {
			w.endGroup()
		}
	}
	data, info := finish(t, w)
	footer := info.Footer.Of(data)
	_, version, err := footerFormat.OpenVersion(footer[:len(footer)-lengthBytes])
	if err != nil || version != 1 || len(info.Splits) != 3 {
		t.Errorf("version %d with %d row groups: %v", version, len(info.Splits), err)
	}
}

// pagedFile has two row groups, with shared and unshared stretches, plain pages and a bloom filter.
func pagedFile(t failer) ([]byte, Info, []Event) {
	events := repeatingEvents(1, 24, []int{3, 5, -2, 1 << 30, 3})
	for i := range events {
		events[i].Key = events[i].Key[:min(len(events[i].Key), 4)]
	}
	w := must(NewWriter(layoutOf(t, versions...)))
	w.SetOptions(Options{Blooms: []string{"s"}})
	w.file.maxPageGroups = 4
	for _, e := range events {
		if e.Offset == 0 {
			w.endGroup()
		}
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
	}
	data, info := finish(t, w)
	return data, info, events
}

func TestTheGoldenFileWithPageGroupsStillGivesItsEvents(t *testing.T) {
	fresh, _, events := pagedFile(t)
	stored := golden(t, "pages-v2.parquet", fresh)
	wantEvents(t, stored, nil, events)
	if info, err := Survey(stored); err != nil || len(info.Splits) != 2 || must(Open(stored)).Groups[0].in.sharedBytes == 0 {
		t.Errorf("got %v and %+v", err, info)
	}
}

func TestEveryFlipInAFileWithPageGroupsIsFound(t *testing.T) {
	data, _, events := pagedFile(t)
	stride := 1
	if testing.Short() {
		stride = 13
	}
	for at := 0; at < len(data); at += stride {
		data[at] ^= 1 << (at % 8)
		if _, err := Survey(data); err == nil {
			t.Errorf("Survey misses byte %d of %d", at, len(data))
		}
		if got, err := read(data, nil); err == nil && !reflect.DeepEqual(got, events) {
			t.Errorf("byte %d changes an event", at)
		}
		data[at] ^= 1 << (at % 8)
	}
}

// Otherwise one bad byte could cost a million rows.
func TestDamageToARowGroupCostsOnePageGroupAtMost(t *testing.T) {
	data, _, _ := pagedFile(t)
	f := must(Open(data))
	for at := f.Groups[0].in.Offset; at < f.Groups[0].in.end(); at += 7 {
		data[at] ^= 1
		lost := 0
		for i := range f.Groups {
			if f.Decode(i, f.Groups[i].Of(data), nil, nil) != nil {
				lost++
			}
		}
		if lost > 1 {
			t.Errorf("byte %d costs %d page groups", at, lost)
		}
		data[at] ^= 1
	}
}

func TestSpareRangesDoWithoutTheAppendix(t *testing.T) {
	data, _, _ := pagedFile(t)
	f := must(Open(data))
	clear(data[f.dataEnd():])
	for i := range f.Groups {
		var stored []byte
		for _, r := range f.Groups[i].SpareRanges() {
			stored = append(stored, r.Of(data)...)
		}
		check(t, f.Decode(i, stored, nil, nil))
	}
}

func TestABitThatFlipsBeforeARowGroupEndsFailsTheFile(t *testing.T) {
	layout, events := layoutOf(t, versions...), repeatingEvents(1, 24, []int{3, 5})
	const s = keyLeaf
	for name, spoil := range map[string]func(*openRowGroup){
		"a page":                func(r *openRowGroup) { r.groups[0][s].page[20] ^= 1 },
		"a stretch":             func(r *openRowGroup) { r.groups[1][s].stretch[14] ^= 1 },
		"the shared stretches":  func(r *openRowGroup) { r.chunks[s].frames[14] ^= 1 },
		"the dictionary's size": func(r *openRowGroup) { r.chunks[s].dictionaryBytes++ },
		"a stretch's entries":   func(r *openRowGroup) { r.chunks[s].pages[0].stretchEntries++ },
		"the shared entries":    func(r *openRowGroup) { r.chunks[s].sharedEntries-- },
		"a chunk's bounds":      func(r *openRowGroup) { r.chunks[offsetLeaf].high-- },
	} {
		w := must(NewWriter(layout))
		for _, e := range events {
			check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
			if e.Offset == 23 {
				w.endGroup()
			}
		}
		spoil(&w.file.open)
		if _, _, err := w.Finish(); !errors.Is(err, ErrMismatch) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAPageGroupFetchesLittleMoreThanARowGroupOfItsOwn(t *testing.T) {
	layout, events := layoutOf(t, versions...), repeatingEvents(1, 2000, slices.Repeat([]int{-400}, 12))
	old, _ := writeAt(t, level.Oldest, layout, events, 2000)
	w := must(NewWriter(layout))
	for i, g := range must(Open(old)).Groups {
		check(t, w.Copy(must(Open(old)), i, g.Of(old), nil))
		w.endGroup()
	}
	paged, info := finish(t, w)
	got, want := must(Open(paged)).Groups[11].Length, must(Open(old)).Groups[11].Length
	if len(info.Splits) != 1 || got > want*3/2 {
		t.Errorf("%d bytes against %d, in %d row groups", got, want, len(info.Splits))
	}
}

// FuzzPages repairs the checksums, to reach what lies behind the section of pages.
func FuzzPages(f *testing.F) {
	data, info, _ := pagedFile(f)
	footer := info.Footer.Of(data)
	payload, _, err := footerFormat.OpenVersion(footer[:len(footer)-lengthBytes])
	check(f, err)
	f.Add(payload, data[:info.Footer.Offset])
	f.Fuzz(func(t *testing.T, payload, body []byte) {
		sealed := footerFormat.Seal(payload)
		footer, err := ParseFooter(le.AppendUint32(sealed, uint32(len(sealed)+lengthBytes)))
		if err != nil || !footer.Fits(int64(len(body))) {
			return
		}
		for i := range footer.Groups {
			g := &footer.Groups[i]
			stored := g.Of(body)
			if int64(len(stored)) != g.Length {
				t.Fatalf("group %d has %d bytes in its ranges, and says %d", i, len(stored), g.Length)
			}
			g.checksum = checksum(stored)
			if g.in != nil {
				g.in.sharedChecksum, g.checksum = checksum(stored[:g.in.sharedBytes]), checksum(stored[g.in.sharedBytes:])
			}
			if err := footer.Decode(i, stored, nil, nil); err != nil && !errors.Is(err, envelope.ErrCorrupt) {
				t.Fatal(err)
			}
		}
	})
}

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

package tablefile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/knownbug"
)

// A page has few rows where events are large. Its values may then be mostly distinct, and yet be all that later pages have.
func TestValuesThatCanBeSharedKeepTheirDictionary(t *testing.T) {
	const pages, rows, distinct = 8, 2000, 1200
	random := rand.New(rand.NewPCG(1, 0))
	w := must(NewWriter(Layout{}))
	for i := range pages * rows {
		n := random.Uint64N(distinct)
		check(t, w.Add(0, record.Offset(i), 0, &record.Record{Key: fmt.Appendf(nil, "%016x%016x", cellHash(1, n), cellHash(2, n))}))
		if i%rows == rows-1 {
			w.endGroup()
		}
	}
	if encodings := w.file.open.chunks[keyLeaf].encodings; !slices.Equal(encodings, []format.Encoding{format.RLEDictionary}) {
		t.Errorf("the pages have the encodings %v", encodings)
	}
	if _, info := finish(t, w); info.Stats[keyLeaf].Bytes > 2*distinct*20+2*pages*rows {
		t.Errorf("the keys take %d bytes", info.Stats[keyLeaf].Bytes)
	}
}

func TestKeptTextIsAsSmallAsTheSearchMakesIt(t *testing.T) {
	words := []string{"green ", "curry ", "with ", "rice ", "spicy ", "noodles ", "and ", "chicken ", "roasted "}
	for name, value := range map[string]func(i uint64) string{
		"a counter": func(i uint64) string { return fmt.Sprintf("order-%09d", i) },
		"with gaps": func(i uint64) string { return fmt.Sprintf("order-%09d", 7*i+cellHash(1, i)%7) },
		"times": func(i uint64) string {
			return time.UnixMilli(1.7e12 + 20*int64(i)).UTC().Format("2006-01-02T15:04:05.000Z")
		},
		"ids, and then prose": func(i uint64) string {
			if i < 400 {
				return fmt.Sprintf("%016x%016x", cellHash(1, i), cellHash(2, i))
			}
			return fmt.Sprint(cellHash(3, i)%1000, words[cellHash(4, i)%9], words[cellHash(5, i)%9], "is ready for collection")
		},
	} {
		text, offsets := []byte{}, []uint32{0}
		for i := range uint64(10_000) {
			text = append(text, value(i)...)
			offsets = append(offsets, uint32(len(text)))
		}
		c := newCompressor()
		size, searched := len(c.appendText(nil, []byte{1}, text, offsets, new(habit))), len(c.appendMatched(nil, []byte{1}, text))
		if 100*size > 106*searched {
			t.Errorf("%s: %d bytes where zstd takes %d", name, size, searched)
		}
	}
}

// Arrow has no way to read DELTA_LENGTH_BYTE_ARRAY into a dictionary.
func TestArrowCanReadAColumnOfManyStringsAsCategorical(t *testing.T) {
	const pages, rows, distinct = 4, 20_000, 10_000
	random := rand.New(rand.NewPCG(1, 0))
	w := must(NewWriter(Layout{}))
	for i := range pages * rows {
		n := random.Uint64N(distinct)
		check(t, w.Add(0, record.Offset(i), 0, &record.Record{Key: fmt.Appendf(nil, "%016x%016x", cellHash(1, n), cellHash(2, n))}))
		if i%rows == rows-1 {
			w.endGroup()
		}
	}
	var verdict error
	if encodings := w.file.open.chunks[keyLeaf].encodings; slices.Contains(encodings, format.DeltaLengthByteArray) {
		verdict = fmt.Errorf("the pages have the encodings %v", encodings)
	}
	knownbug.Shows(t, verdict)
}

package expire

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

func TestWhatIsKeptForFearOfAMergeStaysWithinTheBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const pageGroupBytes = 6 << 20
		limit := rapid.Int64Range(0, 20<<20).Draw(t, "limit")
		file := make([]slice, rapid.IntRange(1, 60).Draw(t, "slices"))
		var had int64
		for i := range file {
			plain := rapid.Int64Range(1, pageGroupBytes>>10).Draw(t, "KiB") << 10
			stored := plain / rapid.Int64Range(1, 100).Draw(t, "ratio")
			file[i] = slice{end: record.Offset(i + 1), bytes: stored, plain: plain, shrinks: rapid.Bool().Draw(t, "shrinks")}
			had += stored
		}

		left := file[startsWithin([][]slice{file}, nil, limit)[0]:]
		var kept, keptWithoutSpare int64
		spare := int64(pageGroupBytes)
		for _, s := range left {
			spared := min(spare, s.plain)
			spare -= spared
			kept += s.bytes
			keptWithoutSpare += s.bytes * (s.plain - spared) / s.plain
		}
		if kept < min(had, limit) || keptWithoutSpare > limit+limit/8 {
			t.Fatalf("it keeps %d of %d bytes, and %d without its oldest 6 MiB of events", kept, had, keptWithoutSpare)
		}
	})
}

func TestATrickleKeepsItsLimitOnceItIsMerged(t *testing.T) {
	if err := shortfallOnceMerged(t, 40); err != nil {
		t.Error(err)
	}
}

func TestAFastStreamOfLikeEventsKeepsItsLimitOnceItIsMerged(t *testing.T) {
	if err := shortfallOnceMerged(t, 400); err != nil {
		t.Error(err)
	}
}

// shortfallOnceMerged applies a limit to 60 folded files of events that are much alike, and writes the rest as one file.
func shortfallOnceMerged(t *testing.T, eventsPerFile record.Offset) error {
	const files, limit = 60, 100_000
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	var values [8][1000]byte
	for i := range values {
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(values[i][:]) // it never fails
	}
	write := func(first, end record.Offset) []byte {
		w, err := tablefile.NewWriter(tablefile.Layout{})
		must(err)
		for offset := first; offset < end; offset++ {
			must(w.Add(0, offset, 0, &record.Record{Value: values[int(offset)%len(values)][:]}))
		}
		data, _, err := w.Finish()
		must(err)
		return data
	}

	var chain [][]slice
	for i := range record.Offset(files) {
		footer, err := tablefile.Open(write(i*eventsPerFile, (i+1)*eventsPerFile))
		must(err)
		chain = append(chain, markShrinking(slicesOf(footer.Groups), false))
	}
	raised, _ := safeStarts(chain, leastOnceMerged(chain), nil, limit)
	start := raised[0]
	if merged := len(write(start, files*eventsPerFile)); start > 0 && merged < limit {
		return fmt.Errorf("%d events have gone, and the rest take %d bytes of %d", start, merged, limit)
	}
	return nil
}

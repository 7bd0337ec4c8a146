package clean

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A table is a chain of random events, of which the first files count as clean.
type table struct {
	Chain
	store  *objstore.Memory
	events [][]tablefile.Event // of each file
}

const (
	partitions = 3
	allFiles   = 6
	cleanFiles = 3
	ripeFiles  = 2
)

func newTable(t *testing.T, keys, keyBytes int) *table {
	random := rand.New(rand.NewPCG(uint64(keys), 0))
	tb := &table{store: objstore.NewMemory(), events: make([][]tablefile.Event, allFiles)}
	ends := make(index.Offsets, partitions)
	for i := range tb.events {
		w := must(tablefile.NewWriter(tablefile.Layout{}))
		for partition := range int32(partitions) {
			for range random.IntN(keys) {
				e := tablefile.Event{Partition: partition, Offset: ends[partition], Record: randomRecord(random, keys, keyBytes)}
				must(0, w.Add(e.Partition, e.Offset, 0, &e.Record))
				tb.events[i] = append(tb.events[i], e)
				ends[partition]++
			}
		}
		data, info, err := w.Finish()
		must(0, errors.Join(err, tb.store.Put(t.Context(), fmt.Sprint(i), data)))
		tb.Files = append(tb.Files, index.FileNode(fmt.Sprint(i), info))
	}
	tb.Ends.Offsets = ends
	tb.Clean = index.Boundary{}.Past(tb.Files[:cleanFiles])
	tb.Marks = []index.TombstoneMark{{Before: index.Boundary{}.Past(tb.Files[:ripeFiles])}}
	return tb
}

func randomRecord(random *rand.Rand, keys, keyBytes int) (r record.Record) {
	switch key := random.IntN(keys); key {
	case 0:
	case 1:
		r.Key = []byte{}
	case 2:
		r.Key = make([]byte, 2*chunkBytes)
	default:
		r.Key = fmt.Append(nil, strings.Repeat("k", keyBytes), key)
	}
	r.Value = [][]byte{nil, {}, []byte("v")}[random.IntN(3)]
	return r
}

func (tb *table) plan() *Pass {
	pass, _ := Policy{Config: topic.Config{topic.MinCleanableDirtyRatio: "0"}, Now: time.Now(), Past: time.Now()}.Plan(tb.Chain)
	return pass
}

// doomed tells, the plain way, which of each file's events go.
func (tb *table) doomed() [][]bool {
	doomed, later := make([][]bool, allFiles), map[string]bool{}
	for i, events := range slices.Backward(tb.events) {
		doomed[i] = make([]bool, len(events))
		for row, e := range slices.Backward(events) {
			if e.Key == nil {
				continue
			}
			key := fmt.Sprint(e.Partition, "/", string(e.Key))
			doomed[i][row] = later[key] || e.Value == nil && i < ripeFiles && e.Offset+1 < tb.Ends.At(e.Partition)
			later[key] = later[key] || i >= cleanFiles
		}
	}
	return doomed
}

func (tb *table) finder(t *testing.T, memoryBytes int64) Finder {
	return Finder{
		Gatherer: objstore.NewGatherer(tb.store, 4, 1<<20), MemoryBytes: memoryBytes, Yield: context.Context.Err,
		Reserve: func(_ context.Context, bytes int64) (func(), error) {
			if bytes > memoryBytes {
				t.Errorf("a round takes %d bytes of %d", bytes, memoryBytes)
			}
			return func() {}, nil
		},
	}
}

func TestExactlyTheSupersededRowsAndOldTombstonesAreMarked(t *testing.T) {
	for name, c := range map[string]struct {
		keys, keyBytes, maskedFiles, minRounds int
		memoryBytes                            int64
	}{
		"few keys":                     {8, 1, allFiles, 1, 64 << 20},
		"a few files' masks at a time": {500, 1, 2, 1, 64 << 20},
		"longer keys than are usual":   {3000, 600, allFiles, 2, 64 << 20},
		"no partition's keys fit":      {3000, 600, allFiles, 2 * partitions, 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			tb := newTable(t, c.keys, c.keyBytes)
			pass, doomed := tb.plan(), tb.doomed()
			for first := 0; first < allFiles; first += c.maskedFiles {
				found := must(tb.finder(t, c.memoryBytes).Find(t.Context(), pass, first, first+c.maskedFiles))
				if found.Rounds < c.minRounds || !found.Undated {
					t.Errorf("it took %d rounds, and found undated tombstones: %v", found.Rounds, found.Undated)
				}
				for i, mask := range found.Masks {
					dropped, err := apply(mask, tb.events[first+i])
					if err != nil || !slices.Equal(dropped, doomed[first+i]) {
						t.Errorf("file %d loses other rows than it should (%v)", first+i, err)
					}
				}
			}
		})
	}
}

func apply(mask *Mask, events []tablefile.Event) (dropped []bool, _ error) {
	filter := mask.Filter()
	for i := range events {
		dropped = append(dropped, filter.Drop(&events[i]) == hole.Compacted)
	}
	return dropped, filter.Verify()
}

func TestKeysWithTheSameHashAreToldApart(t *testing.T) {
	keys := newKeyMap(1 << 20)
	for row, key := range []string{"a", "b", "ab"} {
		if earlier, ok := keys.put(7, 0, []byte(key), int64(row)); earlier != noRow || !ok {
			t.Errorf("%q supersedes row %d", key, earlier)
		}
	}
	if earlier, _ := keys.put(7, 0, []byte("b"), 3); earlier != 1 || keys.has(7, 0, []byte("c")) || keys.has(7, 1, []byte("a")) {
		t.Errorf("b supersedes row %d, or a key is found that is not there", earlier)
	}
}

func TestADamagedRowSupersedesNothing(t *testing.T) {
	tb := newTable(t, 500, 1)
	last := tb.Files[allFiles-1]
	data := must(tb.store.Get(t.Context(), last.Object, objstore.Whole))
	data[last.Footer.Offset/2] ^= 1
	must(0, tb.store.Put(t.Context(), last.Object, data))
	if _, err := tb.finder(t, 64<<20).Find(t.Context(), tb.plan(), 0, 1); !errors.Is(err, envelope.ErrCorrupt) {
		t.Errorf("got %v, want a report of damage", err)
	}
}

func TestAFlippedBitOfAMaskIsNoticed(t *testing.T) {
	tb := newTable(t, 500, 1)
	mask := must(tb.finder(t, 64<<20).Find(t.Context(), tb.plan(), 0, 1)).Masks[0]
	mask.bits[0] ^= 1
	if _, err := apply(mask, tb.events[0]); !errors.Is(err, tablefile.ErrMismatch) {
		t.Errorf("got %v, want a mismatch", err)
	}
}

func TestFewMarksDateTombstonesNeverEarlyAndNotMuchLate(t *testing.T) {
	const retention = 1000 // passes
	pass := new(Pass)
	for now := range int64(10 * retention) {
		// Offset n is a tombstone that pass n has left alone with its key.
		pass.next.Clean = index.Boundary{Offsets: index.Offsets{record.Offset(now + 1)}}
		pass.next = pass.Cleaning(true, time.UnixMilli(now))
		if first := pass.next.Marks[0]; now-first.SinceMs >= retention {
			pass.ripe, pass.next.Marks = first.Before, pass.next.Marks[1:]
		}
		oldest := now - int64(pass.ripe.At(0))
		if len(pass.next.Marks) > index.MaxTombstoneMarks || oldest < min(now, retention-1) || oldest > retention*4/3 {
			t.Fatalf("after pass %d there are %d marks, and the oldest tombstone is %d passes old", now, len(pass.next.Marks), oldest)
		}
	}
}

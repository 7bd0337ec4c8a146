package merge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

const partitions = 6

var newest = tablefile.Options{}

func valueOf(partition int32, offset record.Offset) []byte {
	value := make([]byte, 8<<10)
	rand.NewChaCha8([32]byte{byte(partition), byte(offset), byte(offset >> 8)}).Read(value[:len(value)/2])
	return value
}

// write stores one file for each count of rows in a partition. With 300, each
// partition is a page group, and a file is more than one GET.
func write(t *testing.T, store objstore.Store, spoil func([]byte), counts ...record.Offset) (files []*index.Node, end record.Offset) {
	w, err := tablefile.NewWriter(tablefile.Layout{})
	must(t, err)
	for i, count := range counts {
		w.SetOptions(newest)
		for partition := range int32(partitions) {
			for offset := end; offset < end+count; offset++ {
				must(t, w.Add(partition, offset, 0, &record.Record{Value: valueOf(partition, offset)}))
			}
			w.Cut()
		}
		data, info, err := w.Finish()
		must(t, err)
		if i == 1 {
			spoil(data)
		}
		f := &index.Node{Object: fmt.Sprint("file-", i), Size: info.Size, Footer: objstore.Range(info.Footer)}
		must(t, store.Put(t.Context(), f.Object, data))
		files, end = append(files, f), end+count
	}
	return files, end
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestMergeOfLargeAndSmallFilesKeepsEveryByteInFewReads(t *testing.T) {
	store := objstore.NewFaulty(objstore.NewMemory(), 0)
	files, end := write(t, store, func([]byte) {}, 2, 300, 1, 300, 5)
	var gets atomic.Int64
	store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error { gets.Add(1); return do() })

	out, _, err := New(Config{Store: store, Logger: slog.Default()}).join(t.Context(), tablefile.Layout{}, newest, files, context.Context.Err)
	must(t, err)
	footer, err := tablefile.Open(out)
	must(t, err)
	var row int64
	for i, g := range footer.Groups {
		must(t, footer.Decode(i, g.Of(out), nil, func(e *tablefile.Event) error {
			partition, offset := int32(row/int64(end)), record.Offset(row)%end
			if row++; e.Partition != partition || e.Offset != offset || !bytes.Equal(e.Value, valueOf(partition, offset)) {
				return fmt.Errorf("row %d is %d/%d", row, e.Partition, e.Offset)
			}
			return nil
		}))
	}
	// One for each small file; for each large one, the footer and two halves.
	if row != partitions*int64(end) || gets.Load() != 3+2*3 {
		t.Errorf("got %d rows in %d GETs", row, gets.Load())
	}
}

func TestDamagedInputFailsTheMergeAndIsNamed(t *testing.T) {
	store := objstore.NewMemory()
	files, _ := write(t, store, func(data []byte) { data[len(data)/2] ^= 1 }, 10, 300, 10)
	_, _, err := New(Config{Store: store, Logger: slog.Default()}).join(t.Context(), tablefile.Layout{}, newest, files, context.Context.Err)
	if !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(err.Error(), "file-1") {
		t.Errorf("got %v", err)
	}
}

func TestAMergeTellsHowManyFilesAreNotTooMuchWork(t *testing.T) {
	store := objstore.NewMemory()
	files, _ := write(t, store, func([]byte) {}, 10, 10, 10, 10)
	m := New(Config{Store: store, Logger: slog.Default()})
	const fileBytes = 10 * partitions * 8 << 10
	m.maxDecodedBytes = 7 * fileBytes / 2
	_, _, err := m.join(t.Context(), tablefile.Layout{}, newest, files, context.Context.Err)
	if err != (tooMuchWork{fit: 3}) {
		t.Errorf("got %#v", err)
	}

	m.maxDecodedBytes = fileBytes / 2
	m.MemoryBytes = 0 // so it waits for none
	m.Busy = func() bool { return false }
	m.Borrow = func(context.Context, int64) (func(), error) { return func() {}, nil }
	w := tabletest.New(t, time.Hour)
	m.Cluster = w.Cluster
	if settled, err := m.mergeSome(t.Context(), w.Create("t", partitions), 0, tablefile.Layout{}, files); settled != 1 || err != nil {
		t.Errorf("%d files are settled: %v", settled, err)
	}
}

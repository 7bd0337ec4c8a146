package merge

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const partitions = 6

func valueOf(partition int32, offset record.Offset) []byte {
	value := make([]byte, 8<<10)
	rand.NewChaCha8([32]byte{byte(partition), byte(offset), byte(offset >> 8)}).Read(value[:len(value)/2])
	return value
}

// write stores one file for each count of rows in a partition. With 300, each
// partition is a row group, and a file is more than one chunk.
func write(t *testing.T, store objstore.Store, spoil func([]byte), counts ...record.Offset) (files []*index.Node, end record.Offset) {
	w, err := tablefile.NewWriter(tablefile.Layout{})
	must(t, err)
	for i, count := range counts {
		for partition := range int32(partitions) {
			for offset := end; offset < end+count; offset++ {
				must(t, w.Add(partition, offset, 0, &record.Record{Value: valueOf(partition, offset)}))
			}
			w.Cut()
		}
		data, info := w.Finish()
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

	var out bytes.Buffer
	_, err := New(Config{Store: store, Busy: func() bool { return false }}).join(t.Context(), tablefile.Layout{}, files, &out)
	must(t, err)
	footer, err := tablefile.Open(out.Bytes())
	must(t, err)
	var row int64
	for i, g := range footer.Groups {
		must(t, footer.Decode(i, g.Of(out.Bytes()), nil, func(e *tablefile.Event) error {
			partition, offset := int32(row/int64(end)), record.Offset(row)%end
			if row++; e.Partition != partition || e.Offset != offset || !bytes.Equal(e.Value, valueOf(partition, offset)) {
				return fmt.Errorf("row %d is %d/%d", row, e.Partition, e.Offset)
			}
			return nil
		}))
	}
	// One for each small file; for each large one, the footer and two chunks.
	if row != partitions*int64(end) || gets.Load() != 3+2*3 {
		t.Errorf("got %d rows in %d GETs", row, gets.Load())
	}
}

func TestDamagedInputFailsTheMergeAndIsNamed(t *testing.T) {
	store := objstore.NewMemory()
	files, _ := write(t, store, func(data []byte) { data[len(data)/2] ^= 1 }, 10, 300, 10)
	_, err := New(Config{Store: store, Busy: func() bool { return false }}).join(t.Context(), tablefile.Layout{}, files, new(bytes.Buffer))
	if !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(err.Error(), "file-1") {
		t.Errorf("got %v", err)
	}
}

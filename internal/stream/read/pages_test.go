package read

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A pagedStore has one file, with a page group for each partition, and counts what is read of it.
type pagedStore struct {
	objstore.Store
	data        []byte
	file        *file
	gets, bytes atomic.Int64
	failing     atomic.Bool
}

func newPagedStore(t *testing.T, partitions int32) *pagedStore {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	w, err := tablefile.NewWriter(tablefile.Layout{})
	check(err)
	random := rand.NewChaCha8([32]byte{})
	for partition := range partitions {
		for offset := range record.Offset(9) {
			r := record.Record{Key: make([]byte, 8<<10), Value: make([]byte, 256<<10)}
			random.Read(r.Key)
			random.Read(r.Value[:8<<10])
			check(w.Add(partition, offset, 0, &r))
		}
		w.Cut()
	}
	s := &pagedStore{file: &file{object: "file"}}
	s.data, _, err = w.Finish()
	check(err)
	s.file.footer, err = tablefile.Open(s.data)
	check(err)
	return s
}

func (s *pagedStore) Get(_ context.Context, _ string, r objstore.Range) ([]byte, error) {
	time.Sleep(100 * time.Millisecond)
	if s.failing.Load() {
		return nil, errors.New("the store is down")
	}
	s.gets.Add(1)
	s.bytes.Add(r.Length)
	return s.data[r.Offset:][:r.Length], nil
}

func (s *pagedStore) read(t *testing.T, l *pageLoader, group int) {
	got, err := l.get(t.Context(), s.file, group, unpaced)
	if err != nil || !bytes.Equal(got, s.file.footer.Groups[group].Of(s.data)) {
		t.Errorf("page group %d is wrong: %v", group, err)
	}
}

func TestPageGroupsAreFetchedForLittleMoreThanTheirBytes(t *testing.T) {
	const partitions = 6
	s := newPagedStore(t, partitions)
	groupBytes := s.file.footer.Groups[0].Length
	run := func(budget int64, test func(*testing.T, *pageLoader)) {
		synctest.Test(t, func(t *testing.T) {
			s.gets.Store(0)
			s.bytes.Store(0)
			test(t, newPageLoader(s, budget))
		})
	}
	expectAll := func(l *pageLoader) {
		for i := range partitions {
			l.expect(s.file, i, int32(i))
		}
	}

	run(1<<30, func(t *testing.T, l *pageLoader) {
		l.expect(s.file, 2, 2)
		s.read(t, l, 2)
		if s.bytes.Load() > groupBytes*3/2 {
			t.Errorf("a lone partition fetched %d bytes for %d", s.bytes.Load(), groupBytes)
		}
	})
	run(1<<30, func(t *testing.T, l *pageLoader) {
		expectAll(l)
		var readers sync.WaitGroup
		for i := range partitions {
			readers.Go(func() { s.read(t, l, i) })
		}
		readers.Wait()
		s.read(t, l, 3)
		if s.gets.Load() != 1 {
			t.Errorf("all partitions, and one of them again, took %d GETs", s.gets.Load())
		}
		l.forget(s.file.key(3))
		s.read(t, l, 3)
		if s.gets.Load() == 1 {
			t.Error("bytes that did not decode were given out again")
		}
	})
	run(groupBytes*5/2, func(t *testing.T, l *pageLoader) {
		expectAll(l)
		s.read(t, l, 0)
		s.read(t, l, 4)
		if len(l.held) != 2 || l.held[s.file.key(1)] == nil {
			t.Errorf("with room for two, %d are held, or not the one that awaits its turn", len(l.held))
		}
		l.tidy(time.Now().Add(2 * plannedLife))
		if l.bytes != 0 || len(l.held)+len(l.planned)+l.used.Len() > 0 {
			t.Errorf("%d bytes are held for readers that never came", l.bytes)
		}
	})
	run(1<<30, func(t *testing.T, l *pageLoader) {
		expectAll(l)
		s.failing.Store(true)
		if _, err := l.get(t.Context(), s.file, 0, unpaced); err == nil {
			t.Error("a failure went unnoticed")
		}
		s.failing.Store(false)
		s.read(t, l, 1) // its neighbour's failure is not its own
	})
}

func TestDecodersAreBoundedByMemoryHoweverManyCoresThereAre(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(48))
	s := newPagedStore(t, 1)
	synctest.Test(t, func(t *testing.T) {
		const fitting = 2
		p := &piece{file: newFile(s.file.object, s.file.footer)}
		r := New(Config{Store: s, ReplayBytes: 2 * fitting * decodingCopies * p.unitBytes()})
		defer r.cancel()
		var decoding atomic.Int32
		for range 24 {
			go func() {
				if _, err := r.beginDecoding(p); err == nil {
					decoding.Add(1)
				}
			}()
		}
		synctest.Wait()
		if got := decoding.Load(); got != fitting {
			t.Errorf("%d page groups are decoded at once, in the memory for %d", got, fitting)
		}
	})
}

package read

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestTinyBlocksThatAreSeenOneByOneShareAGET(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, blocks = "log/thin", 200
		data := make([]byte, blocks)
		for i := range data {
			data[i] = byte(i)
		}
		store, gets := objstore.NewFaulty(objstore.NewMemory(), 1), 0
		if err := store.Put(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
		store.SetHook(func(_ context.Context, _ objstore.Call, do func() error) error {
			gets++
			return do()
		})

		var thin thinSegments
		serve := func(offset, length int64) bool {
			block := &wantedBlock{Ref: segment.Ref{Segment: name, Offset: offset, Length: length}}
			served := thin.serve(t.Context(), store, []*wantedBlock{block})
			if served && !bytes.Equal(block.stored, data[offset:][:length]) {
				t.Errorf("the block at %d is %v", offset, block.stored)
			}
			return served
		}
		for i := range int64(blocks) {
			if served := serve(i, 1); served != (i >= rangedPreloads) {
				t.Errorf("block %d was served: %v", i, served)
			}
		}
		if serve(blocks, 1) || serve(0, thinBlockBytes) || gets != 1 {
			t.Errorf("a block beyond the end or a large one was served, or there were %d GETs", gets)
		}
		time.Sleep(2 * thinLife)
		thin.mu.Lock()
		defer thin.mu.Unlock()
		if thin.bytes != 0 || len(thin.byName) > 0 {
			t.Errorf("%d bytes are still kept", thin.bytes)
		}
	})
}

// If one waited on a mutex meanwhile, simulated time would stand still, here and in test/sim.
func TestPreloadsWaitTogetherForOneFetchOfAThinSegment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, content = "log/thin", "abcdef"
		store := objstore.NewFaulty(objstore.NewMemory(), 1)
		if err := store.Put(t.Context(), name, []byte(content)); err != nil {
			t.Fatal(err)
		}
		store.SetFaults(objstore.Faults{MinDelay: thinLife / 4, MaxDelay: thinLife / 2})
		var thin thinSegments
		for range rangedPreloads {
			thin.worthFetching(name)
		}

		var preloads sync.WaitGroup
		for i := range content {
			preloads.Go(func() {
				block := new(wantedBlock)
				block.Segment = name
				block.Offset = int64(i)
				block.Length = 1
				if !thin.serve(t.Context(), store, []*wantedBlock{block}) || string(block.stored) != content[i:i+1] {
					t.Errorf("block %d is %q", i, block.stored)
				}
			})
		}
		preloads.Wait()
	})
}

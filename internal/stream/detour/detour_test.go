package detour

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// written is a segment of three blocks, with what its writer keeps of it.
type written struct {
	data   []byte
	ranges []objstore.Range
	blocks map[int64]*segment.Block
}

func write() *written {
	w := &written{blocks: map[int64]*segment.Block{}}
	for lane := range uint32(3) {
		events := bytes.Repeat(fmt.Append(nil, "an event of lane ", lane), 1000)
		offset := int64(len(w.data))
		w.blocks[offset] = &segment.Block{Lane: lane, Data: events, Ends: []int{len(events)}}
		w.data = segment.Append(w.data, w.blocks[offset], segment.MinLZPieces)
		w.ranges = append(w.ranges, objstore.Range{Offset: offset, Length: int64(len(w.data)) - offset})
	}
	return w
}

func (w *written) ask(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	held := func(ref segment.Ref) *segment.Block { return w.blocks[ref.Offset] }
	return NewAnswerer(held, segment.MinLZPieces, nil).Answer(ctx, requestFormat.Marshal(request{Object: name, Range: r}))
}

func TestAWriterGivesTheStoredBytesOrNothing(t *testing.T) {
	w := write()
	lastTwo := objstore.Range{Offset: w.ranges[1].Offset, Length: w.ranges[1].Length + w.ranges[2].Length}
	if got, err := w.ask(t.Context(), "", lastTwo); err != nil || !bytes.Equal(got, w.data[lastTwo.Offset:]) {
		t.Errorf("two whole blocks came back as %d bytes: %v", len(got), err)
	}
	delete(w.blocks, w.ranges[2].Offset)
	for _, r := range []objstore.Range{lastTwo, {Length: w.ranges[0].Length - 1}, {Offset: 1, Length: 10}, {Length: -1}, objstore.Whole} {
		if _, err := w.ask(t.Context(), "", r); !errors.Is(err, errNotHeld) {
			t.Errorf("%v gave %v", r, err)
		}
	}
}

func TestASegmentIsReadWhileItsPartOfTheStoreHangs(t *testing.T) {
	w := write()
	gone := func(context.Context, string, objstore.Range) ([]byte, error) { return nil, errNoWriter }
	for source, writer := range map[string]Source{"its twin": gone, "its writer": w.ask} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			name := segment.Name("g00000001-writer-1")
			store := storeThatHangsOn(t, name)
			other := "another object"
			if source == "its twin" {
				other = segment.CopyName(name, 1)
			}
			keepCalling(t, store, other, w.data)

			got, err := Around(store, writer, nil, nil).Get(t.Context(), name, w.ranges[2])
			if err != nil || !bytes.Equal(got, w.data[w.ranges[2].Offset:]) {
				t.Errorf("got %d bytes, and %v", len(got), err)
			}
		})
	}
}

func TestANewSequencerGetsACheckpointThatHangsFromTheOldOne(t *testing.T) {
	t.Parallel()
	const forgotten, name = lane.Folder + "g00000001-writer-1", lane.Folder + "g00000001-writer-2"
	data := slices.Clip([]byte("the producers of a band"))
	kept := NewKept(len(data))
	old := Around(objstore.NewMemory(), nil, kept, nil)
	ask := func(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
		return NewAnswerer(nil, segment.Plain, kept).Answer(ctx, requestFormat.Marshal(request{Object: name, Range: r}))
	}
	store := Around(storeThatHangsOn(t, name), ask, nil, nil)
	if err := errors.Join(old.Put(t.Context(), forgotten, data), old.Put(t.Context(), name, data)); err != nil {
		t.Fatal(err)
	}
	keepCalling(t, store, "another object", data)

	if got, err := store.Get(t.Context(), name, objstore.Range{Offset: 4, Length: 9}); err != nil || string(got) != "producers" {
		t.Errorf("got %q, and %v", got, err)
	}
	_, tooOld := ask(t.Context(), forgotten, objstore.Whole)
	_, tooLong := ask(t.Context(), name, objstore.Range{Offset: 4, Length: int64(len(data))})
	if !errors.Is(tooOld, errNotHeld) || !errors.Is(tooLong, errNotHeld) {
		t.Errorf("an object without room gave %v, and a range past the end %v", tooOld, tooLong)
	}
}

// keepCalling stores an object and reads it until the test ends. Only the calls that go on beside it show that one is stuck.
func keepCalling(t *testing.T, store objstore.Store, name string, data []byte) {
	if err := store.Put(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
	var calling sync.WaitGroup
	t.Cleanup(calling.Wait)
	calling.Go(func() {
		for backoff.Sleep(t.Context(), 50*time.Millisecond) == nil {
			_, _ = store.Get(t.Context(), name, objstore.Whole)
		}
	})
}

func storeThatHangsOn(t *testing.T, name string) objstore.Store {
	node := s3test.Start(t, 1).Nodes[0]
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, name) {
			<-r.Context().Done()
			return
		}
		node.ServeHTTP(w, r)
	}))
	t.Cleanup(front.Close)
	store, err := objstore.NewS3(t.Context(), objstore.S3Config{
		Endpoints: []string{front.URL}, Bucket: s3test.Bucket, AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey,
	})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

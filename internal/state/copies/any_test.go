package copies

import (
	"bytes"
	"context"
	"testing"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// A badCopy answers the first GET with other bytes, as a hedge to a damaged copy would.
type badCopy struct {
	objstore.Store
	answered bool
}

func (s *badCopy) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if s.answered {
		return s.Store.Get(ctx, name, r)
	}
	s.answered = true
	return make([]byte, r.Length), nil
}

func TestADamagedCopyDoesNotHideTheNamedCopy(t *testing.T) {
	store := objstore.NewMemory()
	name, data := segment.Name("a"), segment.Append(nil, &segment.Block{Ends: []int{0}}, segment.Plain)
	if err := store.Put(t.Context(), name, data); err != nil {
		t.Fatal(err)
	}
	got := ReadAny(t.Context(), &badCopy{Store: store}, segment.Ref{Segment: name, Length: int64(len(data))})[0]
	if got.Err != nil || !bytes.Equal(got.Stored, data) {
		t.Errorf("read %x: %v", got.Stored, got.Err)
	}
}

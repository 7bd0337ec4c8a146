package lane

import (
	"context"
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

type getCounter struct {
	objstore.Store
	gets int
}

func (s *getCounter) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	s.gets++
	return s.Store.Get(ctx, name, r)
}

func TestNeighbouringSpillsShareARequestUnlessTheirObjectIsCutShort(t *testing.T) {
	for stored, wantGets := range map[string]int{"..aabbcc": 1, "..aabbc": 4} {
		store := &getCounter{Store: objstore.NewMemory()}
		if err := store.Put(t.Context(), "o", []byte(stored)); err != nil {
			t.Fatal(err)
		}
		var spills []Spill
		for _, offset := range []int64{2, 4, 6} {
			spills = append(spills, Spill{Extent: Extent{"o", objstore.Range{Offset: offset, Length: 2}}})
		}
		joint := Log{Store: store}.readingJointly(spills)
		for i, want := range []string{"aa", "bb", "cc"} {
			got, err := joint.Store.Get(t.Context(), "o", spills[i].Range)
			cutOff := int(spills[i].Range.Offset)+len(want) > len(stored)
			if errors.Is(err, objstore.ErrRange) != cutOff || !cutOff && string(got) != want {
				t.Errorf("spill %d of %q is %q, with error %v", i, stored, got, err)
			}
		}
		if store.gets != wantGets {
			t.Errorf("%d requests for %q", store.gets, stored)
		}
	}
}

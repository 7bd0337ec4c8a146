package verify

import (
	"math/rand/v2"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

func TestLatestAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, stride := range []uint32{1, 26, 1024} {
		var l latest
		want := map[uint32]uint32{}
		for range 20_000 {
			id := larkfield.ID{Producer: stride * random.Uint32N(700), N: random.Uint32N(20)}
			if got := l.raise(id); got != want[id.Producer] {
				t.Fatalf("before %v came %d, want %d", id, got, want[id.Producer])
			}
			want[id.Producer] = max(want[id.Producer], id.N)
		}
	}
}

package cluster

import (
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

func TestNoFlippedBitRaisesTheCheckedHorizon(t *testing.T) {
	stored := golden.File(t, "horizon.golden", checkedHorizonFormat.Marshal(Generation(300)))
	if got := DecodeCheckedHorizon(catalog.Item{Value: stored}); got != 300 {
		t.Fatal(got)
	}
	for bit := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got := DecodeCheckedHorizon(catalog.Item{Value: damaged}); got != 0 {
			t.Errorf("bit %d makes it %d", bit, got)
		}
	}
}

func FuzzDecodeCheckedHorizon(f *testing.F) {
	f.Add([]byte("300"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		got := DecodeCheckedHorizon(catalog.Item{Value: checkedHorizonFormat.Seal(payload)})
		if again := DecodeCheckedHorizon(catalog.Item{Value: checkedHorizonFormat.Marshal(got)}); again != got {
			t.Errorf("%d becomes %d when it is stored", got, again)
		}
	})
}

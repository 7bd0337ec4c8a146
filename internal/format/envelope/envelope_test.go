package envelope

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/test/golden"
)

var sample = Format{Tag: "XX", Version: 1}

func TestEveryChangedBitAndEveryCutIsNoticed(t *testing.T) {
	sealed := sample.Seal([]byte("payload"))
	golden.Equal(t, "envelope.golden", sealed)
	for bit := range 8 * len(sealed) {
		sealed[bit/8] ^= 1 << (bit % 8)
		if _, err := sample.Open(sealed); !errors.Is(err, ErrCorrupt) {
			t.Errorf("bit %d flipped: %v", bit, err)
		}
		sealed[bit/8] ^= 1 << (bit % 8)
	}
	for n := range sealed {
		if _, err := sample.Open(sealed[:n]); !errors.Is(err, ErrCorrupt) {
			t.Errorf("cut to %d bytes: %v", n, err)
		}
	}
}

func TestAnotherKindOrVersionIsRefused(t *testing.T) {
	if _, err := sample.Open(Format{"YY", 1}.Seal(nil)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("another kind: %v", err)
	}
	if _, err := sample.Open(Format{"XX", 2}.Seal(nil)); !errors.Is(err, ErrVersion) {
		t.Errorf("another version: %v", err)
	}
}

func FuzzReader(f *testing.F) {
	f.Add(AppendBytes([]byte{3, 200, 1}, "name"))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := NewReader(data)
		r.Varint()
		if r.AtMost(100) > 100 || r.Count() > len(data) || len(r.Bytes()) > len(data) {
			t.Error("a bound was passed")
		}
	})
}

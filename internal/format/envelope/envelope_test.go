package envelope

import (
	"errors"
	"slices"
	"strings"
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
	if _, err := sample.Open(Format{Tag: "YY", Version: 1}.Seal(nil)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("another kind: %v", err)
	}
	if _, err := sample.Open(Format{Tag: "XX", Version: 2}.Seal(nil)); !errors.Is(err, ErrVersion) {
		t.Errorf("another version: %v", err)
	}
}

func TestOnlyTheVersionsFromOldestToNewestAreRead(t *testing.T) {
	format := Format{Tag: "XX", Version: 3, Oldest: 2}
	for version, want := range map[byte]error{1: ErrVersion, 2: nil, 3: nil, 4: ErrVersion} {
		_, got, err := format.OpenVersion(Format{Tag: "XX", Version: version}.Seal(nil))
		if !errors.Is(err, want) || err == nil && got != version {
			t.Errorf("version %d: got %d, %v", version, got, err)
		}
	}
	if _, got, _ := format.OpenVersion(format.At(2).Seal(nil)); got != 2 {
		t.Errorf("At(2) wrote version %d", got)
	}
}

func TestSectionsMustBeKnownWholeAndInOrder(t *testing.T) {
	section := func(tag uint64, body ...byte) []byte { return AppendSection(nil, tag, body) }
	for name, try := range map[string]struct {
		payload []byte
		want    error
	}{
		"none":         {nil, nil},
		"two":          {slices.Concat(section(1, 7), section(2, 7)), nil},
		"unknown":      {section(3, 7), ErrMalformed},
		"repeated":     {slices.Concat(section(1, 7), section(1, 7)), ErrMalformed},
		"out of order": {slices.Concat(section(2, 7), section(1, 7)), ErrMalformed},
		"too long":     {section(1, 7, 7), ErrMalformed},
		"too short":    {section(1), ErrMalformed},
		"cut":          {section(1, 7)[:2], ErrMalformed},
	} {
		r := NewReader(try.payload)
		for tag, body := range r.Sections() {
			if tag <= 2 {
				body.Uvarint()
			}
		}
		if err := r.Close(); !errors.Is(err, try.want) {
			t.Errorf("%s: got %v, want %v", name, err, try.want)
		}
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

func TestAFieldWithoutAStoredNameIsFoundAtAnyDepth(t *testing.T) {
	type inner struct {
		Named   int `json:"named"`
		Options int `json:",omitempty"`
		Bare    int
		Skipped int `json:"-"`
	}
	type outer struct {
		Deep map[string][]*inner `json:"deep"`
	}
	defer func() {
		want := "[envelope.inner.Options envelope.inner.Bare]"
		if got, _ := recover().(string); !strings.HasSuffix(got, want) {
			t.Errorf("got the panic %q, want one that names %s", got, want)
		}
	}()
	sample.Marshal(outer{})
}

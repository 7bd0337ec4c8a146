package segment

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/test/golden"
)

var sampleClaims = [][]byte{[]byte("one claim"), []byte("another")}

func TestATrailerIsReadFromTheEndAloneAndIsNoBlock(t *testing.T) {
	golden.Equal(t, "trailer.golden", AppendTrailer(nil, sampleClaims))
	block := Append(nil, sample, MinLZ)
	whole := AppendTrailer(bytes.Clone(block), sampleClaims)
	for _, end := range [][]byte{whole, whole[len(block):]} {
		if got, err := DecodeTrailer(end); err != nil || !reflect.DeepEqual(got, sampleClaims) {
			t.Errorf("got %q and %v", got, err)
		}
	}
	if first, rest, err := Cut(whole); err != nil || !bytes.Equal(first, block) || len(rest) > 0 {
		t.Errorf("Cut left %d bytes, with %v", len(rest), err)
	}
	for _, stored := range Blocks(whole) {
		if !bytes.Equal(stored, block) {
			t.Errorf("%q was taken for a block", stored)
		}
	}
}

func TestATrailerThatIsCutShortOrChangedIsAnError(t *testing.T) {
	block := Append(nil, sample, Plain)
	whole := AppendTrailer(bytes.Clone(block), sampleClaims)
	for size := range len(whole) {
		if _, err := DecodeTrailer(whole[:size]); err == nil {
			t.Errorf("the first %d bytes have a trailer", size)
		}
	}
	for at := len(block); at < len(whole); at++ {
		changed := bytes.Clone(whole)
		changed[at] ^= 1
		if _, err := DecodeTrailer(changed); err == nil {
			t.Errorf("byte %d is not checked", at)
		}
	}
}

func TestACopysNameTellsItsSegment(t *testing.T) {
	const unique = "g00000002-0123456789abcdef-10"
	for number, name := range CopyNames(Name(unique)) {
		if first, got, hasTrailer := ParseName(name); first != Name(unique) || int(got) != number || !hasTrailer {
			t.Errorf("%s is copy %d of %s", name, got, first)
		}
	}
	for _, name := range []string{Folder + unique, "", "0", "a.8", "a./"} {
		if first, _, hasTrailer := ParseName(name); first != name || hasTrailer {
			t.Errorf("%q is taken for a copy of %q", name, first)
		}
	}
}

func FuzzTrailer(f *testing.F) {
	payload, _ := trailerFormat.Open(AppendTrailer(nil, sampleClaims))
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		claims, err := DecodeTrailer(trailerFormat.Seal(payload))
		if err != nil {
			return
		}
		if again, err := DecodeTrailer(AppendTrailer(nil, claims)); err != nil || !reflect.DeepEqual(again, claims) {
			t.Errorf("%q became %q, with %v", claims, again, err)
		}
	})
}

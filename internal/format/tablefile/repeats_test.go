package tablefile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"
)

// repeatingValues draws about size bytes of values, of which some are earlier ones: whole, or with one byte changed.
func repeatingValues(random *rand.Rand, size, maxLengthBits int) (text []byte, offsets []uint32) {
	longest, symbols := 1<<random.IntN(maxLengthBits+1), 1<<random.IntN(9)
	shortest := longest * random.IntN(2)
	newValue := func() []byte {
		value := make([]byte, shortest+random.IntN(longest-shortest+1))
		for i := range value {
			value[i] = byte(random.IntN(symbols))
		}
		return value
	}
	offsets, known := []uint32{0}, [][]byte{newValue()}
	for newEvery, changeEvery := 1<<random.IntN(12), 1<<random.IntN(12); len(text) < size; {
		value := known[random.IntN(len(known))]
		if random.IntN(newEvery) == 0 {
			value = newValue()
			known = append(known, value)
		}
		text = append(text, value...)
		if len(value) > 0 && random.IntN(changeEvery) == 0 {
			text[len(text)-1-random.IntN(len(value))] ^= 1
		}
		offsets = append(offsets, uint32(len(text)))
	}
	return text, offsets
}

func repeatsFrame(c *compressor, text []byte, offsets []uint32, code *code) []byte {
	return appendFrameChecksum(c.appendRepeats(appendFrameHeader(nil, len(text)), text, offsets, code), nil, text)
}

// Some readers size their buffer by the first frame's header, and read no other.
func TestAPageOfRepeatsIsOneFrameWhateverItsHead(t *testing.T) {
	reader := must(zstd.NewReader(nil))
	defer reader.Close()
	c := newCompressor()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		head, _ := repeatingValues(random, 1<<random.IntN(20), 8)
		text, offsets := repeatingValues(random, 2*trialBytes, 5)
		h := &habit{text: verdict{method: repeated, pageBytes: len(text), code: new(code)}}
		page := c.appendText(nil, head, text, offsets, h)

		var header zstd.Header
		check(t, header.Decode(page))
		got, err := reader.DecodeAll(page, nil)
		if err != nil || !bytes.Equal(got, append(head, text...)) || int(header.FrameContentSize) != len(got) || !header.HasCheckSum {
			t.Fatalf("%d bytes came back of %d, under %+v: %v", len(got), len(head)+len(text), header, err)
		}
	})
}

func TestZstdReadsRepeatsOfAnyLengthAndDistance(t *testing.T) {
	reader := must(zstd.NewReader(nil))
	defer reader.Close()
	c := newCompressor()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		shared := []*code{nil, new(code)}[random.IntN(2)]
		for range 3 {
			text, offsets := repeatingValues(random, 1<<random.IntN(19), 18)
			if got, err := reader.DecodeAll(repeatsFrame(&c, text, offsets, shared), nil); err != nil || !bytes.Equal(got, text) {
				t.Fatalf("%d bytes came back of %d: %v", len(got), len(text), err)
			}
		}
	})
}

// A block of the shortest matches has the most sequences that there can be.
func TestZstdReadsABlockThatIsAllShortMatches(t *testing.T) {
	reader := must(zstd.NewReader(nil))
	defer reader.Close()
	random := rand.New(rand.NewPCG(1, 0))
	text, offsets := []byte{}, []uint32{0}
	for len(text) < 3*literalBlockBytes {
		text = fmt.Appendf(text, "%0*d", minRepeatBytes, random.IntN(1000))
		offsets = append(offsets, uint32(len(text)))
	}
	c := newCompressor()
	frame := repeatsFrame(&c, text, offsets, nil)
	if got, err := reader.DecodeAll(frame, nil); err != nil || !bytes.Equal(got, text) || len(frame) > len(text)/2 {
		t.Fatalf("%d bytes came back of %d, from %d: %v", len(got), len(text), len(frame), err)
	}
}

func TestTextTakesTheCheapestMethodThatComesNearTheSearch(t *testing.T) {
	for _, test := range []struct {
		pattern     string
		repeatEvery uint64
		want        method
	}{
		{"%016x", 2, repeated},
		{"a.long.prefix.example.test/%016x", 0, repeated},
		{"%016x@a.long.domain.example.test", 2, matched},
		{"%016x", 0, entropyCoded},
	} {
		text, offsets := []byte{}, []uint32{0}
		for i := range uint64(10_000) {
			if test.repeatEvery > 0 && i%test.repeatEvery == 0 {
				i %= 100
			}
			text = fmt.Appendf(text, test.pattern, cellHash(1, i))
			offsets = append(offsets, uint32(len(text)))
		}
		c, h := newCompressor(), new(habit)
		c.appendText(nil, []byte{1}, text, offsets, h)
		size, searched := len(c.appendText(nil, []byte{1}, text, offsets, h)), len(c.appendMatched(nil, []byte{1}, text))
		if h.text.method != test.want || 100*size > 105*searched {
			t.Errorf("%+v: method %d, and %d bytes where zstd takes %d", test, h.text.method, size, searched)
		}
	}
}

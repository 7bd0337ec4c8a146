package tablefile

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/klauspost/compress/huff0"
	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
	"pgregory.net/rapid"
)

// Each page has another alphabet and skew, so that the code of the last may lack a
// symbol, suit badly, or have the longest bits that there are.
func TestZstdReadsPagesThatShareACode(t *testing.T) {
	reader := must(zstd.NewReader(nil))
	defer reader.Close()
	rapid.Check(t, func(t *rapid.T) {
		c, shared := newCompressor(), new(code)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		for range 6 {
			head := make([]byte, rapid.IntRange(0, 3).Draw(t, "head"))
			body := make([]byte, rapid.OneOf(rapid.IntRange(0, 300), rapid.IntRange(0, 2*literalBlockBytes+80)).Draw(t, "size"))
			symbols, skewed := rapid.IntRange(1, 256).Draw(t, "symbols"), rapid.Bool().Draw(t, "skewed")
			for i := range body {
				if body[i] = byte(random.IntN(symbols)); skewed {
					body[i] = byte(int(2*random.ExpFloat64()) % symbols)
				}
			}
			frame := c.appendLiterals(nil, head, body, shared)
			if got, err := reader.DecodeAll(frame, nil); err != nil || !bytes.Equal(got, append(head, body...)) {
				t.Fatalf("%d bytes came back of %d: %v", len(got), len(head)+len(body), err)
			}
			if 1 < symbols && symbols <= 16 && len(body) > 10_000 && len(frame) > len(body)*6/10 {
				t.Fatalf("%d bytes of %d symbols take %d", len(body), symbols, len(frame))
			}
		}
	})
}

// Equally likely symbols get the longest bits that can be paired, or one more. A later page has one that the code lacks.
func TestPairsOfSymbolsAreCodedAsSingleOnesAre(t *testing.T) {
	random, pairs := rand.New(rand.NewPCG(1, 0)), new(pairTable)
	for symbols := 2; symbols <= 130; symbols++ {
		block := make([]byte, 40_000+random.IntN(8))
		for i := range block {
			block[i] = byte(3 * random.IntN(symbols))
		}
		var c code
		if !c.fit(block, new(huff0.Scratch)) {
			t.Fatalf("no code for %d symbols", symbols)
		}
		single, paired := make([]byte, 2*len(block)), make([]byte, 2*len(block))
		single = single[:c.encode(single, block, pairs)]
		pairs.fill(&c, len(block))
		if isFilled := len(pairs.symbols) > 0; symbols <= 32 && !isFilled || symbols > 64 && isFilled {
			t.Errorf("with %d symbols, filled is %t", symbols, isFilled)
		}
		if !bytes.Equal(paired[:c.encode(paired, block, pairs)], single) {
			t.Errorf("%d symbols are coded otherwise in pairs", symbols)
		}
		block[random.IntN(len(block))] = 254
		if n := c.encode(paired, block, pairs); n >= 0 {
			t.Errorf("a symbol that is not among the %d was coded", symbols)
		}
		pairs.clear()
	}
}

func TestThriftReadsPageHeaders(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.IntRange(0, maxPageBytes)
		h := pageHeader{rapid.Bool().Draw(t, "dictionary"), size.Draw(t, "plain"), size.Draw(t, "stored"), size.Draw(t, "entries"), format.Plain, false}
		if !h.dictionary {
			h.encoding = format.DeltaBinaryPacked
			h.continues = true // the library always writes a null count
		}
		crc := rapid.Uint32().Draw(t, "crc")
		var theirs format.PageHeader
		check(t, thrift.Unmarshal(&compact, h.append(nil, crc), &theirs))
		var ours pageHeader
		rest, err := ours.read(append(must(thrift.Marshal(&compact, &theirs)), 7))
		if err != nil || ours != h || len(rest) != 1 || uint32(theirs.CRC) != crc {
			t.Fatalf("%+v came back as %+v through %+v: %v", h, ours, theirs, err)
		}
	})
}

// An engine that ignores Parquet's checksums has only zstd between it and a changed value.
func TestZstdNoticesEveryFlipThatChangesAPage(t *testing.T) {
	reader := must(zstd.NewReader(nil, zstd.WithDecoderMaxMemory(1<<20)))
	defer reader.Close()
	page := make([]byte, 600)
	random := rand.New(rand.NewPCG(1, 0))
	for i := range page {
		page[i] = byte(random.IntN(16))
	}
	c := newCompressor()
	head, body := page[:10], page[10:]
	for name, frame := range map[string][]byte{
		"stored":        c.appendLiterals(nil, head, body, nil),
		"entropy coded": c.appendLiterals(nil, head, body, new(code)),
		"matched":       c.appendMatched(nil, head, body),
	} {
		for bit := range 8 * len(frame) {
			damaged := bytes.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			if got, err := reader.DecodeAll(damaged, nil); err == nil && !bytes.Equal(got, page) {
				t.Fatalf("%s: a flip of bit %d gives another page", name, bit)
			}
		}
	}
}

package segment

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/test/golden"
)

var sample = &Block{Lane: 300, Data: bytes.Repeat([]byte("batches "), 20), Ends: []int{0, 16, 16, 160}}

func TestStoredBlocksStayReadable(t *testing.T) {
	for _, codec := range []Codec{Plain, MinLZ} {
		now := Append([]byte("earlier block"), sample, codec)[len("earlier block"):]
		for _, stored := range [][]byte{now, golden.File(t, fmt.Sprintf("block-%d.golden", codec), now)} {
			if got, err := Decode(stored, nil); err != nil || !reflect.DeepEqual(got, sample) {
				t.Errorf("codec %d: got %v, %v", codec, got, err)
			}
		}
	}
}

func TestAHugeBlockIsCompressedInPieces(t *testing.T) {
	huge := &Block{Lane: 1, Data: bytes.Repeat([]byte("batches"), 3_000_000), Ends: []int{7, 21_000_000}}
	now := Append(nil, huge, MinLZPieces)
	if len(now) > 1<<20 {
		t.Fatalf("it takes %d bytes", len(now))
	}
	for _, stored := range [][]byte{now, golden.File(t, "block-2.golden", now), Append(nil, huge, MinLZ)} {
		for _, scratch := range [][]byte{nil, make([]byte, len(huge.Data))} {
			if got, err := Decode(stored, scratch); err != nil || !bytes.Equal(got.Data, huge.Data) {
				t.Errorf("it did not come back: %v", err)
			}
		}
	}
	if !bytes.Equal(Append(nil, sample, MinLZPieces), Append(nil, sample, MinLZ)) {
		t.Error("a small block is not stored as it always was")
	}
}

func TestADamagedBlockIsAnError(t *testing.T) {
	stored := Append(nil, sample, MinLZ)
	stored[len(stored)/2] ^= 1
	if _, err := Decode(stored, nil); !errors.Is(err, envelope.ErrCorrupt) {
		t.Error(err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, codec := range []Codec{Plain, MinLZ} {
		payload, _ := format.Open(Append(nil, sample, codec))
		f.Add(payload)
		f.Add(slices.Concat(payload[:4], []byte{byte(MinLZPieces)}, payload[5:]))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if b, err := Decode(format.Seal(payload), nil); err == nil {
			for slot := range maxSlots + 1 {
				b.Slot(slot)
			}
		}
	})
}

// A block is acknowledged on the strength of its compressed form alone.
func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte(`{"driver":"d-1234","lat":51.5072,"lon":-0.1276}`), uint16(3000), uint64(1))
	f.Add([]byte{}, uint16(0), uint64(0))
	f.Add(make([]byte, 200), uint16(65535), uint64(2))
	f.Fuzz(func(t *testing.T, event []byte, count uint16, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := &Block{}
		for i := 0; i < int(count) && len(event) > 0 && len(b.Data) < 10<<20; i++ {
			b.Data = append(b.Data, event[random.IntN(len(event))/8:]...)
			b.Data = strconv.AppendUint(b.Data, random.Uint64()>>random.IntN(64), 16)
		}
		b.Ends = []int{len(b.Data)}
		if got, err := Decode(Append(nil, b, MinLZPieces), nil); err != nil || !bytes.Equal(got.Data, b.Data) {
			t.Fatalf("%d bytes did not come back: %v", len(b.Data), err)
		}
	})
}

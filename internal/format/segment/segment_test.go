package segment

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/test/golden"
)

var sample = &Block{Lane: 300, Data: bytes.Repeat([]byte("batches "), 20), Ends: []int{0, 16, 16, 160}}

func TestStoredBlocksStayReadable(t *testing.T) {
	for _, codec := range []Codec{Plain, S2} {
		now := Append([]byte("earlier block"), sample, codec)[len("earlier block"):]
		for _, stored := range [][]byte{now, golden.File(t, fmt.Sprintf("block-%d.golden", codec), now)} {
			if got, err := Decode(stored, nil); err != nil || !reflect.DeepEqual(got, sample) {
				t.Errorf("codec %d: got %v, %v", codec, got, err)
			}
		}
	}
}

func TestADamagedBlockIsAnError(t *testing.T) {
	stored := Append(nil, sample, S2)
	stored[len(stored)/2] ^= 1
	if _, err := Decode(stored, nil); !errors.Is(err, envelope.ErrCorrupt) {
		t.Error(err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, codec := range []Codec{Plain, S2} {
		payload, _ := format.Open(Append(nil, sample, codec))
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if b, err := Decode(format.Seal(payload), nil); err == nil {
			for slot := range maxSlots + 1 {
				b.Slot(slot)
			}
		}
	})
}

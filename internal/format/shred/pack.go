package shred

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"fmt"
	"io"
)

// Each pair of a field's names has a Fill, so Fills can outgrow the plans that they serve. They are
// much alike, and pack to about a tenth. They stay packed in a Layout, so that one takes no more memory
// than its limit has counted, and only whoever shreds or relates under it unpacks them.

// MaxUnpackedBytes bounds the work of unpacking, which each new Shredder does.
const MaxUnpackedBytes = 1 << 20

// Packed returns l with its Fills in PackedFills, and whether they are few enough for that.
func (l Layout) Packed() (_ Layout, ok bool) {
	packed, ok := Pack(l.Fills)
	if !ok {
		return l, false
	}
	l.Fills = nil
	l.PackedFills = packed
	return l, true
}

// Unpacked reverses Packed. If it fails, it returns l.
func (l Layout) Unpacked() (Layout, error) {
	if len(l.PackedFills) == 0 {
		return l, nil
	}
	var fills []Fill
	if err := Unpack(l.PackedFills, &fills); err != nil {
		return l, fmt.Errorf("the layout's fills are malformed: %w", err)
	}
	l.Fills = fills
	l.PackedFills = nil
	return l, nil
}

// Pack returns v as JSON, compressed with DEFLATE.
func Pack(v any) (_ []byte, ok bool) {
	text, err := json.Marshal(v)
	if err != nil || len(text) > MaxUnpackedBytes {
		return nil, false
	}
	// None of this can fail, with a valid level and into memory.
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = w.Write(text)
	_ = w.Close()
	return packed.Bytes(), true
}

// Unpack reverses Pack.
func Unpack(packed []byte, v any) error {
	return json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), MaxUnpackedBytes)).Decode(v)
}

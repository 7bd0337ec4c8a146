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

// maxUnpackedBytes bounds the work of unpacking, which each new Shredder does.
const maxUnpackedBytes = 1 << 20

// Packed returns l with its Fills in PackedFills, and whether they are few enough for that.
func (l Layout) Packed() (_ Layout, ok bool) {
	packed, ok := pack(l.Fills)
	if !ok {
		return l, false
	}
	l.Fills = nil
	l.PackedFills = packed
	return l, true
}

// unpacked reverses Packed. If it fails, it returns l.
func (l Layout) unpacked() (Layout, error) {
	if len(l.PackedFills) == 0 {
		return l, nil
	}
	var fills []Fill
	if err := unpack(l.PackedFills, &fills); err != nil {
		return l, fmt.Errorf("the layout's fills are malformed: %w", err)
	}
	l.Fills = fills
	l.PackedFills = nil
	return l, nil
}

// pack returns v as JSON, compressed with DEFLATE.
func pack(v any) (_ []byte, ok bool) {
	text, err := json.Marshal(v)
	if err != nil || len(text) > maxUnpackedBytes {
		return nil, false
	}
	// None of this can fail, with a valid level and into memory.
	var packed bytes.Buffer
	w, _ := flate.NewWriter(&packed, flate.DefaultCompression)
	_, _ = w.Write(text)
	_ = w.Close()
	return packed.Bytes(), true
}

func unpack(packed []byte, v any) error {
	return json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxUnpackedBytes)).Decode(v)
}

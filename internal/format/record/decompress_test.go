package record

import (
	"bytes"
	"errors"
	"testing"
)

func TestDecompressUndoesCompressAndBlessesNoDamage(t *testing.T) {
	builder := NewBuilder(nil, 40)
	builder.Add(&Record{Timestamp: 7, Value: bytes.Repeat([]byte("tarn"), 500)})
	builder.SkipTo(45)
	builder.Add(&Record{Timestamp: 9, Key: []byte("deleted")})
	plain := Built(builder.Finish()).Stretched(50)

	for codec := Gzip; codec <= Zstd; codec++ {
		wire := plain.Compress(codec)
		if got, err := wire.Decompress(len(plain)); !Compressed(wire) || err != nil || !bytes.Equal(got, plain) {
			t.Errorf("codec %d: the batch does not come back: %v", codec, err)
		}
		if _, err := wire.Decompress(len(plain) / 2); !errors.Is(err, ErrTooLarge) {
			t.Errorf("codec %d: over the limit, got %v", codec, err)
		}
		wire[atMaxTimestamp] ^= 1
		if _, err := wire.Decompress(len(plain)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("codec %d: with a flipped bit, got %v", codec, err)
		}
	}
}

package record

import (
	"bytes"
	"errors"
	"testing"
)

func TestHashTellsRecordsApart(t *testing.T) {
	header := func(key, value []byte) (h Headers) {
		h.Add(key, value)
		return h
	}
	a := []byte("a")
	seen := map[uint64]Record{}
	for _, r := range []Record{
		{}, {Timestamp: 1}, {Key: []byte{}}, {Value: []byte{}}, {Key: a}, {Value: a}, {Key: a, Value: a},
		{Headers: header(a, nil)}, {Headers: header(a, []byte{})}, {Headers: header(nil, a)},
	} {
		if other, ok := seen[r.Hash()]; ok {
			t.Errorf("%+v and %+v have one hash", r, other)
		}
		seen[r.Hash()] = r
	}
}

// Whatever replaces a batch's checksum must not bless damage.
func TestDamageOutlivesEveryNewChecksum(t *testing.T) {
	builder := NewBuilder(nil, 0)
	builder.Add(&Record{Value: bytes.Repeat([]byte("800.00"), 100)})
	built := Built(builder.Finish())
	built[len(built)-7] ^= 1

	for how, batch := range map[string]Built{
		"compressed": built.Compress(Zstd),
		"stretched":  built.Stretched(5),
	} {
		if batch.intact() {
			t.Errorf("%s, it passes its checksum", how)
		}
	}
	for _, verdict := range []error{nil, Stop} {
		if err := Scan(built, func(Offset, *Record) error { return verdict }); !errors.Is(err, ErrCorrupt) {
			t.Errorf("a scan that ends with %v says %v", verdict, err)
		}
	}
}

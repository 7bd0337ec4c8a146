package iceberg_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"runtime/metrics"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/test/golden"
	"github.com/tarnhq/tarn/test/tier"
)

// damaged yields data with each bit from the given byte on flipped in turn, and
// then cut to each length.
func damaged(data []byte, from int) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for bit := 8 * from; bit < 8*len(data); bit++ {
			flipped := bytes.Clone(data)
			flipped[bit/8] ^= 1 << (bit % 8)
			if !yield(fmt.Sprint("bit ", bit, " flipped"), flipped) {
				return
			}
		}
		for size := from; size < len(data); size++ {
			if !yield(fmt.Sprint("cut to ", size, " bytes"), data[:size:size]) {
				return
			}
		}
	}
}

func decodeManifest(data []byte) error {
	_, err := bucket.DecodeManifest(data)
	_, leanErr := bucket.DecodeManifestLean(data)
	if leanErr == nil {
		return nil
	}
	return err
}

func decodeList(data []byte) error {
	_, err := bucket.DecodeList(data)
	return err
}

func TestChecksummedFilesAreStable(t *testing.T) {
	manifest, list, _ := encode()
	for name, data := range map[string][]byte{"checksummed-manifest.avro": manifest, "checksummed-list.avro": list} {
		// They are read and not compared, since a newer deflate may choose other bytes.
		checksummed, err := iceberg.Verify(golden.File(t, name, data))
		same(t, checksummed, true, err)
	}
}

func TestEveryFlipAndTruncationIsRefused(t *testing.T) {
	manifest, list, _ := encode()
	for _, file := range []struct {
		name   string
		data   []byte
		decode func([]byte) error
	}{{"manifest", manifest, decodeManifest}, {"list", list, decodeList}} {
		for how, data := range damaged(file.data, 0) {
			_, verifyErr := iceberg.Verify(data)
			if err := file.decode(data); !errors.Is(err, envelope.ErrCorrupt) || !errors.Is(verifyErr, envelope.ErrCorrupt) {
				t.Fatalf("the %s, %s: decoding says %v, and Verify %v", file.name, how, err, verifyErr)
			}
		}
	}
}

// Gzip's header has bytes that mean nothing, but the root's checksum covers them.
func TestNoFlipOrTruncationChangesPackedMetadata(t *testing.T) {
	m := iceberg.Metadata{UUID: "u", Snapshots: []iceberg.Snapshot{snapshot}}
	m.SetSchema(schema)
	for how, data := range damaged(new(iceberg.Packer).Pack(m), 0) {
		if text, err := iceberg.Unpack(data); !errors.Is(err, envelope.ErrCorrupt) && !bytes.Equal(text, m.Encode()) {
			t.Fatalf("%s: got other metadata, and the error %v", how, err)
		}
	}
}

// Such files reach Iceberg's library, which panics on some of them.
func TestDamageToFilesWithoutAChecksumNeitherPanicsNorTakesMuchMemory(t *testing.T) {
	const maxAllocation = 256 << 20
	allocated := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	try := func(t *testing.T, data []byte, decode func([]byte) error, header bool) {
		marker := data[len(data)-16:]
		from := bytes.Index(data, marker)
		if header {
			from = 0
		}
		for how, data := range damaged(bytes.ReplaceAll(data, marker, []byte("a random marker.")), from) {
			before := allocated()
			if err := decode(data); err != nil && !errors.Is(err, envelope.ErrCorrupt) {
				t.Fatalf("%s: %v", how, err)
			}
			if n := allocated() - before; n > maxAllocation {
				t.Fatalf("%s: allocated %d MiB", how, n>>20)
			}
		}
	}
	manifest, list, _ := encode()
	t.Run("records", func(t *testing.T) {
		try(t, manifest, decodeManifest, false)
		try(t, list, decodeList, false)
	})
	t.Run("headers too", func(t *testing.T) {
		tier.Slow(t)
		try(t, manifest, decodeManifest, true)
		try(t, list, decodeList, true)
	})
}

package tablefile

import (
	"errors"
	"hash/crc32"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/bloom"
	"github.com/parquet-go/parquet-go/bloom/xxhash"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

// bloomBits for each distinct value make about one lookup in a hundred read a row
// group in vain.
const bloomBits = 11

// blooms builds a file's bloom filters, one for each chosen column of each row group.
type blooms struct {
	leaves  []int
	hashes  [][]uint64 // for each of leaves, of the open row group's values
	filters [][]bloomFilter
}

// A bloomFilter is Parquet's, with its header.
type bloomFilter struct {
	leaf     int
	data     []byte
	checksum uint32
}

// newBlooms passes over names that the layout lacks, or that cannot have a filter.
func newBlooms(tree *column.Tree, names []string) (b blooms) {
	if len(names) == 0 {
		return b
	}
	for _, leaf := range tree.Leaves {
		if takesBloom(leaf) && slices.Contains(names, strings.Join(pathOf(leaf), ".")) {
			b.leaves = append(b.leaves, leaf.Lo)
		}
	}
	b.hashes = make([][]uint64, len(b.leaves))
	return b
}

// takesBloom accepts ids outside of lists. An int is left out, since it may become
// a long, and an engine would then look for the hash of other bytes.
func takesBloom(leaf *column.Node) bool {
	return leaf.Rep == 0 && (leaf.Kind == column.String || leaf.Kind == column.Binary || leaf.Kind == column.Long)
}

// add takes the values of a page group.
func (b *blooms) add(vectors []column.Vector) {
	for n, leaf := range b.leaves {
		v := &vectors[leaf]
		for _, number := range v.Numbers {
			b.hashes[n] = append(b.hashes[n], xxhash.Sum64Uint64(uint64(number)))
		}
		for i := range len(v.Offsets) - 1 {
			b.hashes[n] = append(b.hashes[n], xxhash.Sum64(v.At(i)))
		}
	}
}

// endRowGroup builds the filters, and checks that they have every value: one that
// lacks a value would hide its rows from queries.
func (b *blooms) endRowGroup() error {
	var filters []bloomFilter
	for n, leaf := range b.leaves {
		hashes := b.hashes[n]
		b.hashes[n] = hashes[:0]
		if len(hashes) == 0 {
			continue
		}
		filter := make(bloom.SplitBlockFilter, bloom.NumSplitBlocksOf(countDistinct(hashes), bloomBits))
		filter.InsertBulk(hashes)
		header := format.BloomFilterHeader{
			NumBytes:    int32(len(filter.Bytes())),
			Algorithm:   format.BloomFilterAlgorithm{Value: &format.SplitBlockAlgorithm{}},
			Hash:        format.BloomFilterHash{Value: &format.XxHash{}},
			Compression: format.BloomFilterCompression{Value: &format.BloomFilterUncompressed{}},
		}
		data := must(thrift.Marshal(&compact, &header))
		checksum := crc32.Update(crc32.Checksum(data, castagnoli), castagnoli, filter.Bytes())
		if slices.ContainsFunc(hashes, func(hash uint64) bool { return !filter.Check(hash) }) {
			return errors.New("a bloom filter lacks a value")
		}
		filters = append(filters, bloomFilter{leaf, append(data, filter.Bytes()...), checksum})
	}
	b.filters = append(b.filters, filters)
	return nil
}

// countDistinct estimates how many different hashes there are, from a sample by hash.
func countDistinct(hashes []uint64) int64 {
	const sampleSize = 8 << 10
	every := uint64(1 + len(hashes)/sampleSize)
	seen := map[uint64]struct{}{}
	for _, hash := range hashes {
		if hash%every == 0 {
			seen[hash] = struct{}{}
		}
	}
	return int64(max(len(seen), 1)) * int64(every)
}

func (b *blooms) ofRowGroup(n int) []bloomFilter {
	if n >= len(b.filters) {
		return nil // the file has failed
	}
	return b.filters[n]
}

// confirm checks that stored is the filter as it was when it had every value.
func (f *bloomFilter) confirm(stored []byte) error {
	if crc32.Checksum(stored, castagnoli) != f.checksum {
		return errors.New("a bloom filter changed after it was checked")
	}
	return nil
}

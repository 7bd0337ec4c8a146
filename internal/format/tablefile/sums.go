package tablefile

// A page group's CRC is taken from the encoder's output, so it says nothing about
// the encoder or the memory that it worked in. These sums are taken from its
// input. Both are sums of hashes, so that a merge can add them up without knowing
// where rows will fall. See docs/formats/tablefile.md.

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/zeebo/xxh3"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
)

// ErrMismatch means that a new file does not read back as what was put into it.
// That is bad memory or a bug, and the file must not be used.
var ErrMismatch = errors.New("checksum mismatch")

// fileSums are those of a whole file. A file that has them also has each Run's Sum.
type fileSums struct {
	// cells covers what SQL reads. Rendering does not: a value that is kept whole
	// has typed columns too, and a shape may show only some digits of a number.
	cells uint64
	// parquet is the CRC-32C of Parquet's footer.
	parquet uint32
}

// eventHash returns what one event adds to its Run's Sum.
func eventHash(partition int32, offset record.Offset, r *record.Record) uint64 {
	var words [24]byte
	le.PutUint64(words[0:], uint64(partition))
	le.PutUint64(words[8:], uint64(offset))
	le.PutUint64(words[16:], r.Hash())
	return xxh3.Hash(words[:])
}

// cellHash changes whenever its value does. It is the finalizer of SplitMix64.
func cellHash(id int, value uint64) uint64 {
	x := value + uint64(id)*0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// summed leaves out two columns that are large, and whose whole meaning is in the events' sums.
func summed(leaf *column.Node) bool { return leaf.Lo != valueLeaf && leaf.Lo != shapeLeaf }

// sumCells returns what v's values from the given one on add to fileSums.cells.
// Neither a new column nor a wider type changes that.
func sumCells(v *column.Vector, from int) (sum uint64) {
	switch id := v.Leaf.ID; {
	case !summed(v.Leaf):
	case v.Leaf.HoldsBytes:
		for i := from; i < v.Values(); i++ {
			sum += cellHash(id, xxh3.Hash(v.At(i)))
		}
	default:
		for _, n := range v.Numbers[from:] {
			sum += cellHash(id, uint64(n))
		}
	}
	return sum
}

// sumRepeatedCells is sumCells for a column that has each of v's values so many times.
func sumRepeatedCells(v *column.Vector, times []int32) (sum uint64) {
	switch id := v.Leaf.ID; {
	case !summed(v.Leaf):
	case v.Leaf.HoldsBytes:
		for i, n := range times {
			sum += uint64(n) * cellHash(id, xxh3.Hash(v.At(i)))
		}
	default:
		for i, n := range times {
			sum += uint64(n) * cellHash(id, uint64(v.Numbers[i]))
		}
	}
	return sum
}

// CheckBatches returns an error unless batches, which were built from a run of f
// with offsets that count from its First, hold the events that the run's Sum says.
func (f *Footer) CheckBatches(run Run, batches []byte) error {
	if f.sums == nil {
		return nil
	}
	var sum uint64
	err := record.Scan(batches, func(n record.Offset, r *record.Record) error {
		sum += eventHash(run.Partition, run.First+n, r)
		return nil
	})
	if err != nil || sum != run.Sum {
		return errRunSum(run)
	}
	return nil
}

func errRunSum(run Run) error {
	return corrupt("offsets %d to %d of partition %d are not the events that were produced", run.First, run.End-1, run.Partition)
}

func (f *Footer) appendSums(dst []byte) []byte {
	dst = le.AppendUint64(dst, f.sums.cells)
	dst = le.AppendUint32(dst, f.sums.parquet)
	for _, g := range f.Groups {
		for _, r := range g.Runs {
			dst = le.AppendUint64(dst, r.Sum)
		}
	}
	return dst
}

func (f *Footer) readSums(section *envelope.Reader) {
	take := func(n int) uint64 {
		var word [8]byte
		copy(word[:], section.Take(n))
		return binary.LittleEndian.Uint64(word[:])
	}
	f.sums = &fileSums{cells: take(8), parquet: uint32(take(crc32.Size))}
	for _, g := range f.Groups {
		for i := range g.Runs {
			g.Runs[i].Sum = take(8)
		}
	}
}

// groupSums are what a page group of a file without sums would have had.
type groupSums struct {
	runs  map[int32]uint64 // by partition
	cells uint64
}

// sumGroup works out a page group's sums from its rows.
func (d *decoder) sumGroup(f *Footer, group int, data []byte) (groupSums, error) {
	b, err := d.decode(f, group, data)
	if err != nil {
		return groupSums{}, err
	}
	sums := groupSums{runs: map[int32]uint64{}}
	for i := range b.vectors {
		sums.cells += sumCells(&b.vectors[i], 0)
	}
	rows := newRowReader(b)
	for _, run := range f.Groups[group].Runs {
		found, err := rows.readRun(run, nil)
		if err != nil {
			return groupSums{}, err
		}
		sums.runs[run.Partition] = found.Sum
	}
	return sums, nil
}

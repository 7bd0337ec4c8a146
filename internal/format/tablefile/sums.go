package tablefile

// A page group's CRC is taken from the encoder's output, so it says nothing about
// the encoder or the memory that it worked in. These sums are taken from its
// input. Both are sums of hashes, so that a merge can add them up without knowing
// where rows will fall. See docs/internals/formats/tablefile.md.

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

	// sealed says that the file has the rest, as all have from format level 4.
	sealed bool
	placed uint64 // see placed.go
	body   uint32 // the CRC-32C of all that comes before the footers
}

// goldenRatio is an odd number whose multiples lie far apart.
const goldenRatio = 0x9e3779b97f4a7c15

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
	x := value + uint64(id)*goldenRatio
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

// appendCellHashes appends the cellHash of each of v's values.
func appendCellHashes(dst []uint64, v *column.Vector) []uint64 {
	id := v.Leaf.ID
	for _, n := range v.Numbers {
		dst = append(dst, cellHash(id, uint64(n)))
	}
	for i := range len(v.Offsets) - 1 {
		dst = append(dst, cellHash(id, xxh3.Hash(v.At(i))))
	}
	return dst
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

func (s *fileSums) appendSeal(dst []byte) []byte {
	return le.AppendUint32(le.AppendUint64(dst, s.placed), s.body)
}

func (s *fileSums) readSeal(section *envelope.Reader) {
	s.sealed = true
	s.placed = takeWord(section, 8)
	s.body = uint32(takeWord(section, crc32.Size))
}

func takeWord(section *envelope.Reader, bytes int) uint64 {
	var word [8]byte
	copy(word[:], section.Take(bytes))
	return binary.LittleEndian.Uint64(word[:])
}

func (f *Footer) readSums(section *envelope.Reader) {
	f.sums = &fileSums{cells: takeWord(section, 8), parquet: uint32(takeWord(section, crc32.Size))}
	for _, g := range f.Groups {
		for i := range g.Runs {
			g.Runs[i].Sum = takeWord(section, 8)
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

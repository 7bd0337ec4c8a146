package tablefile

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go/encoding/rle"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/base/headroom"
	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

const (
	maxPageBytes = 1 << 30
	// maxDecoderSchemas is how many schemas a decoder keeps vectors for.
	maxDecoderSchemas = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

var errPage = errors.New("malformed page")

// A decoder reverses an encoder.
type decoder struct {
	zstd                           *zstd.Decoder
	batches                        map[string]*batch // by Footer.schema
	dictionary, scratch, trimmed   column.Vector
	shared                         column.Vector
	columns                        []storedColumn // of the open page group
	stretchBytes                   []int          // what each column's stretch decompressed to
	int32s                         []int32
	readBack                       column.Vector // one column of a new file
	picked                         column.Vector // see pickUsed
	hashes, distinctHashes, hashAt []uint64      // see hashPicked
	used                           []bool
	picks                          []int32
	page                           []byte
}

// A batch is one decoded page group.
type batch struct {
	tree     *column.Tree
	enums    []shred.Enum
	vectors  []column.Vector
	renderer *shred.Renderer
}

var decoders = sync.Pool{New: func() any {
	return &decoder{
		zstd:       must(zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxPageBytes))),
		batches:    map[string]*batch{},
		dictionary: column.Vector{Offsets: []uint32{0}},
		scratch:    column.Vector{Offsets: []uint32{0}},
		shared:     column.Vector{Offsets: []uint32{0}},
		trimmed:    column.Vector{Offsets: []uint32{0}},
		readBack:   column.Vector{Offsets: []uint32{0}},
		picked:     column.Vector{Offsets: []uint32{0}},
	}
}}

// decode checks and decodes a page group. The batch lasts until the next call.
func (d *decoder) decode(f *Footer, group int, data []byte) (*batch, error) {
	b, err := d.open(f, group, data)
	if err != nil {
		return nil, err
	}
	return b, d.readColumns(f, group, b)
}

// open checks a page group, and returns a batch that has its columns.
func (d *decoder) open(f *Footer, group int, data []byte) (*batch, error) {
	columns, ok := f.Groups[group].split(d.columns[:0], data)
	if !ok {
		return nil, corrupt("page group %d fails its checksum", group)
	}
	return d.openColumns(f.schema, columns)
}

func (d *decoder) openColumns(schema string, columns []storedColumn) (*batch, error) {
	b, err := d.batchFor(schema)
	if err != nil {
		return nil, corrupt("the footer's schema: %v", err)
	}
	if len(columns) != len(b.vectors) {
		return nil, corrupt("a page group has %d columns, and its schema %d", len(columns), len(b.vectors))
	}
	d.columns = append(d.columns[:0], columns...)
	d.stretchBytes = slices.Grow(d.stretchBytes[:0], len(columns))[:len(columns)]
	return b, nil
}

// release returns d to its pool, where it must not keep what it read in memory.
func (d *decoder) release() {
	clear(d.columns[:cap(d.columns)])
	decoders.Put(d)
}

// readColumns fills b from the open page group.
func (d *decoder) readColumns(f *Footer, group int, b *batch) error {
	defer headroom.Expect(f.Groups[group].memory).Done()
	for i := range b.vectors {
		indexes, err := d.readColumn(f, group, &b.vectors[i])
		if err != nil {
			return err
		}
		if indexes != nil {
			b.vectors[i].AppendPicked(&d.dictionary, indexes)
		}
	}
	return nil
}

// readColumn fills v from its column of the open page group. If it returns indexes,
// v has only the levels, and the values are those of d.dictionary.
func (d *decoder) readColumn(f *Footer, group int, v *column.Vector) (indexes []int32, err error) {
	indexes, err = d.readStored(v)
	if rows := f.Groups[group].Rows(); err == nil && rowsIn(v) != rows {
		err = fmt.Errorf("%d rows where the footer has %d", rowsIn(v), rows)
	}
	if err != nil {
		return nil, corrupt("page group %d, column %s: %v", group, v.Leaf.Name, err)
	}
	return indexes, nil
}

func rowsIn(v *column.Vector) int {
	if v.Leaf.Rep == 0 {
		return len(v.Def)
	}
	return column.Count(v.Rep, 0)
}

func (d *decoder) batchFor(encoded string) (*batch, error) {
	if b := d.batches[encoded]; b != nil {
		return b, nil
	}
	s, err := d.parseSchema(encoded)
	if err != nil {
		return nil, err
	}
	tree, err := column.NewTree(Layout{Typed: s.Typed, Extra: s.Extra}.Columns())
	if err != nil {
		return nil, err
	}
	b := &batch{tree: tree, enums: s.Enums, vectors: column.NewVectors(tree)}
	b.renderer = shred.NewRenderer(tree, s.Enums, b.vectors)
	for other := range d.batches {
		if len(d.batches) >= maxDecoderSchemas {
			delete(d.batches, other)
		}
	}
	d.batches[encoded] = b
	return b, nil
}

func (d *decoder) parseSchema(encoded string) (s schema, _ error) {
	text, err := d.zstd.DecodeAll([]byte(encoded), nil)
	if err == nil {
		err = json.Unmarshal(text, &s)
	}
	return s, err
}

// readStored is readColumn without a footer.
func (d *decoder) readStored(v *column.Vector) (indexes []int32, err error) {
	stored := &d.columns[v.Leaf.Lo]
	v.Reset()
	if err := d.readDictionary(&d.dictionary, v.Leaf, stored.stretch, stored.stretchEntries); err != nil {
		return nil, err
	}
	d.stretchBytes[v.Leaf.Lo] = len(d.page)

	header, body, rest, err := cutPage(stored.page)
	if err != nil || header.dictionary || header.entries <= 0 || len(rest) > 0 {
		return nil, errPage
	}
	if d.page, err = d.zstd.DecodeAll(body, d.page[:0]); err != nil {
		return nil, err
	}
	page := d.page
	if v.Leaf.Rep > 0 {
		if v.Rep, page, err = readLevels(v.Rep, page, v.Leaf.Rep, header.entries); err != nil {
			return nil, err
		}
	}
	if v.Leaf.Def == 0 {
		v.Def = append(v.Def, make([]uint8, header.entries)...)
	} else if v.Def, page, err = readLevels(v.Def, page, v.Leaf.Def, header.entries); err != nil {
		return nil, err
	}
	n := column.Count(v.Def, v.Leaf.Def)
	if header.encoding == format.RLEDictionary {
		return d.readIndexes(page, n, stored)
	}
	if err = d.readValues(page, v, header.encoding, n); err == nil && v.Values() != n {
		err = errPage
	}
	return nil, err
}

// readDictionary fills v from some stretches, and leaves them decompressed in d.page.
func (d *decoder) readDictionary(v *column.Vector, leaf *column.Node, frames []byte, entries int) (err error) {
	v.Reset()
	v.Leaf = leaf
	if d.page, err = d.zstd.DecodeAll(frames, d.page[:0]); err != nil {
		return err
	}
	if err := readPlain(d.page, v, entries); err != nil {
		return err
	}
	// Engines count a chunk's values from its first, so one too many here would shift all later ones.
	if plainBytes(v) != len(d.page) {
		return errPage
	}
	return nil
}

// plainBytes returns what appendPlain makes of v's values, unless they are booleans.
func plainBytes(v *column.Vector) int {
	switch physicalType(v.Leaf) {
	case format.ByteArray:
		return len(v.Bytes) + 4*v.Values()
	case format.Int32, format.Float:
		return 4 * v.Values()
	}
	return len(v.Bytes) + 8*len(v.Numbers)
}

// readIndexes returns n indexes into d.dictionary, which holds the column's own
// stretch. If the page uses shared values, they are added after it.
func (d *decoder) readIndexes(page []byte, n int, stored *storedColumn) (_ []int32, err error) {
	if d.int32s, err = indexCodec.DecodeInt32(d.int32s, page); err != nil || len(d.int32s) < n {
		return nil, errors.Join(errPage, err)
	}
	indexes := d.int32s[:n]
	first, own, shared := uint32(stored.firstEntry), uint32(stored.stretchEntries), uint32(stored.sharedEntries)
	usesShared := false
	for at, i := range indexes {
		switch i := uint32(i); {
		case i-first < own:
			indexes[at] = int32(i - first)
		case i < shared:
			indexes[at] = int32(own + i)
			usesShared = true
		default:
			return nil, errPage
		}
	}
	if usesShared {
		if err := d.readDictionary(&d.shared, d.dictionary.Leaf, stored.shared, stored.sharedEntries); err != nil {
			return nil, err
		}
		d.dictionary.AppendValues(&d.shared, 0, stored.sharedEntries)
	}
	return indexes, nil
}

func readLevels(dst, page []byte, highest uint8, n int) (levels, rest []byte, err error) {
	if len(page) < 4 || int(le.Uint32(page)) > len(page)-4 {
		return dst, nil, errPage
	}
	end := 4 + int(le.Uint32(page))
	codec := rle.Encoding{BitWidth: bits.Len8(highest)}
	if dst, err = codec.DecodeLevels(dst, page[4:end]); err != nil || len(dst) < n {
		return dst, nil, errors.Join(errPage, err)
	}
	return dst[:n], page[end:], nil
}

func (d *decoder) readValues(page []byte, v *column.Vector, encoding format.Encoding, n int) (err error) {
	switch physical := physicalType(v.Leaf); {
	case encoding == format.Plain:
		return readPlain(page, v, n)
	case encoding == format.DeltaLengthByteArray && physical == format.ByteArray:
		data, offsets, err := deltaLengths.DecodeByteArray(v.Bytes, page, v.Offsets)
		if err == nil {
			v.Bytes, v.Offsets = data, offsets
		}
		return err
	case encoding == format.DeltaBinaryPacked && physical == format.Int64:
		v.Numbers, err = deltaNumbers.DecodeInt64(v.Numbers, page)
		return err
	case encoding == format.DeltaBinaryPacked && physical == format.Int32:
		d.int32s, err = deltaNumbers.DecodeInt32(d.int32s, page)
		for _, n := range d.int32s {
			v.Numbers = append(v.Numbers, int64(n))
		}
		return err
	}
	return fmt.Errorf("unexpected encoding %s", encoding)
}

func readPlain(page []byte, v *column.Vector, n int) error {
	physical := physicalType(v.Leaf)
	if physical == format.Int64 || physical == format.Double {
		if uint(n) > uint(len(page)/8) {
			return errPage
		}
		v.Numbers = slices.Grow(v.Numbers, n)[:n]
		for i := range v.Numbers {
			v.Numbers[i] = int64(le.Uint64(page[8*i:]))
		}
		return nil
	}
	for i := range n {
		switch {
		case physical == format.Boolean && i/8 < len(page):
			v.Numbers = append(v.Numbers, int64(page[i/8]>>(i%8)&1))
		case physical == format.Int32 && len(page) >= 4:
			v.Numbers, page = append(v.Numbers, int64(int32(le.Uint32(page)))), page[4:]
		case physical == format.Float && len(page) >= 4:
			double := float64(math.Float32frombits(le.Uint32(page)))
			v.Numbers, page = append(v.Numbers, int64(math.Float64bits(double))), page[4:]
		case physical == format.FixedLenByteArray && len(page) >= v.Leaf.Width:
			v.Bytes, page = append(v.Bytes, page[:v.Leaf.Width]...), page[v.Leaf.Width:]
			v.Offsets = append(v.Offsets, uint32(len(v.Bytes)))
		case physical == format.ByteArray && len(page) >= 4 && int(le.Uint32(page)) <= len(page)-4:
			end := 4 + int(le.Uint32(page))
			v.Bytes, page = append(v.Bytes, page[4:end]...), page[end:]
			v.Offsets = append(v.Offsets, uint32(len(v.Bytes)))
		default:
			return errPage
		}
	}
	return nil
}

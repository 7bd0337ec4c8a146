package tablefile

import (
	"bytes"
	"hash/crc32"
	"math"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

// FootersLength returns how many of a file's last bytes hold its two footers,
// as far as tail, the end of the file, can tell. If that is more than tail has,
// ask again with that many.
func FootersLength(tail []byte) int64 {
	have := int64(len(tail))
	need := int64(len(magic))
	for range 2 {
		if need+lengthBytes > have {
			return need + lengthBytes
		}
		need += int64(le.Uint32(tail[have-need-lengthBytes:]))
		// Parquet's length leaves out its own bytes, and Tarn's counts them.
		need += lengthBytes
	}
	return need - lengthBytes
}

// Describe works out from a file's footers alone what a manifest says of it. tail
// must be at least the last FootersLength bytes of a file of the given size.
//
// It leaves out Counts, and what Parquet's footer does not have: the bounds of
// long strings, and all statistics of a column that has a NaN.
func Describe(tail []byte, size int64) (Info, error) {
	if FootersLength(tail) > int64(len(tail)) || !bytes.HasSuffix(tail, []byte(magic)) {
		return Info{}, corrupt("its footers cannot be found")
	}
	tail = tail[int64(len(tail))-FootersLength(tail):]
	parquetEnd := len(tail) - len(magic) - lengthBytes
	parquetStart := parquetEnd - int(le.Uint32(tail[parquetEnd:]))
	f, err := ParseFooter(tail[:parquetStart])
	if err != nil {
		return Info{}, err
	}

	d := decoders.Get().(*decoder)
	defer d.release()
	b, err := d.batchFor(f.schema)
	if err != nil {
		return Info{}, corrupt("the footer's schema: %v", err)
	}
	groups, err := f.parquetGroups(tail[parquetStart:], b.tree)
	if err != nil {
		return Info{}, err
	}

	info := f.outline()
	info.Size = size
	info.Footer = Range{size - int64(len(tail)), int64(parquetStart)}
	inAppendix := f.appendixBytes(groups, len(b.tree.Leaves))
	for n, leaf := range b.tree.Leaves {
		s, complete := summarizeChunks(leaf, n, groups)
		s.size += inAppendix[n]
		stats := s.iceberg(leaf)
		if !complete && floating(leaf) {
			continue // it has NaNs, but the footer does not say how many
		}
		if !complete {
			stats.Lower, stats.Upper = nil, nil
		}
		info.Stats = append(info.Stats, stats)
		if n == commitTimeLeaf {
			info.MinCommit, info.MaxCommit = s.low/1000, s.high/1000
		}
	}
	return info, nil
}

// parquetGroups parses Parquet's footer, with the length and the magic that
// follow it, and checks that it leads engines to f's row groups and columns.
func (f *Footer) parquetGroups(footer []byte, tree *column.Tree) (_ []format.RowGroup, err error) {
	defer func() {
		if recover() != nil { // no stored bytes may stop a node, whatever the library makes of them
			err = errParquetFooter
		}
	}()
	if f.sums != nil && crc32.Checksum(footer, castagnoli) != f.sums.parquet {
		return nil, corrupt("Parquet's footer fails its checksum")
	}
	var meta format.FileMetaData
	if thrift.Unmarshal(&compact, footer[:len(footer)-len(magic)-lengthBytes], &meta) != nil {
		return nil, errParquetFooter
	}
	left := meta.RowGroups
	for _, groups := range f.rowGroups() {
		if len(left) == 0 || !describes(left[0], groups, len(tree.Leaves)) {
			return nil, errParquetFooter
		}
		left = left[1:]
	}
	isWrittenWith := func(nameOf func(*column.Node) string) bool {
		return bytes.Equal(footer, appendParquetFooter(nil, tree, nameOf, meta.RowGroups, rowsOf(f.Groups)))
	}
	// Earlier releases wrote a reserved name as it is.
	if len(left) > 0 || !isWrittenWith(parquetName) && !isWrittenWith(func(n *column.Node) string { return n.Name }) {
		return nil, errParquetFooter
	}
	return meta.RowGroups, nil
}

// summarizeChunks adds up what Parquet's footer says of the n'th column. If a
// chunk lacks its bounds, complete is false, and those of the sum mean nothing.
func summarizeChunks(leaf *column.Node, n int, groups []format.RowGroup) (sum summary, complete bool) {
	complete = true
	for _, g := range groups {
		meta := &g.Columns[n].MetaData
		s := summary{size: meta.TotalCompressedSize, entries: meta.NumValues, values: meta.NumValues - meta.Statistics.NullCount}
		if s.values > 0 && bounded(leaf) && !s.setBounds(leaf, meta.Statistics.MinValue, meta.Statistics.MaxValue) {
			complete = false
		}
		sum.add(leaf, s)
	}
	return sum, complete
}

// setBounds reverses bounds, and reports whether there were any.
func (s *summary) setBounds(leaf *column.Node, low, high []byte) bool {
	if leaf.HoldsBytes {
		s.lowBytes, s.highBytes = bytes.Clone(low), bytes.Clone(high)
		return len(low) > 0 && len(high) > 0
	}
	var lowOK, highOK bool
	s.low, lowOK = parseBound(physicalType(leaf), low)
	s.high, highOK = parseBound(physicalType(leaf), high)
	return lowOK && highOK
}

// parseBound returns a number in Parquet's plain encoding as a summary holds it.
func parseBound(physical format.Type, b []byte) (n int64, ok bool) {
	switch {
	case physical == format.Boolean && len(b) == 1:
		return int64(b[0]), true
	case physical == format.Int32 && len(b) == 4:
		return int64(int32(le.Uint32(b))), true
	case physical == format.Int64 && len(b) == 8:
		return int64(le.Uint64(b)), true
	case physical == format.Float && len(b) == 4:
		double := float64(math.Float32frombits(le.Uint32(b)))
		return ordered(int64(math.Float64bits(double))), true
	case physical == format.Double && len(b) == 8:
		return ordered(int64(le.Uint64(b))), true
	}
	return 0, false
}

// HasParquetChecksum reports whether f has the checksum of Parquet's footer, which Describe then checks.
func (f *Footer) HasParquetChecksum() bool { return f.sums != nil }

// Appendix returns where the page indexes and the bloom filters lie.
func (f *Footer) Appendix() Range { return Range{f.dataEnd(), f.appendix.length} }

// CheckAppendix holds the bytes that Appendix names against their checksum.
func (f *Footer) CheckAppendix(data []byte) error {
	if crc32.Checksum(data, castagnoli) != f.appendix.checksum {
		return corrupt("its page indexes or bloom filters fail their checksum")
	}
	return nil
}

// CheckSeal holds every byte of a whole file against its checksums, and returns what Describe does. Its writer has
// read those very bytes back, so that finds any damage since. If sealed is false, the file is too old for that: see Survey.
func CheckSeal(file []byte) (_ Info, sealed bool, _ error) {
	f, err := Open(file)
	if err != nil || f.sums == nil || !f.sums.sealed {
		return Info{}, false, err
	}
	info, err := Describe(file, int64(len(file)))
	if err != nil {
		return Info{}, true, err
	}
	if crc32.Checksum(file[:info.Footer.Offset], castagnoli) != f.sums.body {
		return Info{}, true, corrupt("it fails its checksum")
	}
	return info, true, nil
}

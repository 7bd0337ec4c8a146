package tablefile

import (
	"hash/crc32"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// appendAppendix appends the shared stretches, the page indexes and the bloom filters,
// and notes in both footers where they are.
func (f *file) appendAppendix(footer *Footer) {
	start := len(f.out)
	f.out = append(f.out, f.shared...)
	footer.placeShared()

	// add returns the place of what it appends.
	add := func(data []byte) (offset int64, length int32) {
		offset = f.end()
		f.out = append(f.out, data...)
		return offset, int32(len(data))
	}
	n := 0
	for _, groups := range footer.rowGroups() {
		columns := f.rowGroups[n].Columns
		if r := groups[0].in; r != nil {
			partitions := &columns[partitionLeaf]
			partitions.ColumnIndexOffset, partitions.ColumnIndexLength = add(partitionIndex(groups))
			offset := r.Offset
			for i := range r.chunks {
				columns[i].OffsetIndexOffset, columns[i].OffsetIndexLength = add(offsetIndex(groups, &r.chunks[i], offset))
				offset += r.chunks[i].length()
			}
		}
		for _, filter := range f.blooms.ofRowGroup(n) {
			meta := &columns[filter.leaf].MetaData
			meta.BloomFilterOffset, meta.BloomFilterLength = add(filter.data)
			f.mismatch(filter.confirm(f.out[meta.BloomFilterOffset-f.taken:]))
		}
		n++
	}

	data := f.out[start:]
	footer.appendix = appendix{length: int64(len(data)), checksum: crc32.Checksum(data, castagnoli)}
	f.mismatch(f.readBackAppendix(footer, data))
}

// offsetIndex returns Parquet's list of the pages of a chunk that begins at offset.
func offsetIndex(groups []Group, c *chunkSizes, offset int64) []byte {
	index := format.OffsetIndex{PageLocations: make([]format.PageLocation, len(groups))}
	offset += c.pageOffset(0)
	var row int64
	for i, p := range c.pages {
		index.PageLocations[i] = format.PageLocation{Offset: offset, CompressedPageSize: p.pageBytes, FirstRowIndex: row}
		offset += int64(p.pageBytes)
		row += int64(groups[i].Rows())
	}
	return must(thrift.Marshal(&compact, &index))
}

// partitionIndex returns Parquet's bounds for each page of _kafka_partition. Rows
// are in no other column's order, so other pages' bounds would skip little.
func partitionIndex(groups []Group) []byte {
	index := format.ColumnIndex{
		BoundaryOrder: format.Ascending,
		NullPages:     make([]bool, len(groups)),
		NullCounts:    make([]int64, len(groups)),
	}
	for _, g := range groups {
		first, last := g.Runs[0].Partition, g.Runs[len(g.Runs)-1].Partition
		index.MinValues = append(index.MinValues, le.AppendUint32(nil, uint32(first)))
		index.MaxValues = append(index.MaxValues, le.AppendUint32(nil, uint32(last)))
	}
	return must(thrift.Marshal(&compact, &index))
}

// appendixBytes returns what each column has in the appendix. It counts towards the
// column's size, so that the sizes in a manifest account for all the bytes before the footers.
func (f *Footer) appendixBytes(metas []format.RowGroup, leaves int) []int64 {
	bytes := make([]int64, leaves)
	for _, groups := range f.rowGroups() {
		for i := range metas[0].Columns {
			c := &metas[0].Columns[i]
			bytes[i] += int64(c.OffsetIndexLength) + int64(c.ColumnIndexLength) + int64(c.MetaData.BloomFilterLength)
			if r := groups[0].in; r != nil {
				bytes[i] += r.chunks[i].shared.Length
			}
		}
		metas = metas[1:]
	}
	return bytes
}

package query

// The manifests choose files (prune.go). Here each file is narrowed to one span of rows in
// each row group, by steps that cost more and more. A file is sorted by partition, so the
// rows of one partition, and thus of one key, are such a span.
//
// No step assumes how producers chose their partitions. A hash of the key would need no
// reading, but would miss events without a word if the producer used another.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/bloom"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// maxBloomValues are looked for in a bloom filter. With more, it would seldom rule a row group out.
const maxBloomValues = 8

// A narrowing is the rows of one file that one scan may still need.
type narrowing struct {
	*fetcher
	filters []leafFilter
	rows    []span // of each row group
}

// A leafFilter is a filter on a column that the file has.
type leafFilter struct {
	filter
	leaf   int
	values valueSet // nil unless only these can pass
}

// narrow returns the rows of each row group that a scan may need.
func (f *fetcher) narrow(ctx context.Context, s scan) ([]span, error) {
	n := &narrowing{fetcher: f, rows: make([]span, len(f.footer.groups))}
	for _, filter := range s.filters {
		if leaf, found := f.footer.leaves[filter.column.ID]; found {
			n.filters = append(n.filters, leafFilter{filter, leaf, filter.condition.only(filter.column)})
		}
	}
	n.byStatistics()
	if s.rows > 0 {
		n.byLimit(s.rows)
	}
	for _, step := range []func(context.Context) error{n.byBloomFilters, n.byPageIndex, n.byValues} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return n.rows, nil
}

// chunks yields a column's chunk in each row group that is still needed.
func (n *narrowing) chunks(leaf int) func(yield func(int, *format.ColumnChunk) bool) {
	return func(yield func(int, *format.ColumnChunk) bool) {
		for group := range n.rows {
			if !n.rows[group].empty() && !yield(group, &n.footer.groups[group].Columns[leaf]) {
				return
			}
		}
	}
}

func (n *narrowing) byStatistics() {
	for group := range n.rows {
		n.rows[group] = span{0, n.footer.groups[group].NumRows}
	}
	if n.footer.unverified {
		n.byOwnFooter()
		return
	}
	for _, f := range n.filters {
		for group, chunk := range n.chunks(f.leaf) {
			// A chunk with a NaN has no bounds, so its NaNs need no count.
			meta := &chunk.MetaData
			stats := column.Stats{
				Values: meta.NumValues, Nulls: meta.Statistics.NullCount,
				Lower: bound(f.column, meta.Type, meta.Statistics.MinValue),
				Upper: bound(f.column, meta.Type, meta.Statistics.MaxValue),
			}
			if !f.condition.mayMatch(f.column, &stats) {
				n.rows[group] = span{}
			}
		}
	}
}

// byOwnFooter is for a file of format level 1. Tarn's footer has a checksum even there,
// and knows each row group's partitions.
func (n *narrowing) byOwnFooter() {
	if len(n.own.Groups) != len(n.rows) {
		return
	}
	bound := func(r tablefile.Run) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(r.Partition)) }
	for _, f := range n.filters {
		if f.column.ID != column.PartitionID {
			continue
		}
		mayMatch := func(r tablefile.Run) bool {
			return f.condition.mayMatch(f.column, &column.Stats{Values: 1, Lower: bound(r), Upper: bound(r)})
		}
		for group := range n.rows {
			if !slices.ContainsFunc(n.own.Groups[group].Runs, mayMatch) {
				n.rows[group] = span{}
			}
		}
	}
}

func (n *narrowing) byLimit(rows int64) {
	for group := range n.rows {
		n.rows[group].end = min(n.rows[group].end, rows)
		rows -= n.rows[group].length()
	}
}

func (n *narrowing) byBloomFilters(ctx context.Context) error {
	for _, f := range n.filters {
		if f.values == nil || len(f.values) > maxBloomValues {
			continue
		}
		for group, chunk := range n.chunks(f.leaf) {
			hashes := bloomHashes(chunk, f.values)
			mayHave := len(hashes) == 0
			for _, hash := range hashes {
				if err := n.bringAppendix(ctx); err != nil {
					return err
				}
				block, err := n.read(bloomBlock(chunk, hash))
				if err != nil {
					return err
				}
				mayHave = mayHave || bloom.MakeSplitBlockFilter(block).Check(hash)
			}
			if !mayHave {
				n.rows[group] = span{}
			}
		}
	}
	return nil
}

// bloomHashes returns nil if the chunk has no filter that can be asked.
func bloomHashes(chunk *format.ColumnChunk, values valueSet) (hashes []uint64) {
	physical := chunk.MetaData.Type
	if bloomSpan(chunk).length() < bloom.BlockSize || physical != format.ByteArray && physical != format.Int64 {
		return nil
	}
	for value := range values {
		hashes = append(hashes, bloom.XXH64{}.Sum64([]byte(value)))
	}
	return hashes
}

// bloomBlock returns where Parquet's split block filter keeps a hash. The blocks follow
// a header that is shorter than one of them.
func bloomBlock(chunk *format.ColumnChunk, hash uint64) span {
	filter := bloomSpan(chunk)
	blocks := filter.length() / bloom.BlockSize
	block := int64((hash >> 32) * uint64(blocks) >> 32)
	start := filter.end - (blocks-block)*bloom.BlockSize
	return span{start, start + bloom.BlockSize}
}

// byPageIndex uses the bounds of single pages, which _kafka_partition has.
func (n *narrowing) byPageIndex(ctx context.Context) error {
	for _, f := range n.filters {
		for group, chunk := range n.chunks(f.leaf) {
			if columnIndexSpan(chunk).empty() {
				continue
			}
			if err := n.bringAppendix(ctx); err != nil {
				return err
			}
			rows, err := n.matchingPages(f, group)
			if err != nil {
				return err
			}
			n.rows[group] = n.rows[group].intersect(rows)
		}
	}
	return nil
}

// matchingPages returns the rows from the first page that may pass a filter to the last.
func (n *narrowing) matchingPages(f leafFilter, group int) (rows span, _ error) {
	chunk := &n.footer.groups[group].Columns[f.leaf]
	pages, err := n.pages(group, f.leaf)
	if err != nil {
		return span{}, err
	}
	data, err := n.read(columnIndexSpan(chunk))
	if err != nil {
		return span{}, err
	}
	var index format.ColumnIndex
	err = thrift.Unmarshal(&compact, data, &index)
	if err != nil || len(index.MinValues) != len(pages) || len(index.MaxValues) != len(pages) || len(index.NullCounts) != len(pages) {
		return span{}, errBadIndex
	}
	for i, p := range pages {
		stats := column.Stats{
			Values: p.rows.length(), Nulls: index.NullCounts[i],
			Lower: bound(f.column, chunk.MetaData.Type, index.MinValues[i]),
			Upper: bound(f.column, chunk.MetaData.Type, index.MaxValues[i]),
		}
		if f.condition.mayMatch(f.column, &stats) {
			rows = rows.hull(p.rows)
		}
	}
	return rows, nil
}

// byValues reads a column that must equal something, before the others, and looks for
// the rows where it does. This is what finds a key's partition.
func (n *narrowing) byValues(ctx context.Context) error {
	f, found := n.mostSelective()
	if !found {
		return nil
	}
	var groups []int
	var chunks []span
	for group, chunk := range n.chunks(f.leaf) {
		// It costs a round trip, and can save only the other columns.
		whole := n.rows[group].length() == n.footer.groups[group].NumRows
		if whole && n.readBytes(group) > 2*chunkSpan(chunk).length() {
			groups = append(groups, group)
			chunks = append(chunks, chunkSpan(chunk))
		}
	}
	if len(groups) == 0 {
		return nil
	}
	if err := n.bring(ctx, chunks, slackFor(totalLength(chunks)), nil); err != nil {
		return err
	}
	file, err := parquet.OpenFile(n.out, n.file.Size, parquet.SkipMagicBytes(true), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return fmt.Errorf("its footer: %w", err)
	}
	for i, group := range groups {
		if _, err := checkPages(n.out, chunks[i]); err != nil {
			return fmt.Errorf("it is damaged: %w", err)
		}
		n.rows[group], err = findValues(ctx, file.RowGroups()[group].ColumnChunks()[f.leaf], f.values)
		if err != nil {
			return fmt.Errorf("its column %s: %w", f.column.Name, err)
		}
	}
	return nil
}

// mostSelective guesses that of the columns which must equal something, the largest has the most different values.
func (n *narrowing) mostSelective() (_ leafFilter, found bool) {
	lookups := slices.DeleteFunc(slices.Clone(n.filters), func(f leafFilter) bool { return f.values == nil })
	if len(lookups) == 0 {
		return leafFilter{}, false
	}
	size := func(f leafFilter) (bytes int64) {
		for _, chunk := range n.chunks(f.leaf) {
			bytes += chunkSpan(chunk).length()
		}
		return bytes
	}
	return slices.MaxFunc(lookups, func(a, b leafFilter) int { return cmp.Compare(size(a), size(b)) }), true
}

// findValues returns the rows from the first that has one of the values to the last.
// The column is outside of lists, so it has one value or null for each row.
func findValues(ctx context.Context, chunk parquet.ColumnChunk, values valueSet) (rows span, err error) {
	pages := chunk.Pages()
	defer func() { err = cmp.Or(err, pages.Close()) }()
	buffer := make([]parquet.Value, 1024)
	var row int64
	for ctx.Err() == nil {
		page, err := pages.ReadPage()
		if errors.Is(err, io.EOF) && row == chunk.NumValues() {
			return rows, nil
		} else if err != nil {
			return span{}, err
		}
		reader := page.Values()
		for err == nil {
			var n int
			n, err = reader.ReadValues(buffer)
			for _, value := range buffer[:n] {
				if values.has(value) {
					rows = rows.hull(span{row, row + 1})
				}
				row++
			}
		}
		parquet.Release(page)
		if !errors.Is(err, io.EOF) {
			return span{}, err
		}
	}
	return span{}, ctx.Err()
}

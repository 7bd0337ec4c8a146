package query

import (
	"bufio"
	"cmp"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// A span is the bytes of a file from start up to end.
type span struct{ start, end int64 }

// A layout is a file's own schema.
type layout struct {
	hash  uint64
	names map[int]string // of the top-level columns, by field id
}

// parseFooter also returns where each top-level column lies: in one chunk for each
// leaf and row group, and all of them before end.
func parseFooter(footer []byte, rows, end int64) (*layout, map[int][]span, error) {
	var file format.FileMetaData
	if err := thrift.Unmarshal(new(thrift.CompactProtocol), footer, &file); err != nil {
		return nil, nil, err
	}
	if file.NumRows != rows || len(file.Schema) == 0 {
		return nil, nil, fmt.Errorf("it has %d rows, and the manifest says %d", file.NumRows, rows)
	}
	schema, err := thrift.Marshal(new(thrift.CompactProtocol), &format.FileMetaData{Schema: file.Schema})
	if err != nil {
		return nil, nil, err
	}
	l := &layout{xxhash.Sum64(schema), map[int]string{}}
	// The schema is a tree in preorder, and a row group has a chunk for each leaf.
	var owners []int
	owner, unseen := 0, int32(0)
	for _, node := range file.Schema[1:] {
		if unseen == 0 {
			owner, unseen = int(node.FieldID), 1
			l.names[owner] = strings.Clone(node.Name) // or it might keep the footer alive
		}
		if unseen += node.NumChildren.V - 1; node.NumChildren.V == 0 {
			owners = append(owners, owner)
		}
	}
	spans := map[int][]span{}
	for _, group := range file.RowGroups {
		if len(group.Columns) != len(owners) {
			return nil, nil, fmt.Errorf("a row group has %d columns, and the schema %d", len(group.Columns), len(owners))
		}
		for i := range group.Columns {
			chunk := &group.Columns[i].MetaData
			start := cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset)
			if size := chunk.TotalCompressedSize; start < 0 || size < 0 || size > end-start {
				return nil, nil, fmt.Errorf("it has a column of %d bytes at %d", size, start)
			}
			spans[owners[i]] = append(spans[owners[i]], span{start, start + chunk.TotalCompressedSize})
		}
	}
	return l, spans, nil
}

// checkPages compares a chunk's pages with their checksums, which DuckDB ignores.
func checkPages(file io.ReaderAt, chunk span) error {
	r := bufio.NewReader(io.NewSectionReader(file, chunk.start, chunk.end-chunk.start))
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(r))
	buffer := make([]byte, blockBytes)
	for {
		if _, err := r.Peek(1); err == io.EOF {
			return nil
		}
		var header format.PageHeader
		if err := headers.Decode(&header); err != nil {
			return fmt.Errorf("a page header of the column at byte %d: %w", chunk.start, err)
		}
		sum, size := crc32.NewIEEE(), int64(header.CompressedPageSize)
		if n, err := io.CopyBuffer(sum, io.LimitReader(r, size), buffer); err != nil {
			return err
		} else if n != size || int32(sum.Sum32()) != header.CRC {
			return fmt.Errorf("a page of the column at byte %d fails its checksum", chunk.start)
		}
	}
}

// cut returns the parts of chunks that lie before end, none too long for a request.
func cut(chunks []span, end int64) (spans []span) {
	for _, c := range chunks {
		for stop := min(c.end, end); c.start < stop; c.start += maxGetBytes {
			spans = append(spans, span{c.start, min(c.start+maxGetBytes, stop)})
		}
	}
	return spans
}

// gather sorts spans into groups that are each worth one request.
func gather(spans []span) (groups [][]span) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	first := 0
	for i := 1; i <= len(spans); i++ {
		if i == len(spans) || spans[i].start < spans[i-1].end || spans[i].start-spans[i-1].end > maxGapBytes || spans[i].end-spans[first].start > maxGetBytes {
			groups, first = append(groups, spans[first:i]), i
		}
	}
	return groups
}

// diskBytes returns the size of the blocks that the spans touch.
func diskBytes(spans ...span) (n int64) {
	slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.start, b.start) })
	var next int64 // the first block not yet counted
	for _, s := range spans {
		first := max(next, s.start/blockBytes)
		next = max(next, (s.end+blockBytes-1)/blockBytes)
		n += (next - first) * blockBytes
	}
	return n
}

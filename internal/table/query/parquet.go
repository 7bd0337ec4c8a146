package query

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

var compact thrift.CompactProtocol

// A footer is Parquet's, seen by a statement that reads only some of its columns.
type footer struct {
	groups     []format.RowGroup
	leaves     map[int]int // the place of each primitive column in a row group, by field id
	unverified bool        // its statistics must not be used

	read   []int                  // the places of those that the statement reads
	schema []format.SchemaElement // with those alone
	names  map[int]string         // of the columns in schema, by field id
}

// parseFooter checks that the file has so many rows, and that all it describes lies
// before end. reads is asked about fields at every depth; a yes is for all inside.
func parseFooter(data []byte, rows, end int64, reads func(id int) bool) (*footer, error) {
	var file format.FileMetaData
	if err := thrift.Unmarshal(&compact, data, &file); err != nil {
		return nil, err
	}
	f := &footer{groups: file.RowGroups, leaves: map[int]int{}, names: map[int]string{}}
	walk := schemaWalk{footer: f, rest: file.Schema, reads: reads}
	if err := walk.visit(0, false); err != nil {
		return nil, err
	}
	if len(f.read) == 0 {
		// DuckDB wants a column even to count rows. It will not look inside.
		f.schema = []format.SchemaElement{
			{Name: "table", NumChildren: thrift.New[int32](1)},
			{Name: "unread", Type: thrift.New(format.Int32), RepetitionType: thrift.New(format.Required)},
		}
	}

	var found int64
	for _, group := range f.groups {
		found += group.NumRows
		if len(group.Columns) != walk.seen {
			return nil, fmt.Errorf("a row group has %d columns, and the schema %d", len(group.Columns), walk.seen)
		}
		for i := range group.Columns {
			c := &group.Columns[i]
			for _, s := range []span{chunkSpan(c), columnIndexSpan(c), offsetIndexSpan(c), bloomSpan(c)} {
				if s.start < 0 || s.end < s.start || s.end > end {
					return nil, fmt.Errorf("it has a column from byte %d to %d", s.start, s.end)
				}
			}
		}
	}
	if found != rows {
		return nil, fmt.Errorf("it has %d rows, and the manifest says %d", found, rows)
	}
	return f, nil
}

// A schemaWalk goes through a schema, which is a tree in preorder. A row group has a
// chunk for each leaf.
type schemaWalk struct {
	*footer
	rest  []format.SchemaElement
	reads func(id int) bool
	seen  int // leaves
}

// visit takes the next node and all below it, and keeps what leads to a leaf that is read.
func (w *schemaWalk) visit(depth int, read bool) error {
	if len(w.rest) == 0 {
		return errors.New("its schema is cut short")
	}
	node, place := w.rest[0], len(w.schema)
	w.rest = w.rest[1:]
	w.schema = append(w.schema, node)
	id := int(node.FieldID)
	read = read || depth > 0 && w.reads(id)

	leavesBefore := len(w.read)
	if node.NumChildren.V == 0 {
		w.leaves[id] = w.seen
		if read {
			w.read = append(w.read, w.seen)
		}
		w.seen++
	}
	for range node.NumChildren.V {
		before := len(w.schema)
		if err := w.visit(depth+1, read); err != nil {
			return err
		}
		if len(w.schema) == before {
			w.schema[place].NumChildren.V--
		}
	}

	if len(w.read) == leavesBefore {
		w.schema = w.schema[:place]
	} else if id != 0 {
		w.names[id] = node.Name
	}
	return nil
}

func chunkSpan(c *format.ColumnChunk) span {
	start := cmp.Or(c.MetaData.DictionaryPageOffset, c.MetaData.DataPageOffset)
	return span{start, start + c.MetaData.TotalCompressedSize}
}

func columnIndexSpan(c *format.ColumnChunk) span {
	return span{c.ColumnIndexOffset, c.ColumnIndexOffset + int64(c.ColumnIndexLength)}
}

func offsetIndexSpan(c *format.ColumnChunk) span {
	return span{c.OffsetIndexOffset, c.OffsetIndexOffset + int64(c.OffsetIndexLength)}
}

func bloomSpan(c *format.ColumnChunk) span {
	return span{c.MetaData.BloomFilterOffset, c.MetaData.BloomFilterOffset + int64(c.MetaData.BloomFilterLength)}
}

// bound turns one of Parquet's bounds into Iceberg's. They differ only for a decimal
// that is stored as an integer.
func bound(c *column.Column, physical format.Type, value []byte) []byte {
	if c.Kind == column.Decimal && (physical == format.Int32 || physical == format.Int64) {
		value = slices.Clone(value)
		slices.Reverse(value)
	}
	return value
}

// A page is one data page of a chunk.
type page struct{ bytes, rows span }

// parsePages reads the offset index of a chunk that has so many rows. The pages that it
// returns follow each other, from the first row and data page to the last.
func parsePages(data []byte, c *format.ColumnChunk, rows int64) ([]page, error) {
	var index format.OffsetIndex
	if err := thrift.Unmarshal(&compact, data, &index); err != nil {
		return nil, err
	}
	pages := make([]page, len(index.PageLocations))
	end := page{bytes: span{start: chunkSpan(c).end}, rows: span{start: rows}}
	for i, location := range slices.Backward(index.PageLocations) {
		p := page{span{location.Offset, end.bytes.start}, span{location.FirstRowIndex, end.rows.start}}
		if p.rows.empty() || p.bytes.empty() || p.bytes.length() != int64(location.CompressedPageSize) {
			return nil, errBadIndex
		}
		pages[i] = p
		end = p
	}
	if end.rows.start != 0 || end.bytes.start != c.MetaData.DataPageOffset {
		return nil, errBadIndex
	}
	return pages, nil
}

var errBadIndex = errors.New("a page index does not fit its column")

// checkPages compares pages with their checksums, which DuckDB ignores. It returns how
// many values they have.
func checkPages(file io.ReaderAt, pages span) (values int64, _ error) {
	r := bufio.NewReader(io.NewSectionReader(file, pages.start, pages.length()))
	headers := thrift.NewDecoder(compact.NewReader(r))
	buffer := make([]byte, min(pages.length(), copyBufferBytes)+1)
	for {
		if _, err := r.Peek(1); err == io.EOF {
			return values, nil
		}
		var header format.PageHeader
		if err := headers.Decode(&header); err != nil {
			return 0, fmt.Errorf("a page header of the column at byte %d: %w", pages.start, err)
		}
		sum, size := crc32.NewIEEE(), int64(header.CompressedPageSize)
		n, err := io.CopyBuffer(sum, io.LimitReader(r, size), buffer)
		if err != nil {
			return 0, err
		}
		if n != size || int32(sum.Sum32()) != header.CRC {
			return 0, fmt.Errorf("a page of the column at byte %d fails its checksum", pages.start)
		}
		values += int64(header.DataPageHeader.V.NumValues)
	}
}

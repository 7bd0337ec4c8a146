package query

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

// An extract is what DuckDB sees of a file: its local copy, made longer by a new footer
// that has only the rows and columns that were fetched. So DuckDB can never read a hole,
// however its own skipping differs from ours.
//
//	the copy, with holes | chunks that were cut down to some of their pages | the new footer
//
// Whole chunks stay where they are. The next statement replaces all that follows the copy.
type extract struct {
	*local
	rows   int64
	schema uint64         // a hash
	names  map[int]string // of its columns at any depth, by field id
}

// These are the parts of Parquet's footer that DuckDB needs. The library's own types
// cannot leave out a chunk's count of nulls, which is unknown once it is cut.
type (
	extractFooter struct {
		Version int32                  `thrift:"1,required"`
		Schema  []format.SchemaElement `thrift:"2,required"`
		Rows    int64                  `thrift:"3,required"`
		Groups  []extractGroup         `thrift:"4,required"`
	}
	extractGroup struct {
		Chunks []extractChunk `thrift:"1,required"`
		Bytes  int64          `thrift:"2,required"`
		Rows   int64          `thrift:"3,required"`
	}
	extractChunk struct {
		Unused int64     `thrift:"2,required"`
		Meta   chunkMeta `thrift:"3,required"`
	}
	chunkMeta struct {
		Type             format.Type             `thrift:"1,required"`
		Encodings        []format.Encoding       `thrift:"2,required"`
		Path             []string                `thrift:"3,required"`
		Codec            format.CompressionCodec `thrift:"4,required"`
		Values           int64                   `thrift:"5,required"`
		PlainBytes       int64                   `thrift:"6,required"`
		StoredBytes      int64                   `thrift:"7,required"`
		DataOffset       int64                   `thrift:"9,required"`
		DictionaryOffset int64                   `thrift:"11,optional"`
		Statistics       *format.Statistics      `thrift:"12,optional"`
	}
)

// A selection is the rows of one row group that go into an extract.
type selection struct {
	group int
	rows  span
	data  []span // for each column that is read, the data pages with exactly those rows
}

// extract fetches at least the given rows of each row group.
func (f *fetcher) extract(ctx context.Context, rows []span) (extract, error) {
	selections, err := f.selectPages(ctx, rows)
	if err != nil {
		return extract{}, err
	}
	var wanted []span
	var wholeBytes int64
	for _, s := range selections {
		wholeBytes += f.readBytes(s.group)
		for i, leaf := range f.footer.read {
			wanted = append(wanted, dictionarySpan(&f.footer.groups[s.group].Columns[leaf]), s.data[i])
		}
	}
	progress := f.meter.beginFile()
	if err := f.bring(ctx, wanted, slackFor(wholeBytes), progress.add); err != nil {
		return extract{}, err
	}

	e, err := f.writeExtract(selections)
	if err != nil {
		return extract{}, err
	}
	progress.finish(Work{RowGroups: len(selections), SkippedRowGroups: len(rows) - len(selections), Rows: e.rows})
	return e, nil
}

// slackFor returns how much may be fetched in vain, to save requests, where an engine
// that reads whole chunks would fetch so many bytes.
func slackFor(chunkBytes int64) int64 { return chunkBytes / 2 }

func dictionarySpan(c *format.ColumnChunk) span {
	return span{chunkSpan(c).start, c.MetaData.DataPageOffset}
}

// readBytes returns the size of a row group's columns that the statement reads.
func (f *fetcher) readBytes(group int) (bytes int64) {
	for _, leaf := range f.footer.read {
		bytes += chunkSpan(&f.footer.groups[group].Columns[leaf]).length()
	}
	return bytes
}

// hasOffsetIndexes reports whether any columns are read, and all of them have one.
func (f *fetcher) hasOffsetIndexes(group int) bool {
	lacks := func(leaf int) bool { return offsetIndexSpan(&f.footer.groups[group].Columns[leaf]).empty() }
	return len(f.footer.read) > 0 && !slices.ContainsFunc(f.footer.read, lacks)
}

// pages reads an offset index that has been brought.
func (f *fetcher) pages(group, leaf int) ([]page, error) {
	g := &f.footer.groups[group]
	data, err := f.read(offsetIndexSpan(&g.Columns[leaf]))
	if err != nil {
		return nil, err
	}
	return parsePages(data, &g.Columns[leaf], g.NumRows)
}

// selectPages widens spans of rows to whole pages, or to the row group if it has no index.
func (f *fetcher) selectPages(ctx context.Context, rows []span) (selections []selection, _ error) {
	for group, r := range rows {
		if r.empty() {
			continue
		}
		s := f.wholeGroup(group)
		if r.length() < s.rows.length() && f.hasOffsetIndexes(group) {
			err := f.bringAppendix(ctx)
			if err != nil {
				return nil, err
			}
			if s, err = f.somePages(group, r); err != nil {
				return nil, err
			}
		}
		selections = append(selections, s)
	}
	return selections, nil
}

func (f *fetcher) wholeGroup(group int) selection {
	g := &f.footer.groups[group]
	s := selection{group: group, rows: span{0, g.NumRows}}
	for _, leaf := range f.footer.read {
		c := &g.Columns[leaf]
		s.data = append(s.data, span{c.MetaData.DataPageOffset, chunkSpan(c).end})
	}
	return s
}

func (f *fetcher) somePages(group int, rows span) (selection, error) {
	s := selection{group: group}
	for i, leaf := range f.footer.read {
		pages, err := f.pages(group, leaf)
		if err != nil {
			return selection{}, err
		}
		var run page
		for _, p := range pages {
			if !p.rows.intersect(rows).empty() {
				run = page{run.bytes.hull(p.bytes), run.rows.hull(p.rows)}
			}
		}
		// Tarn cuts all columns at the same rows. Others could not be put side by side.
		if i > 0 && run.rows != s.rows {
			return f.wholeGroup(group), nil
		}
		s.rows = run.rows
		s.data = append(s.data, run.bytes)
	}
	return s, nil
}

// writeExtract checks the pages that have been brought, and writes what follows the copy.
func (f *fetcher) writeExtract(selections []selection) (extract, error) {
	schema, err := thrift.Marshal(&compact, &extractFooter{Schema: f.footer.schema})
	if err != nil {
		return extract{}, err
	}
	e := extract{local: f.local, schema: xxhash.Sum64(schema), names: f.footer.names}
	if len(selections) == 0 {
		return e, nil
	}

	footer := extractFooter{Version: 1, Schema: f.footer.schema}
	end := f.file.Size
	var moves []span
	for _, s := range selections {
		group := extractGroup{Rows: s.rows.length()}
		for i, leaf := range f.footer.read {
			c := &f.footer.groups[s.group].Columns[leaf]
			meta, err := f.checkChunk(c, s.data[i])
			if err != nil {
				return extract{}, fmt.Errorf("it is damaged: %w", err)
			}
			if f.footer.unverified {
				meta.Statistics = nil
			}
			if meta.StoredBytes < chunkSpan(c).length() {
				// DuckDB wants a chunk's pages straight after its dictionary.
				moves = append(moves, dictionarySpan(c), s.data[i])
				meta.cutAndMove(end, dictionarySpan(c).length())
				end += meta.StoredBytes
			}
			group.Chunks = append(group.Chunks, extractChunk{Meta: meta})
		}
		if len(group.Chunks) == 0 {
			unread := chunkMeta{Type: format.Int32, Path: []string{f.footer.schema[1].Name}, Values: group.Rows, DataOffset: int64(len(parquetMagic))}
			group.Chunks = []extractChunk{{Meta: unread}}
		}
		footer.Groups = append(footer.Groups, group)
		footer.Rows += group.Rows
	}
	e.rows = footer.Rows
	return e, f.appendToCopy(moves, &footer)
}

// checkChunk checks a chunk's dictionary and some of its data pages, and describes the two.
func (f *fetcher) checkChunk(c *format.ColumnChunk, data span) (chunkMeta, error) {
	if _, err := checkPages(f.out, dictionarySpan(c)); err != nil {
		return chunkMeta{}, err
	}
	values, err := checkPages(f.out, data)
	m := &c.MetaData
	return chunkMeta{
		Type: m.Type, Encodings: m.Encoding, Path: m.PathInSchema, Codec: m.Codec, Statistics: &m.Statistics,
		Values: values, PlainBytes: m.TotalUncompressedSize, StoredBytes: dictionarySpan(c).length() + data.length(),
		DataOffset: m.DataPageOffset, DictionaryOffset: m.DictionaryPageOffset,
	}, err
}

// cutAndMove describes some of a chunk's pages, which now begin at offset.
func (m *chunkMeta) cutAndMove(offset, dictionaryBytes int64) {
	m.Statistics = nil
	m.DataOffset = offset + dictionaryBytes
	if dictionaryBytes > 0 {
		m.DictionaryOffset = offset
	}
}

// appendToCopy replaces all that follows the copy with some of its own spans, and a footer.
func (f *fetcher) appendToCopy(moves []span, footer *extractFooter) error {
	end, err := thrift.Marshal(&compact, footer)
	if err != nil {
		return err
	}
	end = binary.LittleEndian.AppendUint32(end, uint32(len(end)))
	end = append(end, parquetMagic...)

	needed := totalLength(moves) + int64(len(end)) + blockBytes
	if needed > f.local.extractBytes {
		if err := f.cache.grant(f.local, needed-f.local.extractBytes); err != nil {
			return err
		}
		f.local.extractBytes = needed
	}
	if err := f.out.Truncate(f.file.Size); err != nil {
		return err
	}
	w := io.NewOffsetWriter(f.out, f.file.Size)
	for _, s := range moves {
		if _, err := io.Copy(w, io.NewSectionReader(f.out, s.start, s.length())); err != nil {
			return err
		}
	}
	_, err = w.Write(end)
	return err
}

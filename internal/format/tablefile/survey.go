package tablefile

import (
	"bytes"
	"hash/crc32"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
)

// Survey checks all of a whole file: its checksums, that its rows render to the
// events that were produced, and that Parquet's footer is true. It works out the
// file's Info from the rows, to be held against what an index or a manifest says,
// but leaves out Counts and the columns' Bytes.
func Survey(file []byte) (Info, error) { return SurveyEvents(file, nil) }

// SurveyEvents is Survey, and shows each event to visit as Decode does.
func SurveyEvents(file []byte, visit func(*Event) error) (Info, error) {
	f, err := Open(file)
	if err != nil {
		return Info{}, err
	}
	if len(f.Groups) == 0 {
		return Info{}, corrupt("it has no rows")
	}
	if !bytes.HasPrefix(file, []byte(magic)) {
		return Info{}, corrupt("it does not begin as Parquet does")
	}

	d := decoders.Get().(*decoder)
	defer d.release()
	var s survey
	for first, groups := range f.rowGroups() {
		for i := range groups {
			b, err := d.open(f, first+i, groups[i].Of(file))
			if err != nil {
				return Info{}, err
			}
			if err := s.addGroup(d, f, first+i, b, visit); err != nil {
				return Info{}, err
			}
		}
		if err := s.checkChunks(groups[0].in, file); err != nil {
			return Info{}, err
		}
		s.endRowGroup()
	}
	if crc32.Checksum(Range{f.dataEnd(), f.appendix.length}.Of(file), castagnoli) != f.appendix.checksum {
		return Info{}, corrupt("its page indexes and bloom filters fail their checksum")
	}
	end := len(file) - len(magic) - lengthBytes
	parquetStart := end - int(le.Uint32(file[end:]))
	info, err := s.finish(f, file[parquetStart:])
	if err != nil {
		return Info{}, err
	}
	info.Size = int64(len(file))
	info.Footer.Offset = f.dataEnd() + f.appendix.length
	info.Footer.Length = int64(parquetStart) - info.Footer.Offset
	return info, nil
}

// A survey is what a file's page groups have shown so far.
type survey struct {
	tree   *column.Tree
	chunks [][]summary // by row group, and then by column
	cells  uint64
	placer placer

	// For each column of the row group that has not ended.
	open         []summary
	dictionaries []dictionarySizes
}

// dictionarySizes is what a chunk's pages have taken its dictionary for.
type dictionarySizes struct {
	plainBytes, entries int
	sharedEntries       int
}

// addGroup decodes and renders the next page group, which d has opened, into b.
func (s *survey) addGroup(d *decoder, f *Footer, group int, b *batch, visit func(*Event) error) error {
	s.beginGroup(b.tree, f.Groups[group].Runs)
	for i := range b.vectors {
		if err := s.addColumn(d, f, group, &b.vectors[i], true); err != nil {
			return err
		}
	}
	return f.readRuns(b, group, nil, visit)
}

func (s *survey) beginGroup(tree *column.Tree, runs []Run) {
	s.tree = tree
	s.placer.addRuns(runs)
	if s.open == nil {
		s.open = make([]summary, len(tree.Leaves))
		s.dictionaries = make([]dictionarySizes, len(tree.Leaves))
	}
}

// addColumn decodes the next column of the page group that d has opened into v.
// Unless it needsValues, v may get only the levels.
func (s *survey) addColumn(d *decoder, f *Footer, group int, v *column.Vector, needsValues bool) error {
	indexes, err := d.readColumn(f, group, v)
	if err != nil {
		return err
	}
	i := v.Leaf.Lo
	s.dictionaries[i].plainBytes += d.stretchBytes[i]
	s.dictionaries[i].entries += d.columns[i].stretchEntries
	s.dictionaries[i].sharedEntries = d.columns[i].sharedEntries

	var page summary
	if indexes == nil {
		page = summarize(len(v.Def), v.Values(), v)
		d.hashes = appendCellHashes(d.hashes[:0], v)
	} else {
		// A value that repeats is hashed and compared only once.
		distinct := d.pickUsed(indexes)
		page = summarize(len(v.Def), len(indexes), distinct)
		d.hashPicked(distinct, indexes)
		if needsValues || page.nans > 0 {
			v.AppendPicked(&d.dictionary, indexes)
		}
		if page.nans > 0 {
			page = summarize(len(v.Def), len(indexes), v) // which counts each NaN
		}
	}
	s.open[i].add(v.Leaf, page)

	s.placer.addColumn(v, d.hashes)
	if summed(v.Leaf) {
		var cells uint64
		for _, h := range d.hashes {
			cells += h
		}
		s.cells += cells
	}
	return nil
}

// hashPicked sets d.hashes to those of the values that indexes pick, given what pickUsed returned.
func (d *decoder) hashPicked(distinct *column.Vector, indexes []int32) {
	d.distinctHashes = appendCellHashes(d.distinctHashes[:0], distinct)
	byIndex := d.distinctHashes
	if distinct != &d.dictionary {
		d.hashAt = slices.Grow(d.hashAt[:0], len(d.used))[:len(d.used)]
		for n, i := range d.picks {
			d.hashAt[i] = d.distinctHashes[n]
		}
		byIndex = d.hashAt
	}
	hashes := slices.Grow(d.hashes[:0], len(indexes))[:len(indexes)]
	for n, i := range indexes {
		hashes[n] = byIndex[i]
	}
	d.hashes = hashes
}

// pickUsed returns those values of d.dictionary that indexes pick. They last until the next column is read.
func (d *decoder) pickUsed(indexes []int32) *column.Vector {
	d.used = append(d.used[:0], make([]bool, d.dictionary.Values())...)
	used := d.used
	for _, i := range indexes {
		used[i] = true
	}
	if !slices.Contains(used, false) {
		return &d.dictionary
	}
	d.picks = d.picks[:0]
	for i := range used {
		if used[i] {
			d.picks = append(d.picks, int32(i))
		}
	}
	d.picked.Reset()
	d.picked.Leaf = d.dictionary.Leaf
	d.picked.AppendPicked(&d.dictionary, d.picks)
	return &d.picked
}

func (s *survey) endRowGroup() {
	s.chunks = append(s.chunks, s.open)
	s.open, s.dictionaries = nil, nil
}

// checkChunks checks the bytes of the open row group that only engines read. A row
// group of one page group has none, and r is then nil.
func (s *survey) checkChunks(r *rowGroup, file []byte) error {
	if r == nil {
		return nil
	}
	at := Range{Offset: r.Offset}
	for i := range r.chunks {
		c := &r.chunks[i]
		at = Range{at.end(), c.length()}
		if err := c.checkDictionary(at.Of(file), c.shared.Of(file), s.dictionaries[i]); err != nil {
			return err
		}
	}
	return nil
}

// checkDictionary makes sure that an engine finds in a chunk's dictionary what Tarn finds in its
// stretches, and in the copy of the shared ones.
func (c *chunkSizes) checkDictionary(chunk, shared []byte, read dictionarySizes) error {
	stored, entries := c.dictionary(len(c.pages))
	body := chunk[c.headerBytes:][:stored]
	var header []byte
	if entries > 0 {
		want := pageHeader{dictionary: true, entries: entries, plainBytes: read.plainBytes, storedBytes: int(stored)}
		header = want.append(nil, crc32.ChecksumIEEE(body))
	}
	sameEntries := entries == read.entries && c.sharedEntries == read.sharedEntries
	if !sameEntries || !bytes.Equal(chunk[:c.headerBytes], header) || !bytes.HasPrefix(body, shared) {
		return corrupt("a dictionary page is not what its stretches say")
	}
	return nil
}

// finish holds the rows against both footers, and returns their Info, without
// Size and Footer.
func (s *survey) finish(f *Footer, parquetFooter []byte) (Info, error) {
	if f.sums != nil && (f.sums.cells != s.cells || f.sums.sealed && f.sums.placed != s.placer.sum) {
		return Info{}, corrupt("its columns have other values than when they were filled")
	}
	groups, err := f.parquetGroups(parquetFooter, s.tree)
	if err != nil {
		return Info{}, err
	}
	info := f.outline()
	for n, leaf := range s.tree.Leaves {
		var whole summary
		for i, chunks := range s.chunks {
			said, is := &groups[i].Columns[n].MetaData, chunks[n].parquet(leaf)
			sameBounds := bytes.Equal(said.Statistics.MinValue, is.MinValue) && bytes.Equal(said.Statistics.MaxValue, is.MaxValue)
			if !sameBounds || said.Statistics.NullCount != is.NullCount || said.NumValues != chunks[n].entries {
				return Info{}, errParquetFooter
			}
			whole.add(leaf, chunks[n])
		}
		info.Stats = append(info.Stats, whole.iceberg(leaf))
		if n == commitTimeLeaf {
			info.MinCommit, info.MaxCommit = whole.low/1000, whole.high/1000
		}
	}
	return info, nil
}

var errParquetFooter = corrupt("Parquet's footer does not describe its rows")

// describes reports whether Parquet's footer leads an engine to a row group's bytes.
func describes(meta format.RowGroup, groups []Group, leaves int) bool {
	r, whole := groups[0].in, groups[0].rowGroup()
	if len(meta.Columns) != leaves || r != nil && len(r.chunks) != leaves {
		return false
	}
	at := whole.Offset
	for i := range meta.Columns {
		chunk := &meta.Columns[i].MetaData
		if chunk.DataPageOffset != at && chunk.DictionaryPageOffset != at {
			return false
		}
		if r != nil && chunk.DataPageOffset != at+r.chunks[i].pageOffset(0) {
			return false
		}
		at += chunk.TotalCompressedSize
	}
	return at == whole.end() && meta.NumRows == rowsOf(groups)
}

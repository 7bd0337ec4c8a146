package tablefile

// SQL engines pay a request for each column of each row group, and want row groups
// of a million rows. A consumer wants one partition, and must not pay for the rest.
// So the two read different units of the same bytes: a row group's column chunks are
// cut into pages at the same rows, and Tarn reads a page group, one page of each.
//
// Parquet allows a chunk one dictionary, which would make each page group fetch the
// values of all the others. So the dictionary page is a series of zstd frames, one
// stretch for each page group, with the values that it added. A page may use its own
// stretch, and the first few, which are shared. A number that is in neither is added again.
// A string never is: the page then has no dictionary.
//
//	chunk:    header | stretch 0 | stretch 1 | ... | page 0 | page 1 | ...
//	appendix: a copy of every chunk's shared stretches | page indexes | bloom filters
//
// The copy makes them one request in all. Only a repair reads the originals.

import (
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"unsafe"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// A Group is a page group: the least that can be fetched and decoded. A stored one
// has at least one row, though some of its runs may have none. In the first form
// each is a row group by itself.
type Group struct {
	Offset int64 // tells it from the file's other groups
	Length int64 // of all its Ranges
	Runs   []Run // one for each partition, ascending

	memory   int64  // of its vectors
	checksum uint32 // of its bytes, without the shared ones

	in    *rowGroup // nil if it is a row group by itself
	place int       // among that one's page groups
}

// A rowGroup tells where the pages of several page groups are.
type rowGroup struct {
	Range
	groups int
	chunks []chunkSizes

	sharedBytes    int64 // of all chunks
	sharedChecksum uint32
}

// chunkSizes describes one column of a row group.
type chunkSizes struct {
	headerBytes int // of the dictionary page, if there is one
	pages       []pageSizes

	shared        Range // where the shared stretches are read from
	sharedEntries int
}

// pageSizes describes one column of a page group.
type pageSizes struct {
	stretchBytes, stretchEntries int32
	pageBytes                    int32 // with its header
}

// dictionary returns the stored bytes and the entries of the stretches before a place.
func (c *chunkSizes) dictionary(place int) (bytes int64, entries int) {
	for _, p := range c.pages[:place] {
		bytes += int64(p.stretchBytes)
		entries += int(p.stretchEntries)
	}
	return bytes, entries
}

// pageOffset returns where a page begins in the chunk. After the last, that is its length.
func (c *chunkSizes) pageOffset(place int) int64 {
	offset, _ := c.dictionary(len(c.pages))
	for _, p := range c.pages[:place] {
		offset += int64(p.pageBytes)
	}
	return int64(c.headerBytes) + offset
}

func (c *chunkSizes) length() int64 { return c.pageOffset(len(c.pages)) }

// ownBytes returns the size of a page group's stretches and pages.
func (r *rowGroup) ownBytes(place int) (bytes int64) {
	for i := range r.chunks {
		p := r.chunks[i].pages[place]
		bytes += int64(p.stretchBytes) + int64(p.pageBytes)
	}
	return bytes
}

// Rows returns the number of events in g.
func (g *Group) Rows() (rows int) {
	for _, r := range g.Runs {
		rows += r.Rows()
	}
	return rows
}

// Ranges returns the parts of the file that Decode takes, one after another. None is
// empty. They do not ascend, and other groups may have some of them too.
func (g *Group) Ranges() []Range { return g.ranges(false) }

// SpareRanges is Ranges for a file whose copy of the shared stretches is damaged.
// It takes them from the chunks.
func (g *Group) SpareRanges() []Range { return g.ranges(true) }

func (g *Group) ranges(spare bool) []Range {
	if g.in == nil {
		return []Range{{g.Offset, g.Length}}
	}
	var ranges []Range
	add := func(r Range) {
		last := len(ranges) - 1
		switch {
		case r.Length == 0:
		case last >= 0 && ranges[last].end() == r.Offset:
			ranges[last].Length += r.Length
		default:
			ranges = append(ranges, r)
		}
	}
	start := g.in.Offset
	for i := range g.in.chunks {
		c := &g.in.chunks[i]
		shared := c.shared
		if spare {
			shared.Offset = start + int64(c.headerBytes)
		}
		add(shared)
		start += c.length()
	}
	start = g.in.Offset
	for i := range g.in.chunks {
		c := &g.in.chunks[i]
		before, _ := c.dictionary(g.place)
		add(Range{start + int64(c.headerBytes) + before, int64(c.pages[g.place].stretchBytes)})
		add(Range{start + c.pageOffset(g.place), int64(c.pages[g.place].pageBytes)})
		start += c.length()
	}
	return ranges
}

// Of returns what Decode takes, given the whole file.
func (g *Group) Of(file []byte) []byte {
	if g.in == nil {
		return Range{g.Offset, g.Length}.Of(file)
	}
	data := make([]byte, 0, g.Length)
	for _, r := range g.Ranges() {
		data = append(data, r.Of(file)...)
	}
	return data
}

// SharesRowGroup reports whether g is one of several in its row group. If not, it is
// the Length bytes from its Offset.
func (g *Group) SharesRowGroup() bool { return g.in != nil }

// IsBeside reports whether g and other are in one row group.
func (g *Group) IsBeside(other *Group) bool { return g.in != nil && g.in == other.in }

// rowGroup returns the bytes of the row group that g is in.
func (g *Group) rowGroup() Range {
	if g.in == nil {
		return Range{g.Offset, g.Length}
	}
	return g.in.Range
}

// rowGroups yields the page groups of each row group, and the index of the first.
func (f *Footer) rowGroups() iter.Seq2[int, []Group] {
	return func(yield func(int, []Group) bool) {
		for first := 0; first < len(f.Groups); {
			count := 1
			if in := f.Groups[first].in; in != nil {
				count = in.groups
			}
			if !yield(first, f.Groups[first:first+count]) {
				return
			}
			first += count
		}
	}
}

// RowGroups returns how many the file has.
func (f *Footer) RowGroups() (count int) {
	for range f.rowGroups() {
		count++
	}
	return count
}

func rowsOf(groups []Group) (rows int64) {
	for i := range groups {
		rows += int64(groups[i].Rows())
	}
	return rows
}

// join makes groups the page groups of r.
func (r *rowGroup) join(groups []Group) {
	r.groups = len(groups)
	r.Length, r.sharedBytes = 0, 0
	for i := range r.chunks {
		r.Length += r.chunks[i].length()
		r.sharedBytes += r.chunks[i].shared.Length
	}
	for place := range groups {
		g := &groups[place]
		g.in, g.place = r, place
		g.Offset = r.Offset + r.chunks[0].pageOffset(place)
		g.Length = r.sharedBytes + r.ownBytes(place)
	}
}

// A storedColumn is one column of a page group, as it lies in the file.
type storedColumn struct {
	shared, stretch []byte // zstd frames of dictionary values
	page            []byte // a data page, with its header

	sharedEntries  int
	firstEntry     int // the index of the stretch's first value
	stretchEntries int
}

// split checks what Decode was given, and appends its columns to dst.
func (g *Group) split(dst []storedColumn, data []byte) (_ []storedColumn, ok bool) {
	if int64(len(data)) != g.Length {
		return nil, false
	}
	if g.in == nil {
		if crc32.Checksum(data, castagnoli) != g.checksum {
			return nil, false
		}
		return splitChunks(dst, data)
	}
	shared, own := data[:g.in.sharedBytes], data[g.in.sharedBytes:]
	if crc32.Checksum(shared, castagnoli) != g.in.sharedChecksum || crc32.Checksum(own, castagnoli) != g.checksum {
		return nil, false
	}
	for i := range g.in.chunks {
		c := &g.in.chunks[i]
		var column storedColumn
		column, own = c.cut(g.place, shared[:c.shared.Length], own)
		shared = shared[c.shared.Length:]
		dst = append(dst, column)
	}
	return dst, true
}

// cut takes the chunk's column from the front of a page group's own bytes.
func (c *chunkSizes) cut(place int, shared, own []byte) (column storedColumn, rest []byte) {
	sizes := c.pages[place]
	column = storedColumn{shared: shared, sharedEntries: c.sharedEntries, stretchEntries: int(sizes.stretchEntries)}
	_, column.firstEntry = c.dictionary(place)
	column.stretch, own = own[:sizes.stretchBytes], own[sizes.stretchBytes:]
	column.page = own[:sizes.pageBytes]
	return column, own[sizes.pageBytes:]
}

// splitChunks walks a row group in which each chunk has one data page.
func splitChunks(dst []storedColumn, data []byte) (_ []storedColumn, ok bool) {
	var column storedColumn
	for len(data) > 0 {
		header, body, rest, err := cutPage(data)
		if err != nil {
			return nil, false
		}
		if header.dictionary {
			column.stretch, column.stretchEntries = body, header.entries
		} else {
			column.page = data[:len(data)-len(rest)]
			dst = append(dst, column)
			column = storedColumn{}
		}
		data = rest
	}
	return dst, true
}

// An appendix lies between the last row group and Tarn's footer.
type appendix struct {
	length   int64
	checksum uint32
}

// dataEnd returns where the last row group ends.
func (f *Footer) dataEnd() int64 {
	if len(f.Groups) == 0 {
		return int64(len(magic))
	}
	return f.Groups[len(f.Groups)-1].rowGroup().end()
}

// Fits reports whether all that f describes ends where f itself begins.
func (f *Footer) Fits(offset int64) bool { return f.dataEnd()+f.appendix.length == offset }

// appendPages appends the footer's section that joins page groups into row groups.
func (f *Footer) appendPages(dst []byte) []byte {
	add := func(numbers ...int64) {
		for _, n := range numbers {
			dst = binary.AppendUvarint(dst, uint64(n))
		}
	}
	add(f.appendix.length, int64(f.appendix.checksum))
	for _, groups := range f.rowGroups() {
		add(int64(len(groups)))
		r := groups[0].in
		if r == nil {
			continue
		}
		add(int64(r.sharedChecksum), int64(len(r.chunks)))
		for _, c := range r.chunks {
			add(int64(c.headerBytes), c.shared.Length, int64(c.sharedEntries))
			for _, p := range c.pages {
				add(int64(p.pageBytes))
				if c.headerBytes > 0 {
					add(int64(p.stretchBytes), int64(p.stretchEntries))
				}
			}
		}
	}
	return dst
}

// readPages reverses appendPages, and reports whether the section fits the groups.
func (f *Footer) readPages(section *envelope.Reader) bool {
	f.appendix = appendix{length: section.AtMost(math.MaxInt32), checksum: uint32(section.AtMost(math.MaxUint32))}
	offset := int64(len(magic))
	for rest := f.Groups; len(rest) > 0; {
		count := int(section.AtMost(int64(min(len(rest), maxPageGroups))))
		if count == 0 {
			return false
		}
		groups := rest[:count]
		rest = rest[count:]
		groups[0].Offset = offset
		if count > 1 && !readRowGroup(section, groups) {
			return false
		}
		offset = groups[0].rowGroup().end()
	}
	return f.placeShared() <= f.appendix.length
}

func readRowGroup(section *envelope.Reader, groups []Group) bool {
	size := func() int32 { return int32(section.AtMost(math.MaxInt32)) }
	r := &rowGroup{Range: Range{Offset: groups[0].Offset}, sharedChecksum: uint32(section.AtMost(math.MaxUint32))}
	for range section.Count() {
		c := chunkSizes{headerBytes: int(size()), shared: Range{Length: int64(size())}, sharedEntries: int(size())}
		c.pages = make([]pageSizes, len(groups))
		for i := range c.pages {
			p := &c.pages[i]
			p.pageBytes = size()
			if p.pageBytes == 0 {
				return false
			}
			if c.headerBytes > 0 {
				p.stretchBytes = size()
				p.stretchEntries = size()
			}
		}
		r.chunks = append(r.chunks, c)
	}
	if len(r.chunks) == 0 {
		return false
	}
	stated := make([]int64, len(groups))
	for i := range groups {
		stated[i] = groups[i].Length
	}
	r.join(groups)
	for i := range groups {
		if groups[i].Length != stated[i] {
			return false
		}
	}
	return true
}

// placeShared points each chunk at the copy of its shared stretches, and returns the
// length of all the copies.
func (f *Footer) placeShared() (length int64) {
	start := f.dataEnd()
	for _, groups := range f.rowGroups() {
		if r := groups[0].in; r != nil {
			for i := range r.chunks {
				r.chunks[i].shared.Offset = start + length
				length += r.chunks[i].shared.Length
			}
		}
	}
	return length
}

// size returns the bytes of memory that r takes.
func (r *rowGroup) size() int {
	return len(r.chunks) * (int(unsafe.Sizeof(chunkSizes{})) + r.groups*int(unsafe.Sizeof(pageSizes{})))
}

package tablefile

import (
	"bytes"
	"hash/crc32"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// FooterIn parses the Footer in tail, which is at least the last FootersLength
// bytes of a file.
func FooterIn(tail []byte) (*Footer, error) {
	length := FootersLength(tail)
	if length > int64(len(tail)) {
		return nil, corrupt("its footers cannot be found")
	}
	parquetEnd := len(tail) - len(magic) - lengthBytes
	parquetStart := parquetEnd - int(le.Uint32(tail[parquetEnd:]))
	return ParseFooter(tail[int64(len(tail))-length : parquetStart])
}

// Columns returns the part of the file's Layout that its footer has: all but the
// plans by which values are shredded.
func (f *Footer) Columns() (Layout, error) {
	d := decoders.Get().(*decoder)
	defer d.release()
	s, err := d.parseSchema(f.schema)
	if err != nil {
		return Layout{}, corrupt("the footer's schema: %v", err)
	}
	return Layout{Version: f.Layout, Typed: s.Typed, Enums: s.Enums, Extra: s.Extra, IsJSON: s.IsJSON}, nil
}

// SurveyTexts shows a page group to v. data is as for Decode.
func (f *Footer) SurveyTexts(group int, data []byte, v *shred.TextSurvey) error {
	d := decoders.Get().(*decoder)
	defer d.release()
	b, err := d.decode(f, group, data)
	if err != nil {
		return err
	}
	v.Add(b.vectors, &b.vectors[shapeLeaf])
	return nil
}

// A Leaf is what is known of one of a file's primitive columns.
type Leaf struct {
	ID int
	// Bytes is the size of a number, which tells an int from the long that it may since
	// have become, and a float from a double. It is zero if that is not known.
	Bytes int
}

// Scavenge makes a Footer for a file whose own is damaged or cut off. It has the
// row groups from the first on, for as long as each page passes its checksum. A
// hole parts two of its runs, and is in neither. It returns nil if there is no group.
//
// The file's columns are taken from layout, which must have grown from the file's.
// Which of them the file has is never guessed: leaves has them, or is nil
// if Parquet's footer is to say.
func Scavenge(file []byte, layout Layout, leaves []Leaf) *Footer {
	if leaves == nil {
		leaves = parquetLeaves(file, layout)
	}
	layout, ok := narrowed(layout, leaves)
	if !ok {
		return nil
	}
	f := &Footer{Layout: layout.Version, schema: string(encodeSchema(layout))}
	d := decoders.Get().(*decoder)
	defer d.release()
	for at := int64(len(magic)); at < int64(len(file)); {
		groups := findPages(file, at, len(leaves))
		if groups == nil || !d.scavengeGroups(f.schema, file, groups, leaves) {
			break
		}
		f.Groups = append(f.Groups, groups...)
		at = groups[0].rowGroup().end()
	}
	if len(f.Groups) == 0 {
		return nil
	}
	return f
}

// parquetLeaves returns the columns in Parquet's footer. That has
// no checksum, so each must have the name that layout gives it.
func parquetLeaves(file []byte, layout Layout) (leaves []Leaf) {
	defer func() {
		if recover() != nil { // whatever the library makes of damaged bytes
			leaves = nil
		}
	}()
	end := len(file) - len(magic) - lengthBytes
	if end < 0 || !bytes.HasSuffix(file, []byte(magic)) || int(le.Uint32(file[end:])) > end {
		return nil
	}
	var meta format.FileMetaData
	tree, err := column.NewTree(layout.Columns())
	if err != nil || thrift.Unmarshal(&compact, file[end-int(le.Uint32(file[end:])):end], &meta) != nil {
		return nil
	}
	for _, e := range meta.Schema {
		if !e.Type.Valid {
			continue
		}
		if n := tree.Node(int(e.FieldID)); n == nil || n.Name != e.Name && parquetName(n) != e.Name {
			return nil
		}
		leaf := Leaf{ID: int(e.FieldID), Bytes: 8}
		if e.Type.V == format.Int32 || e.Type.V == format.Float {
			leaf.Bytes = 4
		}
		leaves = append(leaves, leaf)
	}
	return leaves
}

// narrowed returns layout with only the given leaves, as narrow as they were, and
// whether it has all of them.
func narrowed(layout Layout, leaves []Leaf) (Layout, bool) {
	sizes := map[int]int{}
	for _, leaf := range leaves {
		sizes[leaf.ID] = leaf.Bytes
	}
	narrower := map[column.Kind]column.Kind{column.Long: column.Int, column.Double: column.Float}
	var keep func([]column.Column) []column.Column
	keep = func(columns []column.Column) (kept []column.Column) {
		for _, c := range columns {
			c.Children = keep(c.Children)
			size, has := sizes[c.ID]
			if kind, widened := narrower[c.Kind]; widened && size == 4 {
				c.Kind = kind
			}
			if has || len(c.Children) > 0 {
				kept = append(kept, c)
			}
		}
		return kept
	}
	_, extra := sizes[column.ExtraID]
	layout = Layout{Version: layout.Version, Typed: keep(layout.Typed), Enums: layout.Enums, Extra: extra}
	tree, err := column.NewTree(layout.Columns())
	if err != nil {
		return Layout{}, false
	}
	return layout, slices.EqualFunc(tree.Leaves, leaves, func(n *column.Node, leaf Leaf) bool { return n.ID == leaf.ID })
}

// findPages walks the row group that begins at an offset, and returns its page groups
// without their runs. It returns nil unless every page is sound.
//
// Where a dictionary's stretches end is not known, so all of it counts as shared.
func findPages(file []byte, offset int64, leaves int) []Group {
	r := &rowGroup{Range: Range{Offset: offset}, chunks: make([]chunkSizes, leaves)}
	count := 1
	for i := range r.chunks {
		c := &r.chunks[i]
		if header, length, ok := soundPage(file[offset:]); ok && header.dictionary {
			offset += length
			c.headerBytes = int(length)
			c.shared = Range{offset - int64(header.storedBytes), int64(header.storedBytes)}
			c.sharedEntries = header.entries
			r.sharedChecksum = crc32.Update(r.sharedChecksum, castagnoli, c.shared.Of(file))
		}
		for len(c.pages) < count {
			header, length, ok := soundPage(file[offset:])
			if !ok || header.dictionary {
				return nil
			}
			offset += length
			c.pages = append(c.pages, pageSizes{pageBytes: int32(length)})
			if next, _, ok := soundPage(file[offset:]); ok && next.continues && i == partitionLeaf && count < maxPageGroups {
				count++
			}
		}
	}
	groups := make([]Group, count)
	r.join(groups)
	return groups
}

// soundPage returns the page that data begins with, if it has the very header that it
// would be given, its checksum included.
func soundPage(data []byte) (header pageHeader, length int64, ok bool) {
	header, body, rest, err := cutPage(data)
	if err != nil || !bytes.HasPrefix(data, header.append(nil, crc32.ChecksumIEEE(body))) {
		return header, 0, false
	}
	return header, int64(len(data) - len(rest)), true
}

// scavengeGroups gives page groups their checksums and runs, and reports whether all decode.
func (d *decoder) scavengeGroups(schema string, file []byte, groups []Group, leaves []Leaf) bool {
	f := &Footer{Groups: groups, schema: schema}
	for n := range groups {
		g := &groups[n]
		data := g.Of(file)
		g.checksum = crc32.Checksum(data[g.in.sharedBytes:], castagnoli)
		b, err := d.open(f, n, data)
		if err != nil {
			return false
		}
		for i := range b.vectors {
			v := &b.vectors[i]
			indexes, err := d.readStored(v)
			if err != nil || rowsIn(v) != rowsIn(&b.vectors[partitionLeaf]) {
				return false
			}
			if indexes != nil {
				v.AppendPicked(&d.dictionary, indexes)
			} else if i >= ownLeaves && leaves[i].Bytes == 0 && mayHaveWrapped(v) {
				return false
			}
		}
		g.Runs = denseRuns(b)
	}
	return true
}

// mayHaveWrapped reports whether a column of longs may have been written as ints,
// before it was widened, with a difference that overflowed. It would decode with no
// error to other numbers, and the first of those lies outside the range of an int.
func mayHaveWrapped(v *column.Vector) bool {
	large := func(n int64) bool { return n < math.MinInt32 || n > math.MaxInt32 }
	return v.Leaf.Kind == column.Long && len(v.Numbers) >= minEncodedValues && !large(v.Numbers[0]) && slices.ContainsFunc(v.Numbers, large)
}

// denseRuns returns the stretches of consecutive offsets in a decoded page group.
func denseRuns(b *batch) (runs []Run) {
	for i, n := range b.vectors[partitionLeaf].Numbers {
		partition, offset := int32(n), record.Offset(b.vectors[offsetLeaf].Numbers[i])
		if last := len(runs) - 1; last >= 0 && runs[last].Partition == partition && runs[last].End == offset {
			runs[last].End++
		} else {
			runs = append(runs, Run{Partition: partition, First: offset, End: offset + 1})
		}
	}
	return runs
}

package tablefile

// Every file is read back from its encoded bytes as it is written, a page group at
// a time, and is given out only if:
//
//   - each column decodes to the very levels and values that were encoded;
//   - each run renders to events with the Sum that they had before they were
//     shredded, or had in the files that are merged;
//   - all values together, and each nested column's levels, have the sums that they had as they were shredded;
//   - each column chunk is made of those very pages, and its dictionary is what they took it for;
//   - both footers parse, and their statistics are those of the decoded rows.
//
// A merge of files that have its own schema checks their placed sum in place of the first two.
//
// Info.Checksum is taken before the bytes are read, so it can verify them later.

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"reflect"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
)

// mismatch keeps the first failure. It does not wrap the cause, which would pass
// for damage to something stored.
func (f *file) mismatch(cause error) {
	if cause != nil && f.err == nil {
		f.err = &mismatchError{cause: cause.Error()}
	}
}

// blame is mismatch for a failure that lies in some rows. Those of later failures are added.
func (f *file) blame(cause error, rows []place) {
	f.mismatch(cause)
	var first *mismatchError
	if errors.As(f.err, &first) {
		first.rows = append(first.rows, rows...)
	}
}

// readBackGroup checks the newest page group, whose rows are still in the vectors.
func (f *file) readBackGroup(columns []storedColumn) error {
	d := decoders.Get().(*decoder)
	defer d.release()
	b, err := d.openColumns(f.schema, columns)
	if err != nil {
		return err
	}
	footer := &Footer{Groups: f.groups, schema: f.schema, sums: new(fileSums)}
	group := len(f.groups) - 1
	f.survey.beginGroup(b.tree, f.runs)
	if f.inherits {
		return f.readBackPlaced(d, footer, group, b)
	}
	// Each column is compared as soon as it is decoded, while it is in the processor's cache.
	for i, leaf := range b.tree.Leaves {
		written, read := &f.vectors[i], &d.readBack
		read.Leaf = leaf
		if err := f.survey.addColumn(d, footer, group, read, true); err != nil {
			return err
		}
		// A merge's values stay in its spans if they were encoded by their indexes.
		if written.Values() < read.Values() {
			for _, s := range f.spans[i] {
				s.appendValues(written)
			}
		}
		// The other columns are still read, so that one writing finds all the odd rows.
		if !sameRows(written, read) {
			f.blame(fmt.Errorf("column %s decodes to other values", written.Leaf.Name), f.oddRows(written, read))
		}
		if !written.LevelsAreIntact() {
			return fmt.Errorf("column %s has other nulls than were put into it", written.Leaf.Name)
		}
	}

	if f.err != nil {
		return nil // the file is not used
	}

	// The vectors are now known to hold what the bytes decode to, so no second copy
	// is needed to render them. The columns' types are those of the footer's schema.
	swapRows(b.vectors, f.vectors)
	defer swapRows(b.vectors, f.vectors)
	f.blooms.add(b.vectors)
	if err := footer.readRuns(b, group, nil, nil); err != nil {
		return err
	}
	f.placed = f.survey.placer.sum
	return nil
}

// swapRows exchanges all of two sets of vectors but their leaves.
func swapRows(a, b []column.Vector) {
	for i := range a {
		a[i], b[i] = b[i], a[i]
		a[i].Leaf, b[i].Leaf = b[i].Leaf, a[i].Leaf
	}
}

func sameRows(a, b *column.Vector) bool {
	return sameLevels(a, b) && a.SameValues(b)
}

func sameLevels(a, b *column.Vector) bool {
	return bytes.Equal(a.Def, b.Def) && bytes.Equal(a.Rep, b.Rep)
}

// An assemblyCheck holds the checksums of a row group's chunks so far.
type assemblyCheck struct {
	whole  uint32
	groups []uint32 // of each page group's own bytes
}

// readBackChunk checks one column of the row group that is ending. Its pages have been
// decoded, so what is left is that they are all in their places.
func (f *file) readBackChunk(check *assemblyCheck, leaf int, chunk, shared []byte) error {
	f.checksum = crc32.Update(f.checksum, castagnoli, chunk)
	c := &f.open.chunks[leaf].chunkSizes
	if int64(len(chunk)) != c.length() {
		return errors.New("a column chunk is not as long as its pages")
	}
	if len(check.groups) == 1 {
		check.whole = crc32.Update(check.whole, castagnoli, chunk)
	}
	stretches, pages := chunk[c.headerBytes:], chunk[c.pageOffset(0):]
	for place, p := range c.pages {
		sum := crc32.Update(check.groups[place], castagnoli, stretches[:p.stretchBytes])
		check.groups[place] = crc32.Update(sum, castagnoli, pages[:p.pageBytes])
		stretches, pages = stretches[p.stretchBytes:], pages[p.pageBytes:]
	}
	if f.err != nil {
		return nil // the survey may lack a page group
	}
	return c.checkDictionary(chunk, shared, f.survey.dictionaries[leaf])
}

// readBackAppendix checks the copies of the shared stretches.
func (f *file) readBackAppendix(footer *Footer, data []byte) error {
	f.checksum = crc32.Update(f.checksum, castagnoli, data)
	for _, groups := range footer.rowGroups() {
		r := groups[0].in
		if r == nil {
			continue
		}
		copied := data[r.chunks[0].shared.Offset-footer.dataEnd():][:r.sharedBytes]
		if crc32.Checksum(copied, castagnoli) != r.sharedChecksum {
			return errors.New("its shared dictionaries changed after they were read")
		}
	}
	return nil
}

// readBackFooters checks the end of the file, and what info says of all of it.
func (f *file) readBackFooters(data []byte, written *Footer, info *Info) error {
	f.checksum = crc32.Update(f.checksum, castagnoli, data)
	footer, err := ParseFooter(data[:info.Footer.Length])
	if err != nil {
		return err
	}
	if !footer.equal(written) {
		return errors.New("its footer decodes to another")
	}
	if f.survey.cells != f.cells || f.survey.placer.sum != f.placed {
		return errors.New("its columns have other values than were put into them")
	}
	surveyed, err := f.survey.finish(footer, data[info.Footer.Length:])
	if err != nil {
		return err
	}
	sameTimes := surveyed.MinCommit == info.MinCommit && surveyed.MaxCommit == info.MaxCommit
	if !sameTimes || surveyed.Rows != info.Rows || !slices.EqualFunc(surveyed.Stats, info.Stats, sameStats) {
		return errors.New("its statistics are not those of its rows")
	}
	return nil
}

// sameStats leaves out Bytes, which the rows do not tell.
func sameStats(a, b column.Stats) bool {
	sameCounts := a.ID == b.ID && a.Values == b.Values && a.Nulls == b.Nulls && a.NaNs == b.NaNs
	return sameCounts && bytes.Equal(a.Lower, b.Lower) && bytes.Equal(a.Upper, b.Upper)
}

// equal reports whether f, which was parsed, has all that written stores.
func (f *Footer) equal(written *Footer) bool {
	if (f.sums == nil) != (written.sums == nil) || f.sums != nil && *f.sums != *written.sums {
		return false
	}
	sameRun := func(a, b Run) bool {
		if f.sums == nil {
			b.Sum = 0
		}
		return a == b
	}
	sameGroup := func(a, b Group) bool {
		return a.Offset == b.Offset && a.Length == b.Length && samePages(a, b) && a.checksum == b.checksum && slices.EqualFunc(a.Runs, b.Runs, sameRun)
	}
	sameHead := f.Layout == written.Layout && f.schema == written.schema && f.appendix == written.appendix
	return sameHead && slices.EqualFunc(f.Groups, written.Groups, sameGroup)
}

// samePages compares a row group's pages once, with its first page group.
func samePages(a, b Group) bool {
	return a.place == b.place && (a.place > 0 || reflect.DeepEqual(a.in, b.in))
}

package latest

// Cutting the table's files into pieces, and fetching them.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// An extract has about this much at most. One update has a whole extract written again,
	// which takes a quarter of a second. Smaller ones would cost every query more requests.
	extractRows  = 64 << 10
	extractBytes = 3 << 20
	// A topic that would fill twice fewExtracts gets larger ones, up to maxScale times.
	fewExtracts, maxScale = 8, 4
	// So does one whose bytes would fill twice manyExtracts, up to maxByteScale times.
	manyExtracts, maxByteScale = 512, 8
)

// A piece is an extract, or some page groups of a file of the table.
type piece struct {
	extract  index.Extract // zero for a piece of the table
	object   string
	typing   index.Typing
	outdated bool // it is an extract of an earlier index.LatestEdition

	footer      *tablefile.Footer
	groups      []int    // of the footer
	data        [][]byte // of those, while they are needed; a file that is all holes has none
	rows, bytes int64    // of those

	starts  map[int32]record.Offset // offsets before these are no part of the piece
	current int64                   // how many of its rows are their keys' last
	passed  []spot                  // its other events that have a key, so that writing it again need not decode any
	listed  int                     // how many of those a stale list has

	captures bool  // its first row is one of Debezium's envelopes
	oldest   kinds // of an extract's rows, each with its earliest commit time; nil until that is needed

	unreadFromMs int64 // that of its file
	outgrown     int   // as in snapshot.State, if it has just been written
}

func (v *view) pieceOf(e index.Extract, typing index.Typing) *piece {
	return &piece{extract: e, object: index.ExtractObject(v.topic, e.Name), typing: typing, rows: e.Rows, bytes: e.Size}
}

func (p *piece) isExtract() bool { return p.extract.Name != "" }

func (p *piece) currentBytes() int64 { return p.bytes * p.current / max(p.rows, 1) }

func (p *piece) hasRun(is func(tablefile.Run) bool) bool {
	return slices.ContainsFunc(p.groups, func(group int) bool { return slices.ContainsFunc(p.footer.Groups[group].Runs, is) })
}

// hasPartitions reports whether p has any but the first.
func (p *piece) hasPartitions() bool {
	return p.hasRun(func(run tablefile.Run) bool { return run.Partition > 0 })
}

// pass notes an event that is no current row.
func (p *piece) pass(event spot) { p.passed = append(p.passed, event) }

// isCurrent needs passed to be sorted.
func (p *piece) isCurrent(e *tablefile.Event) bool {
	_, isPassed := slices.BinarySearchFunc(p.passed, spotOf(e), spot.compare)
	return e.Key != nil && !isPassed
}

func (p *piece) start(partition int32) record.Offset { return p.starts[partition] }

// open makes p all of a file.
func (p *piece) open(file []byte) (err error) {
	if p.footer, err = tablefile.Open(file); err != nil {
		return err
	}
	p.groups = nil
	p.data = nil
	for i := range p.footer.Groups {
		p.groups = append(p.groups, i)
		p.data = append(p.data, p.footer.Groups[i].Of(file))
	}
	return nil
}

// A source is a file of the table.
type source struct {
	*index.Node
	// unreadFromMs is the earliest commit time in this file, and in all that are to be read after it.
	unreadFromMs int64

	footer *tablefile.Footer
	whole  []byte // up to the footer's end, if the file is small
}

// files returns those of the table and its proposals that are wanted, which a page
// above one must be too. They are in each partition's order, and by age as far as that allows.
func (v *view) files(ctx context.Context, wanted func(*index.Node) bool) ([]source, error) {
	byBand := map[index.Band][]*index.Node{}
	for _, band := range v.table.Root.Bands() {
		for n, err := range v.Index.Walk(ctx, v.table.Root, band, wanted) {
			if err != nil {
				return nil, err
			}
			byBand[band] = append(byBand[band], n)
		}
	}
	for band, pending := range v.table.Frontier().PendingFiles() {
		byBand[band] = append(byBand[band], pending...)
	}

	var files []source
	turns := map[*index.Node]int64{}
	for _, band := range slices.Sorted(maps.Keys(byBand)) {
		var turn int64
		for _, n := range byBand[band] {
			if wanted(n) {
				turn = max(turn, n.MinCommit)
				turns[n] = turn
				files = append(files, source{Node: n})
			}
		}
	}
	slices.SortStableFunc(files, func(a, b source) int { return cmp.Compare(turns[a.Node], turns[b.Node]) })
	earliestMs := int64(math.MaxInt64)
	for i, file := range slices.Backward(files) {
		earliestMs = min(earliestMs, file.MinCommit)
		files[i].unreadFromMs = earliestMs
	}
	return files, nil
}

// A starter gives the offset from which a partition is to be read.
type starter func(partition int32) record.Offset

// cut returns the pieces of some files. With readsWhole, those of small files come with their data.
func (v *view) cut(ctx context.Context, sources []source, start starter, readsWhole bool) (pieces []*piece, _ error) {
	reads, reading := errgroup.WithContext(ctx)
	for i := range sources {
		reads.Go(func() error { return sources[i].readFooter(reading, v.gatherer, readsWhole) })
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for _, s := range sources {
		pieces = append(pieces, v.piecesOf(s, start)...)
	}
	return pieces, nil
}

func (s *source) readFooter(ctx context.Context, gatherer *objstore.Gatherer, readsWhole bool) error {
	if !s.HasObject() {
		s.footer = tablefile.FooterOfHoles(s.FileRuns())
		return nil
	}
	part := s.Footer
	if readsWhole && s.Size <= extractBytes {
		part = objstore.Range{Length: s.Footer.Offset + s.Footer.Length}
	}
	data, err := gatherer.Get(ctx, s.Object, part)
	if err != nil {
		return err
	}
	if s.footer, err = tablefile.ParseFooter(data[s.Footer.Offset-part.Offset:]); err != nil {
		return fmt.Errorf("%s: %w", s.Object, err)
	}
	if part.Offset == 0 && s.footer.Fits(s.Footer.Offset) {
		s.whole = data
	}
	return nil
}

func (v *view) piecesOf(s source, start starter) (pieces []*piece) {
	starts := map[int32]record.Offset{}
	for _, run := range s.Runs {
		if first := start(run.Partition); first > run.First {
			starts[run.Partition] = first
		}
	}
	typing := s.Typing
	if typing.Done < s.Rows() {
		typing.Done = 0 // those may all be in other pieces
	}
	var p *piece
	for i := range s.footer.Groups {
		g := &s.footer.Groups[i]
		if !slices.ContainsFunc(g.Runs, func(run tablefile.Run) bool { return run.End > starts[run.Partition] }) {
			continue
		}
		if p == nil || p.rows+int64(g.Rows()) > extractRows || p.bytes+g.Length > extractBytes {
			p = &piece{object: s.Object, typing: typing, footer: s.footer, starts: starts, unreadFromMs: s.unreadFromMs}
			pieces = append(pieces, p)
		}
		p.groups = append(p.groups, i)
		p.rows += int64(g.Rows())
		p.bytes += g.Length
		if s.whole != nil {
			p.data = append(p.data, g.Of(s.whole))
		}
		v.readRows.Add(float64(g.Rows()))
	}
	return pieces
}

// fetch gets a piece's data, unless it has that.
func (v *view) fetch(ctx context.Context, p *piece) error {
	if p.data != nil || p.rows == 0 {
		return nil
	}
	if p.isExtract() {
		file, err := v.readExtract(ctx, p.extract)
		if err != nil {
			return err
		}
		return p.open(file)
	}
	var parts []objstore.Part
	for _, group := range p.groups {
		g := &p.footer.Groups[group]
		data := make([]byte, g.Length)
		p.data = append(p.data, data)
		parts = objstore.Parts(parts, data, g.Ranges())
	}
	return v.gatherer.Gather(ctx, p.object, parts, p.bytes)
}

// readExtract checks every byte, since engines need some that nothing here does.
func (v *view) readExtract(ctx context.Context, e index.Extract) ([]byte, error) {
	object := index.ExtractObject(v.topic, e.Name)
	file, err := v.gatherer.Get(ctx, object, objstore.Range{Length: e.Size})
	if err == nil {
		_, _, err = tablefile.CheckSeal(file)
	}
	if damage.Is(err) {
		return nil, fmt.Errorf("%w: %s: %w", errUnsound, object, err)
	}
	return file, err
}

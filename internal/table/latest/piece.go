package latest

// Cutting the table's files into pieces and batches, and fetching them.

import (
	"context"
	"fmt"
	"iter"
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
	// A band that would fill twice fewExtracts gets larger ones, up to maxScale times.
	fewExtracts, maxScale = 8, 4

	// A batch is in memory at once, with a sighting for each row.
	maxBatchRows  = 1 << 20
	maxBatchBytes = 32 << 20
	maxBatchFiles = 64
)

// A piece is an extract, or some page groups of a file of the table.
type piece struct {
	extract index.Extract // zero for a piece of the table
	object  string
	typing  index.Typing

	footer      *tablefile.Footer
	groups      []int    // of the footer
	data        [][]byte // of those, while they are needed; a file that is all holes has none
	rows, bytes int64    // of those

	starts  map[int32]record.Offset // offsets before these are no part of the piece
	current int64                   // how many of its rows are their keys' last
}

func (b *band) pieceOf(e index.Extract, typing index.Typing) *piece {
	return &piece{extract: e, object: index.ExtractObject(b.topic, e.Name), typing: typing, rows: e.Rows, bytes: e.Size}
}

func (p *piece) isExtract() bool { return p.extract.Name != "" }

func (p *piece) start(partition int32) record.Offset { return p.starts[partition] }

// skip leaves a partition's offsets before end out of p.
func (p *piece) skip(partition int32, end record.Offset) {
	if p.starts == nil {
		p.starts = map[int32]record.Offset{}
	}
	p.starts[partition] = end
}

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

func sizeOf(pieces []*piece) (bytes int64) {
	for _, p := range pieces {
		bytes += max(p.bytes, p.rows*(maxBatchBytes/maxBatchRows))
	}
	return bytes
}

// batchesOf yields what is unread of some files, in order.
func (b *band) batchesOf(ctx context.Context, files iter.Seq2[*index.Node, error]) iter.Seq2[[]*piece, error] {
	return func(yield func([]*piece, error) bool) {
		var some []*index.Node
		var bytes int64
		for file, err := range files {
			if err != nil {
				yield(nil, err)
				return
			}
			some = append(some, file)
			bytes += file.Size
			if len(some) < maxBatchFiles && bytes < maxBatchBytes {
				continue
			}
			if !b.yieldBatches(ctx, some, yield) {
				return
			}
			some = nil
			bytes = 0
		}
		b.yieldBatches(ctx, some, yield)
	}
}

func (b *band) yieldBatches(ctx context.Context, files []*index.Node, yield func([]*piece, error) bool) (proceed bool) {
	pieces, err := b.cut(ctx, files)
	if err != nil {
		yield(nil, err)
		return false
	}
	for len(pieces) > 0 {
		n := 1
		for n < len(pieces) && sizeOf(pieces[:n+1]) <= b.batchBytes {
			n++
		}
		batch := slices.Clone(pieces[:n])
		pieces = slices.Delete(pieces, 0, n) // so that a batch's bytes go with it
		if !yield(batch, nil) {
			return false
		}
	}
	return true
}

// A source is a file of the table.
type source struct {
	*index.Node
	footer *tablefile.Footer
	whole  []byte // up to the footer's end, if the file is small
}

// cut returns the pieces of some files that have unread offsets.
func (b *band) cut(ctx context.Context, files []*index.Node) (pieces []*piece, _ error) {
	sources := make([]source, len(files))
	reads, reading := errgroup.WithContext(ctx)
	for i, file := range files {
		sources[i].Node = file
		reads.Go(func() error { return sources[i].readFooter(reading, b.gatherer) })
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	for _, s := range sources {
		pieces = append(pieces, b.piecesOf(s)...)
	}
	return pieces, nil
}

func (s *source) readFooter(ctx context.Context, gatherer *objstore.Gatherer) error {
	if !s.HasObject() {
		s.footer = tablefile.FooterOfHoles(s.FileRuns())
		return nil
	}
	part := s.Footer
	if s.Size <= extractBytes {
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

func (b *band) piecesOf(s source) (pieces []*piece) {
	starts := map[int32]record.Offset{}
	for _, run := range s.Runs {
		if end := b.partition(run.Partition).End; end > run.First {
			starts[run.Partition] = end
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
			p = &piece{object: s.Object, typing: typing, footer: s.footer, starts: starts}
			pieces = append(pieces, p)
		}
		p.groups = append(p.groups, i)
		p.rows += int64(g.Rows())
		p.bytes += g.Length
		if s.whole != nil {
			p.data = append(p.data, g.Of(s.whole))
		}
		b.readRows.Add(float64(g.Rows()))
	}
	return pieces
}

// fetch gets a piece's data, unless it has that.
func (b *band) fetch(ctx context.Context, p *piece) error {
	if p.data != nil || p.rows == 0 {
		return nil
	}
	if p.isExtract() {
		file, err := b.readExtract(ctx, p.extract)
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
	return b.gatherer.Gather(ctx, p.object, parts, p.bytes)
}

// readExtract checks every byte, since engines need some that nothing here does.
func (b *band) readExtract(ctx context.Context, e index.Extract) ([]byte, error) {
	object := index.ExtractObject(b.topic, e.Name)
	file, err := b.gatherer.Get(ctx, object, objstore.Range{Length: e.Size})
	if err == nil {
		_, _, err = tablefile.CheckSeal(file)
	}
	if damage.Is(err) {
		return nil, fmt.Errorf("%w: %s: %w", errUnsound, object, err)
	}
	return file, err
}

package merge

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A file is read whole, with its footer, if it is at most maxWholeBytes and its
	// share of wholeBytes.
	wholeBytes    = 48 << 20
	maxWholeBytes = 4 << 20

	// These are in flight for all merges together. Thousands of tables can come due at
	// once, and must not take the store from folding.
	maxGets     = 64
	maxGetBytes = 96 << 20
)

// inputs holds the files of a merge or a rewrite, and takes its output.
//
// A file lies by column, and a merge goes through all its files by partition, so it
// needs all of them at once. To hold the output as well would double its memory.
// So the page groups are put into one buffer in the order of their last use, and the
// output, which begins a little before them, overwrites those that are done with.
type inputs struct {
	gatherer *objstore.Gatherer
	files    []*index.Node
	footers  []*tablefile.Footer
	whole    [][]byte // of each file that was read with its footer

	buffer []byte
	places map[*tablefile.Group]int64
	limits []int64 // for each read that is still to come, how far out may reach during it
	limit  int64

	out      []byte
	inBuffer bool // out is the front of buffer
}

// open reads the footers, and with them the files that are small.
func (m *Merger) open(ctx context.Context, files []*index.Node) (*inputs, error) {
	in := &inputs{gatherer: m.gatherer, files: files, footers: make([]*tablefile.Footer, len(files)), whole: make([][]byte, len(files))}
	small := min(wholeBytes/int64(len(files)), maxWholeBytes)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxGets)
	for i, f := range files {
		if !f.HasObject() {
			in.footers[i] = tablefile.FooterOfHoles(f.FileRuns())
			continue
		}
		group.Go(func() error {
			part := f.Footer
			if f.Size <= small {
				part = objstore.Range{Length: f.Footer.Offset + f.Footer.Length}
			}
			data, err := in.gatherer.Get(ctx, f.Object, part)
			if err != nil {
				return err
			}
			if in.footers[i], err = tablefile.ParseFooter(data[f.Footer.Offset-part.Offset:]); err != nil {
				return fmt.Errorf("%s: %w", f.Object, err)
			}
			if part.Offset == 0 && in.footers[i].Fits(f.Footer.Offset) {
				in.whole[i] = data
			}
			return nil
		})
	}
	return in, group.Wait()
}

// fetch loads what the reads that are to come need. The output may be larger than
// that by growthBytes before it needs memory of its own.
func (in *inputs) fetch(ctx context.Context, reads []tablefile.Read, growthBytes int64) error {
	size := in.arrange(reads, growthBytes)
	in.buffer = make([]byte, size)
	in.out, in.inBuffer = in.buffer[:0], true

	parts := make([][]objstore.Part, len(in.files))
	seen := map[*tablefile.Group]bool{}
	for _, r := range reads {
		if !seen[r.Group] {
			seen[r.Group] = true
			parts[r.File] = objstore.Parts(parts[r.File], in.bytesOf(r), r.Ranges())
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxGets)
	for i, f := range in.files {
		if whole := in.whole[i]; whole != nil {
			for _, p := range parts[i] {
				copy(p.Into, whole[p.Offset:])
			}
			continue
		}
		group.Go(func() error { return in.gatherer.Gather(ctx, f.Object, parts[i], f.Size) })
	}
	in.whole = nil
	return group.Wait()
}

// arrange gives each page group its place, and returns the size of the buffer.
func (in *inputs) arrange(reads []tablefile.Read, growthBytes int64) (size int64) {
	lastUse := map[*tablefile.Group]int{}
	for i, r := range reads {
		lastUse[r.Group] = i
	}
	size = growthBytes
	if len(reads) > 0 {
		size += reads[len(reads)-1].Length // the last is never done with
	}
	in.places = map[*tablefile.Group]int64{}
	for i, r := range reads {
		in.limits = append(in.limits, size)
		if lastUse[r.Group] == i {
			in.places[r.Group] = size
			size += r.Length
		}
	}
	return size
}

func (in *inputs) bytesOf(r tablefile.Read) []byte {
	start := in.places[r.Group]
	return in.buffer[start : start+r.Length : start+r.Length]
}

// next returns the bytes of the next read, which last until it is called again.
func (in *inputs) next(r tablefile.Read) []byte {
	in.limit = in.limits[0]
	in.limits = in.limits[1:]
	return in.bytesOf(r)
}

// Write appends to the output.
func (in *inputs) Write(data []byte) (int, error) {
	if in.inBuffer && int64(len(in.out)+len(data)) > in.limit {
		in.out = slices.Grow(slices.Clip(in.out), max(len(in.buffer)-len(in.out), len(data)))
		in.inBuffer = false
	}
	in.out = append(in.out, data...)
	return len(data), nil
}

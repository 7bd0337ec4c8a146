package merge

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A merge reads all its inputs side by side. It holds one chunk of each, and
	// as many ahead, which makes twice readBytes.
	readBytes     = 48 << 20
	maxChunkBytes = 4 << 20
	minChunks     = 4

	// maxGets is for all merges together. Thousands of tables can come due at
	// once, and must not take the store from folding.
	maxGets = 64
)

// inputs reads a merge's files ahead, and several row groups in each GET.
type inputs struct {
	store      objstore.Store
	gets       *semaphore.Weighted
	files      []*index.Node
	chunkBytes int64

	footers []*tablefile.Footer
	chunks  []*chunk // in the order of their first use
	uses    []*chunk // one for each read that is still to come
	whole   map[int]*chunk
	started int // of chunks
	wg      sync.WaitGroup
}

type chunk struct {
	objstore.Range
	file, place int
	uses        int

	ready chan struct{}
	data  []byte
	err   error
}

// open reads the footers, and with them the files that are one chunk at most.
func (m *Merger) open(ctx context.Context, files []*index.Node) (*inputs, error) {
	in := &inputs{
		store: m.Store, gets: m.gets, files: files, chunkBytes: min(readBytes/int64(len(files)), maxChunkBytes),
		footers: make([]*tablefile.Footer, len(files)), whole: map[int]*chunk{},
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxGets)
	for i, f := range files {
		c := &chunk{Range: f.Footer, file: i, ready: make(chan struct{})}
		if f.Size <= in.chunkBytes {
			c.Range, in.whole[i] = objstore.Range{Length: f.Footer.Offset + f.Footer.Length}, c
		}
		group.Go(func() (err error) {
			if in.load(ctx, c); c.err != nil {
				return c.err
			}
			if in.footers[i], err = tablefile.ParseFooter(c.data[f.Footer.Offset-c.Offset:]); err != nil {
				return fmt.Errorf("%s: %w", f.Object, err)
			}
			return nil
		})
	}
	return in, group.Wait()
}

func (in *inputs) load(ctx context.Context, c *chunk) {
	defer close(c.ready)
	if c.err = in.gets.Acquire(ctx, 1); c.err == nil {
		defer in.gets.Release(1)
		c.data, c.err = in.store.Get(ctx, in.files[c.file].Object, c.Range)
	}
}

// expect divides the reads that are to come into chunks.
func (in *inputs) expect(reads []tablefile.Read) {
	newest := map[int]*chunk{}
	for _, r := range reads {
		end := r.Offset + r.Length
		c := newest[r.File]
		switch whole := in.whole[r.File]; {
		case whole != nil && end <= whole.Length:
			c = whole
		case c != nil && r.Offset >= c.Offset && end <= c.Offset+max(c.Length, in.chunkBytes):
			c.Length = max(c.Length, end-c.Offset)
		default:
			c = &chunk{Range: objstore.Range(r.Range), file: r.File, place: len(in.chunks), ready: make(chan struct{})}
			newest[r.File], in.chunks = c, append(in.chunks, c)
		}
		c.uses++
		in.uses = append(in.uses, c)
	}
}

// next returns the bytes of the next read. End ctx and wait for wg when done.
func (in *inputs) next(ctx context.Context, r tablefile.Read) ([]byte, error) {
	c := in.uses[0]
	in.uses = in.uses[1:]
	for ; in.started < min(len(in.chunks), c.place+max(len(in.files), minChunks)); in.started++ {
		ahead := in.chunks[in.started]
		in.wg.Go(func() { in.load(ctx, ahead) })
	}
	if <-c.ready; c.err != nil {
		return nil, c.err
	}
	data := c.data[r.Offset-c.Offset:][:r.Length]
	if c.uses--; c.uses == 0 {
		c.data = nil
	}
	return data, nil
}

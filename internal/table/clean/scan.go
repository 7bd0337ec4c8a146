package clean

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A scan fetches one batch while it decodes another.
	maxBatchBytes = 32 << 20
	maxBatchFiles = 64
	// decodedBytes is room for one page group in columns.
	decodedBytes = 32 << 20
)

// A scanner reads the rows of some partitions from files, in their order.
type scanner struct {
	gatherer   *objstore.Gatherer
	batchBytes int64
	yield      func(context.Context) error
}

// A pageGroup is one that a scan needs.
type pageGroup struct {
	file     *index.Node
	footer   *tablefile.Footer
	number   int
	firstRow int64
	data     []byte
}

// A selection says which runs a scan is to read.
type selection func(index.Run) bool

// scan shows visit each row of the runs that are wanted. It numbers the files' rows from
// firstRow, wanted or not. After each page group it asks whether to proceed.
// If it fails, what visit has made of the rows must not be used.
func (s scanner) scan(ctx context.Context, files []*index.Node, firstRow int64, want selection, visit func(row int64, e *tablefile.Event), proceed func() bool) error {
	fetching, stop := context.WithCancel(ctx)
	batches := make(chan []pageGroup)
	var fetcher errgroup.Group
	fetcher.Go(func() error {
		defer close(batches)
		return s.fetchAll(fetching, files, firstRow, want, batches)
	})
	defer func() {
		stop()
		_ = fetcher.Wait() // it was stopped, or its error has been returned
	}()
	for batch := range batches {
		for _, g := range batch {
			if err := s.yield(ctx); err != nil {
				return err
			}
			if err := g.decode(want, visit); err != nil {
				return fmt.Errorf("%s: %w", g.file.Object, err)
			}
			if !proceed() {
				return nil
			}
		}
	}
	return fetcher.Wait()
}

func (want selection) has(run tablefile.Run) bool {
	return run.Rows() > 0 && want(index.Run{Partition: run.Partition, First: run.First, End: run.End})
}

func (g pageGroup) decode(want selection, visit func(int64, *tablefile.Event)) error {
	row, nextRun := g.firstRow, g.firstRow
	beginRun := func(run tablefile.Run) bool {
		row = nextRun
		nextRun += int64(run.Rows())
		return want.has(run)
	}
	return g.footer.Decode(g.number, g.data, beginRun, func(e *tablefile.Event) error {
		visit(row, e)
		row++
		return nil
	})
}

// fetchAll sends the page groups that are wanted, with their bytes.
func (s scanner) fetchAll(ctx context.Context, files []*index.Node, firstRow int64, want selection, batches chan<- []pageGroup) error {
	for len(files) > 0 {
		some := files[:fitting(files[:min(len(files), maxBatchFiles)], s.batchBytes, func(f *index.Node) int64 { return f.Size })]
		groups, err := s.list(ctx, some, firstRow, want)
		if err != nil {
			return err
		}
		for len(groups) > 0 {
			n := fitting(groups, s.batchBytes, func(g pageGroup) int64 { return g.footer.Groups[g.number].Length })
			batch := slices.Clone(groups[:n]) // so that its bytes go with it
			if err := s.fetch(ctx, batch); err != nil {
				return err
			}
			select {
			case batches <- batch:
			case <-ctx.Done():
				return ctx.Err()
			}
			groups = groups[n:]
		}
		_, rows := total(some)
		firstRow += rows
		files = files[len(some):]
	}
	return nil
}

// fitting returns how many of the first items are within a size together, and at least one.
func fitting[T any](items []T, maxSize int64, size func(T) int64) int {
	return max(1, leading(items, func(item T) bool {
		maxSize -= size(item)
		return maxSize >= 0
	}))
}

// list reads the files' footers, and returns the page groups that are wanted.
func (s scanner) list(ctx context.Context, files []*index.Node, firstRow int64, want selection) ([]pageGroup, error) {
	found := make([][]pageGroup, len(files))
	reads, ctx := errgroup.WithContext(ctx)
	for i, file := range files {
		row := firstRow
		firstRow += file.Rows()
		if !slices.ContainsFunc(file.Runs, func(run index.Run) bool { return run.Rows() > 0 && want(run) }) {
			continue
		}
		reads.Go(func() (err error) {
			found[i], err = s.groupsOf(ctx, file, row, want)
			return err
		})
	}
	err := reads.Wait()
	return slices.Concat(found...), err
}

func (s scanner) groupsOf(ctx context.Context, file *index.Node, firstRow int64, want selection) (groups []pageGroup, _ error) {
	data, err := s.gatherer.Get(ctx, file.Object, file.Footer)
	if err != nil {
		return nil, err
	}
	footer, err := tablefile.ParseFooter(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Object, err)
	}
	row := firstRow
	for i, g := range footer.Groups {
		if slices.ContainsFunc(g.Runs, want.has) {
			groups = append(groups, pageGroup{file: file, footer: footer, number: i, firstRow: row})
		}
		row += int64(g.Rows())
	}
	if row-firstRow != file.Rows() {
		return nil, fmt.Errorf("%s: %w: it has %d rows, and the index gives it %d", file.Object, envelope.ErrCorrupt, row-firstRow, file.Rows())
	}
	return groups, nil
}

func (s scanner) fetch(ctx context.Context, batch []pageGroup) error {
	parts, bytes := map[string][]objstore.Part{}, map[string]int64{}
	for i := range batch {
		g := &batch[i]
		stored := &g.footer.Groups[g.number]
		g.data = make([]byte, stored.Length)
		parts[g.file.Object] = objstore.Parts(parts[g.file.Object], g.data, stored.Ranges())
		bytes[g.file.Object] += stored.Length
	}
	reads, ctx := errgroup.WithContext(ctx)
	for object := range parts {
		reads.Go(func() error { return s.gatherer.Gather(ctx, object, parts[object], bytes[object]) })
	}
	return reads.Wait()
}

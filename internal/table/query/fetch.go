package query

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	filesAtOnce = 64
	getsAtOnce  = 64
	maxGetBytes = 4 << 20
	// tailBytes is read first, in the hope that it holds the footer. For a small
	// file that is the only request.
	tailBytes = 256 << 10
	// maxGapBytes between two columns are read and dropped, to save a request.
	maxGapBytes = 512 << 10
	// blockBytes is the unit in which a sparse file takes up disk.
	blockBytes = 4096

	trailerBytes = 8 // the footer's length, and the magic
	parquetMagic = "PAR1"
)

var errNotParquet = errors.New("it is not a Parquet file")

type fetcher struct {
	*table
	cache *cache
	meter *meter
	gets  *semaphore.Weighted
}

// fetch brings the columns that t's scans read, and returns the copies.
func (e *Engine) fetch(ctx context.Context, t *table, files []iceberg.DataFile, meter *meter) ([]*local, error) {
	f := &fetcher{t, e.cache, meter, semaphore.NewWeighted(getsAtOnce)}
	copies := make([]*local, len(files))
	for i, file := range files {
		copies[i] = e.cache.use(file.Object)
	}
	failed := make([]string, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for i, file := range files {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			if err := f.fill(ctx, file, copies[i]); err != nil {
				failed[i] = file.Object
				return err
			}
			meter.add(Work{ReadyFiles: 1})
			return nil
		})
	}
	err := group.Wait()
	e.cache.forget(failed)
	return copies, err
}

// fill adds to a copy the columns that it lacks.
func (f *fetcher) fill(ctx context.Context, file iceberg.DataFile, l *local) (err error) {
	out, err := os.OpenFile(l.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = cmp.Or(err, out.Close()) }()
	if l.missing == nil {
		if err := f.begin(ctx, file, l, out); err != nil {
			return err
		}
	}
	var chunks []span
	for id, spans := range l.missing {
		if f.reads(id) {
			chunks = append(chunks, spans...)
			delete(l.missing, id)
		}
	}
	wanted := cut(chunks, l.tailStart)
	if err := f.cache.grant(l, diskBytes(wanted...)); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(getsAtOnce)
	for _, spans := range gather(wanted) {
		group.Go(func() error {
			start := spans[0].start
			data, err := f.get(ctx, file.Object, span{start, spans[len(spans)-1].end})
			for i := 0; err == nil && i < len(spans); i++ {
				_, err = out.WriteAt(data[spans[i].start-start:spans[i].end-start], spans[i].start)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, chunk := range chunks {
		if err := checkPages(out, chunk); err != nil {
			return fmt.Errorf("%s is damaged: %w", file.Object, err)
		}
	}
	return nil
}

// begin writes the end of a file, and learns from its footer where the columns are.
func (f *fetcher) begin(ctx context.Context, file iceberg.DataFile, l *local, out *os.File) error {
	have := span{max(0, file.Size-tailBytes), file.Size}
	tail, err := f.get(ctx, file.Object, have)
	if err != nil {
		return err
	}
	if len(tail) < trailerBytes || string(tail[len(tail)-len(parquetMagic):]) != parquetMagic {
		return fmt.Errorf("%s: %w", file.Object, errNotParquet)
	}
	footerStart := file.Size - trailerBytes - int64(binary.LittleEndian.Uint32(tail[len(tail)-trailerBytes:]))
	if footerStart < 0 {
		return fmt.Errorf("%s: %w", file.Object, errNotParquet)
	}
	if footerStart < have.start {
		before, err := f.get(ctx, file.Object, span{footerStart, have.start})
		if err != nil {
			return err
		}
		have.start, tail = footerStart, append(before, tail...)
	}
	layout, missing, err := parseFooter(tail[footerStart-have.start:len(tail)-trailerBytes], file.Rows, footerStart)
	if err != nil {
		return fmt.Errorf("%s: its footer: %w", file.Object, err)
	}
	if err := f.cache.grant(l, diskBytes(have)); err != nil {
		return err
	}
	_, err = out.WriteAt(tail, have.start)
	l.layout, l.missing, l.tailStart = layout, missing, have.start
	return err
}

func (f *fetcher) get(ctx context.Context, object string, s span) ([]byte, error) {
	if err := f.gets.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.gets.Release(1)
	data, err := f.reader.Store.Get(ctx, object, objstore.Range{Offset: s.start, Length: s.end - s.start})
	f.meter.add(Work{Bytes: int64(len(data))})
	return data, err
}

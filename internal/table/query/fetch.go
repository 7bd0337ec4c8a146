package query

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	filesAtOnce = 64
	getsAtOnce  = 64
	maxGetBytes = 4 << 20
	// smallFileBytes are fetched whole, in one request.
	smallFileBytes = 32 << 10
	// footerBytesPerChunk is a little more than Parquet's footer has for a column of a row group.
	footerBytesPerChunk = 100
	// maxGapBytes between two wanted spans may be read and dropped, to save a request.
	maxGapBytes = 512 << 10
	// blockBytes is the unit in which a sparse file takes up disk.
	blockBytes      = 4096
	copyBufferBytes = 64 << 10

	trailerBytes = 8 // the footer's length, and the magic
	parquetMagic = "PAR1"
)

var errNotParquet = errors.New("it is not a Parquet file")

// A fetcher brings what one statement needs of one file.
type fetcher struct {
	table *table
	cache *cache
	meter *meter
	gets  *semaphore.Weighted

	file   iceberg.DataFile
	local  *local
	out    *os.File // the local copy
	footer *footer
	own    *tablefile.Footer // Tarn's

	appendixChecked bool
}

// fetch brings the rows and columns that t's scans need, and returns an extract of each file.
func (e *Engine) fetch(ctx context.Context, t *table, files []iceberg.DataFile, meter *meter) ([]extract, error) {
	// A copy ends with one table's extract, and live and tables share their files.
	key := func(file iceberg.DataFile) string { return strings.ToLower(t.identifier()) + file.Object }
	copies := make([]*local, len(files))
	for i, file := range files {
		copies[i] = e.cache.use(key(file), file.Object)
	}
	extracts := make([]extract, len(files))
	failed := make([]string, len(files))
	gets := semaphore.NewWeighted(getsAtOnce)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(filesAtOnce)
	for i, file := range files {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			f := &fetcher{table: t, cache: e.cache, meter: meter, gets: gets, file: file, local: copies[i]}
			extracts[i], err = f.run(ctx)
			if err != nil {
				failed[i] = key(file)
				return fmt.Errorf("%s: %w", file.Object, err)
			}
			return nil
		})
	}
	err := group.Wait()
	e.cache.forget(failed)
	return extracts, err
}

func (f *fetcher) run(ctx context.Context) (_ extract, err error) {
	f.out, err = os.OpenFile(f.local.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return extract{}, err
	}
	defer func() { err = cmp.Or(err, f.out.Close()) }()
	if err := f.readFooter(ctx); err != nil {
		return extract{}, err
	}
	rows := make([]span, len(f.footer.groups))
	for _, s := range f.table.scans {
		needed, err := f.narrow(ctx, s)
		if err != nil {
			return extract{}, err
		}
		for i := range rows {
			rows[i] = rows[i].hull(needed[i])
		}
	}
	return f.extract(ctx, rows)
}

// readFooter reads and checks both footers. Whole row groups are skipped on their word.
func (f *fetcher) readFooter(ctx context.Context) error {
	tail, err := f.readTail(ctx)
	if err != nil {
		return err
	}
	described, err := tablefile.Describe(tail, f.file.Size)
	if err == nil {
		f.own, err = tablefile.FooterIn(tail)
	}
	if err != nil {
		return fmt.Errorf("it is damaged: %w", err)
	}
	ownBytes := described.Footer.Length
	f.local.footerAt = described.Footer.Offset + ownBytes
	f.footer, err = parseFooter(tail[ownBytes:len(tail)-trailerBytes], f.file.Rows, f.local.footerAt, f.table.readsAllOf)
	if err != nil {
		return fmt.Errorf("its footer: %w", err)
	}
	// At format level 1 the manifest is the only other witness to the statistics, and it
	// has only the whole file's. So it can verify a row group only if that is the file.
	confirmed := len(f.footer.groups) == 1 && snapshot.Confirms(&f.file, &described)
	f.footer.unverified = !f.own.HasParquetChecksum() && !confirmed
	return nil
}

// readTail returns the two footers. It guesses their size from the manifest, so that
// one request brings them and little else.
func (f *fetcher) readTail(ctx context.Context) ([]byte, error) {
	size := f.file.Size
	// The schemas take about as much as another few row groups.
	length := int64(len(f.file.Stats)*(len(f.file.Splits)+3)*footerBytesPerChunk) + trailerBytes
	if size <= smallFileBytes {
		length = size
	}
	for length = min(length, size); ; {
		place := span{size - length, size}
		if err := f.bring(ctx, []span{place}, 0, nil); err != nil {
			return nil, err
		}
		tail, err := f.read(place)
		if err != nil {
			return nil, err
		}
		needed := tablefile.FootersLength(tail)
		switch {
		case needed > size || !bytes.HasSuffix(tail, []byte(parquetMagic)):
			return nil, errNotParquet
		case needed <= length:
			return tail[length-needed:], nil
		}
		length = needed
	}
}

// bringAppendix brings the page indexes and the bloom filters. They have one checksum,
// so it takes all of them to trust any.
func (f *fetcher) bringAppendix(ctx context.Context) error {
	if f.appendixChecked {
		return nil
	}
	appendix := f.own.Appendix()
	place := span{appendix.Offset, appendix.Offset + appendix.Length}
	if err := f.bring(ctx, []span{place}, 0, nil); err != nil {
		return err
	}
	data, err := f.read(place)
	if err != nil {
		return err
	}
	if err := f.own.CheckAppendix(data); err != nil {
		return fmt.Errorf("it is damaged: %w", err)
	}
	f.appendixChecked = true
	return nil
}

// bring adds to the copy what it lacks of spans, and may fetch slack bytes more to save
// requests. arrived, if not nil, hears what share of the missing bytes each request brought.
func (f *fetcher) bring(ctx context.Context, spans []span, slack int64, arrived func(share float64)) error {
	missing := subtract(union(spans), f.local.held)
	if len(missing) == 0 {
		return nil
	}
	held := union(slices.Concat(f.local.held, missing))
	if err := f.cache.grant(f.local, diskBytes(held)-diskBytes(f.local.held)); err != nil {
		return err
	}
	missingBytes := totalLength(missing)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(getsAtOnce)
	for _, request := range gather(missing, slack) {
		group.Go(func() error {
			if err := f.get(ctx, request); err != nil {
				return err
			}
			if arrived != nil {
				arrived(float64(totalLength(request)) / float64(missingBytes))
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	f.local.held = held
	return nil
}

// get writes ascending spans to the copy, with one request.
func (f *fetcher) get(ctx context.Context, spans []span) error {
	if err := f.gets.Acquire(ctx, 1); err != nil {
		return err
	}
	defer f.gets.Release(1)
	whole := spans[0].hull(spans[len(spans)-1])
	data, err := f.table.reader.Store.Get(ctx, f.file.Object, objstore.Range{Offset: whole.start, Length: whole.length()})
	f.meter.add(Work{Bytes: int64(len(data))})
	if err != nil {
		return err
	}
	for _, s := range spans {
		if _, err := f.out.WriteAt(data[s.start-whole.start:s.end-whole.start], s.start); err != nil {
			return err
		}
	}
	return nil
}

// read returns bytes that have been brought.
func (f *fetcher) read(s span) ([]byte, error) {
	data := make([]byte, s.length())
	_, err := f.out.ReadAt(data, s.start)
	return data, err
}

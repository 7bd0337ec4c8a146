package query

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// The store's latency is hidden by many requests. These two bound their memory.
	requestsAtOnce = 64
	pieceBytes     = 4 << 20

	barWidth  = 30
	barPeriod = 100 * time.Millisecond
)

// A fileCache keeps on disk the files of the last statement that read any.
// Objects never change, so the next can use them again.
type fileCache struct {
	dir      string
	progress io.Writer
	paths    map[string]string // by object, of whole files only
	count    int
}

// A download is one file on its way.
type download struct {
	iceberg.DataFile
	store objstore.Store
	path  string
}

// fetch sets the paths of each table.
func (c *fileCache) fetch(ctx context.Context, tables []*table) (sum Summary, err error) {
	paths := map[string]string{}
	var missing []download
	for _, t := range tables {
		files, err := t.files(ctx)
		if err != nil {
			return sum, fmt.Errorf("%s.%s: %w", t.namespace, t.name, err)
		}
		sum.Files += len(files)
		for _, f := range files {
			if !anyOf(t.scans)(&f) {
				continue
			}
			if paths[f.Object] == "" {
				if paths[f.Object] = c.paths[f.Object]; paths[f.Object] == "" {
					c.count++
					paths[f.Object] = filepath.Join(c.dir, fmt.Sprintf("%d.parquet", c.count))
					missing = append(missing, download{f, t.reader.Store, paths[f.Object]})
				}
			}
			t.paths = append(t.paths, paths[f.Object])
			sum.Read, sum.ReadBytes = sum.Read+1, sum.ReadBytes+f.Size
		}
	}
	if len(paths) == 0 {
		return sum, nil
	}
	for object, path := range c.paths {
		if paths[object] == "" {
			_ = os.Remove(path) // at worst it goes with the folder
		}
	}
	c.paths = paths
	if err = c.download(ctx, missing); err != nil {
		for _, d := range missing {
			delete(c.paths, d.Object)
			_ = os.Remove(d.path)
		}
	}
	return sum, err
}

// files lists the current snapshot, unless no scan will read it.
func (t *table) files(ctx context.Context) (files []iceberg.DataFile, _ error) {
	snapshot := t.metadata.Current()
	if snapshot == nil || len(t.scans) == 0 {
		return nil, nil
	}
	list, err := t.reader.Bucket.Object(snapshot.ListURL)
	if err != nil {
		return nil, err
	}
	manifests, err := t.reader.List(ctx, list)
	if err != nil {
		return nil, err
	}
	entries := make([][]iceberg.Entry, len(manifests))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(requestsAtOnce)
	for i, m := range manifests {
		reads.Go(func() (err error) { entries[i], err = t.reader.Entries(ctx, m); return err })
	}
	err = reads.Wait()
	for _, e := range slices.Concat(entries...) {
		if e.Status != iceberg.Deleted {
			files = append(files, e.DataFile)
		}
	}
	return files, err
}

func (c *fileCache) download(ctx context.Context, downloads []download) error {
	var total int64
	for _, d := range downloads {
		total += d.Size
	}
	var done atomic.Int64
	defer c.showProgress(len(downloads), &done, total)()
	pieces, piecesCtx := errgroup.WithContext(ctx)
	pieces.SetLimit(requestsAtOnce)
	for _, d := range downloads {
		for offset := int64(0); offset < d.Size && piecesCtx.Err() == nil; offset += pieceBytes {
			pieces.Go(func() error {
				r := objstore.Range{Offset: offset, Length: min(pieceBytes, d.Size-offset)}
				defer done.Add(r.Length)
				return d.copy(piecesCtx, r)
			})
		}
	}
	if err := pieces.Wait(); err != nil {
		return err
	}
	return ctx.Err() // pieces may have been left out
}

func (d *download) copy(ctx context.Context, r objstore.Range) error {
	data, err := d.store.Get(ctx, d.Object, r)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(d.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, r.Offset); err != nil {
		err = fmt.Errorf("%w; narrow the query, or set TMPDIR to a larger disk", err)
	}
	return errors.Join(err, file.Close())
}

// showProgress draws a bar until stop is called, which erases it.
func (c *fileCache) showProgress(files int, done *atomic.Int64, total int64) (stop func()) {
	if c.progress == nil || total == 0 {
		return func() {}
	}
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			full := int(done.Load() * barWidth / total)
			fmt.Fprintf(c.progress, "\r%s%s %s of %s in %d files\x1b[K",
				strings.Repeat("█", full), strings.Repeat("░", barWidth-full), size(done.Load()), size(total), files)
			select {
			case <-stopping:
				fmt.Fprint(c.progress, "\r\x1b[K")
				return
			case <-time.After(barPeriod):
			}
		}
	}()
	return func() { close(stopping); <-stopped }
}

func size(bytes int64) string { return fmt.Sprintf("%.1f MB", float64(bytes)/1e6) }

// Package readback uploads table files that are to become the only copy of their
// events, and reports every file that turns out not to be what was meant.
//
// tablefile has read a new file back from memory. What is left is to show that
// the store holds those very bytes, before a proposal lets their source go.
// See docs/concepts/durability.md.
package readback

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// A file is read in parts of partBytes, maxParts at a time.
	partBytes = 2 << 20
	maxParts  = 8
	// maxReads is how often a part must differ before the store is blamed.
	maxReads = 3
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Checker is safe for concurrent use.
type Checker struct {
	store      objstore.Store
	logger     *slog.Logger
	mismatches prometheus.Counter
}

// New returns a Checker for one stage of a node's work, such as "fold". The
// Registerer may be nil.
func New(stage string, store objstore.Store, logger *slog.Logger, registerer prometheus.Registerer) *Checker {
	return &Checker{
		store: store, logger: logger.With("stage", stage),
		mismatches: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "tarn_table_mismatches_total", Help: "New table files that did not read back as they were written, and were not used.",
			ConstLabels: prometheus.Labels{"stage": stage},
		}),
	}
}

// Report counts and logs err if it is a mismatch.
func (c *Checker) Report(err error) {
	if errors.Is(err, tablefile.ErrMismatch) {
		c.mismatches.Inc()
		c.logger.Error("checksum mismatch: a new table file is not used; this is bad memory, a bad store or a bug", "error", err)
	}
}

// Put uploads a file, and returns nil only if the store gives back the bytes that
// its writer checked. It reports a mismatch itself.
func (c *Checker) Put(ctx context.Context, name string, data []byte, info tablefile.Info) error {
	if err := c.store.Put(ctx, name, data); err != nil {
		return err
	}
	return c.Check(ctx, name, data, info)
}

// Check is the second half of Put, for a caller that has uploaded the file itself.
func (c *Checker) Check(ctx context.Context, name string, data []byte, info tablefile.Info) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxParts)
	for at := 0; at < len(data); at += partBytes {
		group.Go(func() error { return c.compare(groupCtx, name, at, data[at:min(at+partBytes, len(data))]) })
	}
	if err := group.Wait(); err != nil {
		c.Report(err)
		return err
	}
	return c.confirm(name, data, info)
}

// PutHoleMap uploads a file's index.HoleMap, if compaction or an erasure has dropped any of its rows. The file must not be proposed without.
func (c *Checker) PutHoleMap(ctx context.Context, name string, data []byte, info tablefile.Info, unaccepted bool) error {
	if info.Holes().Removed() == 0 {
		return nil
	}
	holes, err := index.MapHoles(data, info)
	if err != nil {
		return fmt.Errorf("finding the holes of %s: %w", name, err)
	}
	holes.Unaccepted = unaccepted
	return c.store.Put(ctx, index.HoleMapName(name), holes.Encode())
}

// PutCopy is Put for a file whose events stay elsewhere too. It saves the reading,
// and relies on the store to check the upload's CRC.
func (c *Checker) PutCopy(ctx context.Context, name string, data []byte, info tablefile.Info) error {
	if err := c.store.Put(ctx, name, data); err != nil {
		return err
	}
	return c.confirm(name, data, info)
}

// confirm comes last, so that it verifies data for all that was done with it.
func (c *Checker) confirm(name string, data []byte, info tablefile.Info) error {
	if crc32.Checksum(data, castagnoli) != info.Checksum {
		err := fmt.Errorf("%w: %s changed in memory after it was written", tablefile.ErrMismatch, name)
		c.Report(err)
		return err
	}
	if info.BadShapes > 0 {
		c.mismatches.Inc()
		c.logger.Error("checksum mismatch: values are kept whole because their shapes would not give them back; this is a bug",
			"object", name, "rows", info.BadShapes)
	}
	return nil
}

// compare reads one part of a file.
func (c *Checker) compare(ctx context.Context, name string, at int, want []byte) error {
	for range maxReads {
		got, err := c.store.Get(ctx, name, objstore.Range{Offset: int64(at), Length: int64(len(want))})
		cutShort := errors.Is(err, objstore.ErrRange)
		if err != nil && !cutShort {
			// Not even a missing file is a mismatch: a writer that was paused finds it swept.
			return fmt.Errorf("reading a new file back: %w", err)
		}
		if bytes.Equal(got, want) {
			return nil
		}
	}
	return fmt.Errorf("%w: the store has other bytes for %s than it was given, after byte %d", tablefile.ErrMismatch, name, at)
}

package snapshot

import (
	"context"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// Check reads all the Iceberg metadata that a query of the current snapshot can
// need, one object at a time. It calls pace with the size of each manifest
// before it reads it, so that the caller can bound the rate.
func (r Reader) Check(ctx context.Context, s State, pace func(bytes int64) error) error {
	if s.Metadata == "" {
		return nil
	}
	if _, err := r.MetadataJSON(ctx, s); err != nil {
		return err
	}
	if _, err := r.CurrentRanges(ctx, s); err != nil {
		return err
	}
	lines, err := r.currentList(ctx, s)
	if err != nil {
		return err
	}
	for _, m := range lines {
		if err := pace(m.Size); err != nil {
			return err
		}
		if err := r.checkManifest(ctx, m); err != nil {
			return err
		}
	}
	return nil
}

// CheckAll is Check for every snapshot and every earlier metadata.json that s
// names, as fast as it can.
func (r Reader) CheckAll(ctx context.Context, s State) error {
	if s.Metadata == "" {
		return nil
	}
	metadata, err := r.Metadata(ctx, s)
	if err != nil {
		return err
	}
	current, err := r.currentList(ctx, s)
	if err != nil {
		return err
	}
	if err := each(ctx, current, func(ctx context.Context, m *iceberg.Manifest) error { return r.checkManifest(ctx, *m) }); err != nil {
		return err
	}

	err = each(ctx, metadata.Snapshots, func(ctx context.Context, s *iceberg.Snapshot) error {
		_, err := r.Ranges(ctx, s)
		return err
	})
	if err != nil {
		return err
	}

	// Only the older snapshots have these manifests. Their files may be gone.
	older := map[iceberg.Manifest]bool{}
	for snapshots := range slices.Chunk(metadata.Snapshots, maxParallel) {
		lists, err := r.listsOf(ctx, snapshots)
		if err != nil {
			return err
		}
		for _, m := range slices.Concat(lists...) {
			older[m] = true
		}
	}
	for _, m := range current {
		delete(older, m)
	}
	err = each(ctx, slices.Collect(maps.Keys(older)), func(ctx context.Context, m *iceberg.Manifest) error {
		_, err := r.leanEntries(ctx, *m)
		return err
	})
	if err != nil {
		return err
	}

	return each(ctx, metadata.Log, func(ctx context.Context, earlier *iceberg.LogEntry) error {
		object, err := r.Bucket.Object(earlier.URL)
		if err != nil {
			return asDamage(s.Metadata, err)
		}
		_, err = read(ctx, r, object, iceberg.Unpack) // gzip has a checksum
		return err
	})
}

// listsOf returns the lines of each snapshot's list.
func (r Reader) listsOf(ctx context.Context, snapshots []iceberg.Snapshot) ([][]iceberg.Manifest, error) {
	lists := make([][]iceberg.Manifest, len(snapshots))
	err := each(ctx, snapshots, func(ctx context.Context, s *iceberg.Snapshot) error {
		object, err := r.Bucket.Object(s.ListURL)
		if err != nil {
			return asDamage(s.ListURL, err)
		}
		i := slices.IndexFunc(snapshots, func(other iceberg.Snapshot) bool { return other.ID == s.ID })
		lists[i], err = r.List(ctx, object)
		return err
	})
	return lists, err
}

// checkManifest decodes a manifest only if it has no checksum.
func (r Reader) checkManifest(ctx context.Context, m iceberg.Manifest) error {
	_, err := read(ctx, r, m.Object, func(data []byte) (struct{}, error) {
		checksummed, err := iceberg.Verify(data)
		switch {
		case err != nil:
		case int64(len(data)) != m.Size:
			err = corrupt("it has %d bytes, not %d", len(data), m.Size)
		case !checksummed:
			err = r.once(data, func() error {
				_, err := r.decodeCheckedManifest(ctx, m, data)
				return err
			})
		}
		return struct{}{}, err
	})
	return err
}

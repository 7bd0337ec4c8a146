package snapshot

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// A Census finds the objects that the States of one table name. It remembers
// the manifests of its last count, so the next reads only what is new. It is
// for one goroutine at a time.
type Census struct {
	Reader
	files map[string][]string // by manifest
}

// Objects returns all that s names, through old snapshots too: metadata,
// manifest lists, manifests and data files. A name may be repeated. Files that
// were removed as lost or damaged are left out, though older snapshots list them.
//
// It reads no more than two manifest lists. Every manifest is in the oldest
// snapshot or was written by a later one, and every file is in the current
// snapshot or was removed by one after the oldest.
func (c *Census) Objects(ctx context.Context, s State) ([]string, error) {
	if s.Metadata == "" {
		return nil, nil
	}
	metadata, err := c.Metadata(ctx, s)
	if err != nil {
		return nil, err
	}
	current, err := c.Manifests(ctx, s)
	if err != nil {
		return nil, err
	}
	names := []string{s.Metadata}
	for _, earlier := range metadata.Log {
		object, err := c.Bucket.Object(earlier.URL)
		if err != nil {
			return nil, asDamage(s.Metadata, err)
		}
		names = append(names, object)
	}
	counts := map[string]int{} // the manifests to read, and their entries
	for _, m := range current {
		names, counts[m.Object] = append(names, m.Object), m.Live()
	}
	for i, snapshot := range metadata.Snapshots {
		list, err := c.Bucket.Object(snapshot.ListURL)
		if err != nil {
			return nil, asDamage(s.Metadata, err)
		}
		names = append(names, list)
		if snapshot.Summary.Holes > 0 {
			names = append(names, rangesOf(list))
		}
		for n := range snapshot.Summary.Manifests {
			names = append(names, manifestOf(list, n))
		}
		if i == 0 && list != s.List {
			oldest, err := c.CheckedList(ctx, list)
			if err != nil {
				return nil, err
			}
			for _, m := range oldest {
				names = append(names, m.Object)
			}
		}
		if i > 0 && snapshot.Summary.DeletedFiles > 0 && !snapshot.Summary.Damaged {
			countRemovals(counts, list, &snapshot.Summary)
		}
	}
	files, err := c.filesOf(ctx, counts)
	return append(names, files...), err
}

// countRemovals notes how many files each of a snapshot's manifests of removed files has.
func countRemovals(counts map[string]int, list string, s *iceberg.Summary) {
	number := 0
	for _, files := range []int64{s.DeletedFiles - s.DeletedAnyHourFiles, s.DeletedAnyHourFiles} {
		if files > 0 {
			counts[manifestOf(list, number)] = int(files)
			number++
		}
	}
}

func (c *Census) filesOf(ctx context.Context, counts map[string]int) ([]string, error) {
	manifests, files := make([]string, 0, len(counts)), make([][]string, len(counts))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallel)
	for manifest, count := range counts {
		i := len(manifests)
		manifests = append(manifests, manifest)
		if files[i] = c.files[manifest]; files[i] == nil {
			group.Go(func() error {
				entries, err := c.countedEntries(ctx, manifest, count)
				if err == nil {
					files[i] = objectsOf(entries)
				}
				return err
			})
		}
	}
	err := group.Wait()
	c.files = make(map[string][]string, len(manifests))
	for i, manifest := range manifests {
		c.files[manifest] = files[i]
	}
	return slices.Concat(files...), err
}

// countedEntries reads a manifest whose line is not at hand. It checks the count,
// because Avro with no checksum that is cut between blocks is valid.
func (r Reader) countedEntries(ctx context.Context, manifest string, count int) ([]iceberg.Entry, error) {
	return read(ctx, r, manifest, func(data []byte) ([]iceberg.Entry, error) {
		entries, err := r.Bucket.DecodeManifestLean(data)
		if err == nil && len(entries) != count {
			return nil, corrupt("it has %d entries, not %d", len(entries), count)
		}
		return entries, err
	})
}

func objectsOf(entries []iceberg.Entry) []string {
	objects := make([]string, len(entries))
	for i := range entries {
		objects[i] = entries[i].Object
	}
	return objects
}

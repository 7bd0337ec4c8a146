package upkeep

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

// awaitBucket waits until everything is folded, nothing is unnamed, and unsettled returns nil.
// It logs what it waits for, so that a run which passes shows its margins too.
func awaitBucket(t *testing.T, c *harness.Cluster, unsettled func(check.Report) error) {
	t.Helper()
	began, store := time.Now(), c.Store()
	progress := rate.Sometimes{Interval: 5 * time.Second}
	harness.Eventually(t, func() error {
		r, err := c.Check("--depth", "names")
		harness.Must(t, err)
		err = errors.Join(atMost("events that no table has", r.TailEvents, 0), atMost("unnamed objects", r.UnnamedObjects, 0), unsettled(r))
		held := byKind(list(t, store, ""))
		if err == nil {
			t.Logf("after %.0f s the bucket has %d bytes, and the files of its %d tables %d: %s", time.Since(began).Seconds(), r.Bytes, r.Topics, r.FileBytes, held)
			return nil
		}
		err = fmt.Errorf("%w\nthe bucket has %s", err, held)
		progress.Do(func() { t.Logf("after %.0f s: %v", time.Since(began).Seconds(), err) })
		return fmt.Errorf("%w\n%s", err, r.Summary())
	})
}

func atMost(what string, count, limit int64) error {
	if count > limit {
		return fmt.Errorf("%d %s, want at most %d", count, what, limit)
	}
	return nil
}

func noneLeft(objects []objstore.Object) error {
	if len(objects) > 0 {
		return fmt.Errorf("left over: %s, such as %s", byKind(objects), objects[0].Name)
	}
	return nil
}

// byKind adds up objects by their top folder, and those of tables and backups by their extension too.
func byKind(objects []objstore.Object) string {
	counts, bytes := map[string]int{}, map[string]int64{}
	for _, object := range objects {
		folder, _, _ := strings.Cut(object.Name, "/")
		kind := folder + "/*"
		if strings.HasPrefix(object.Name, snapshot.Root) || strings.HasPrefix(object.Name, cataloglog.Folder) {
			kind += path.Ext(object.Name)
		}
		counts[kind]++
		bytes[kind] += object.Size
	}
	var sums []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		sums = append(sums, fmt.Sprintf("%d %s (%d bytes)", counts[kind], kind, bytes[kind]))
	}
	return strings.Join(sums, ", ")
}

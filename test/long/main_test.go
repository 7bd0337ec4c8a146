// Package long plays, on real processes and at the size at which they first showed,
// bugs that take minutes or gigabytes to set up. Each has a smaller test beside its fix.
//
// Unlike other tests, some of these hold a cluster to a time, because lateness was the
// bug. They want four cores each. `make test-long` runs them, and CI does not.
package long

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// peakMiB returns the most memory that a node has held since it started.
func peakMiB(t *testing.T, c *harness.Cluster, name string) (peak int) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Node(name).PID))
	harness.Must(t, err)
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(rest, &peak)
	harness.Must(t, err)
	return peak >> 10
}

// rows returns how many rows a table's current snapshot says that it has.
func rows(t *testing.T, c *harness.Cluster, name string) (int64, error) {
	table, err := c.Tables().Load(t.Context(), name)
	if err != nil || table.Metadata.Current() == nil {
		return 0, err
	}
	return table.Metadata.Current().Summary.Rows, nil
}

// expectAll waits until a topic's table is exactly what was acknowledged, and holds its stream to the same.
func expectAll(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string) {
	t.Helper()
	_, acked := feed.Acked()
	harness.Eventually(t, func() error {
		contents, err := c.Tables().Read(t.Context(), "tables."+topic)
		if err == nil && contents.Digest != acked {
			return fmt.Errorf("table %s holds %+v of %+v", topic, contents.Digest, acked)
		}
		return err
	})
	var streamed harness.Digest
	c.Stream(topic, streamed.Add)
	if streamed != acked {
		t.Errorf("the stream of %s holds %+v of %+v", topic, streamed, acked)
	}
}

// awaitMore waits until a feed has had more events acknowledged.
func awaitMore(t *testing.T, feed *harness.Feed) {
	t.Helper()
	_, before := feed.Acked()
	harness.Eventually(t, func() error {
		if _, now := feed.Acked(); now.Rows == before.Rows {
			return fmt.Errorf("nothing was acknowledged after the first %d events", before.Rows)
		}
		return nil
	})
}

// Package outside runs Tarn on servers that others wrote: moto for S3, and etcd's own
// program, which is refused. `make test-all` runs most other end-to-end tests on such a store too.
package outside

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// expectTable waits until the table has what feed had acknowledged.
func expectTable(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string) {
	t.Helper()
	ends, want := feed.Acked()
	var table harness.Contents
	harness.Eventually(t, func() (err error) {
		if table, err = c.Tables().Read(t.Context(), "tables."+topic); err != nil {
			return err
		}
		return table.Covers(ends)
	})
	if table.Digest != want {
		t.Errorf("%v were acknowledged, but the table has %v", want, table.Digest)
	}
}

// expectAll checks the stream, the table and the bucket against what feed had acknowledged.
func expectAll(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string) {
	t.Helper()
	expectTable(t, c, feed, topic)
	_, want := feed.Acked()
	var stream harness.Digest
	c.Stream(topic, func(r *kgo.Record) { stream.Add(r) })
	if stream != want {
		t.Errorf("%v were acknowledged, but the stream has %v", want, stream)
	}
	_, err := c.Check()
	harness.Must(t, err)
}

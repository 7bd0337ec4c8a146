// Package upkeep tests what keeps an old cluster as good as a new one: merging,
// retention, the sweep, the bounds on backlog, the clocks behind them, and the
// audit that looks at the result.
package upkeep

import (
	"context"
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func withTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// awaitTable waits until a topic's committed table is exactly what was acknowledged.
func awaitTable(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string) (contents harness.Contents) {
	t.Helper()
	tables := c.Tables()
	harness.Eventually(t, func() (err error) {
		contents, err = tables.Read(t.Context(), "tables."+topic)
		if _, acked := feed.Acked(); err == nil && contents.Digest != acked {
			err = fmt.Errorf("table %s holds %+v of %+v", topic, contents.Digest, acked)
		}
		return err
	})
	return contents
}

func expectStream(t *testing.T, c *harness.Cluster, feed *harness.Feed, topic string) {
	t.Helper()
	var streamed harness.Digest
	c.Stream(topic, streamed.Add)
	if _, acked := feed.Acked(); streamed != acked {
		t.Errorf("the stream of %s holds %+v of %+v", topic, streamed, acked)
	}
}

// starts returns where a topic's partitions start, if that is not at zero.
func starts(t *testing.T, admin *kadm.Client, topic string) harness.Ends {
	t.Helper()
	listed, err := admin.ListStartOffsets(withTimeout(t), topic)
	harness.Must(t, err)
	harness.Must(t, listed.Error())
	found := harness.Ends{}
	for partition, start := range listed[topic] {
		if start.Offset > 0 {
			found[partition] = start.Offset
		}
	}
	return found
}

func list(t *testing.T, store objstore.Store, prefix string) (objects []objstore.Object) {
	t.Helper()
	for object, err := range store.List(withTimeout(t), prefix) {
		harness.Must(t, err)
		objects = append(objects, object)
	}
	return objects
}

func dialCatalog(t *testing.T, c *harness.Cluster) catalog.Catalog {
	cat, err := catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog})
	harness.Must(t, err)
	t.Cleanup(cat.Close)
	return cat
}

func keys(t *testing.T, cat catalog.Catalog, prefix string) []catalog.Item {
	t.Helper()
	view, err := cat.Read(withTimeout(t), catalog.Latest, catalog.Prefix(prefix))
	harness.Must(t, err)
	return view.Ranges[0]
}

func brokerFlags(flags ...string) map[up.Role][]string { return map[up.Role][]string{up.Broker: flags} }

package slowparts

import (
	"errors"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

func catalogLeader(t *testing.T, c *harness.Cluster) (name string) {
	t.Helper()
	harness.Eventually(t, func() error {
		for _, node := range c.Info().Role(up.Catalog) {
			if c.Metrics(node.Name).Sum("tarn_catalog_member_is_leader") == 1 {
				name = node.Name
				return nil
			}
		}
		return errors.New("the catalog has no leader")
	})
	return name
}

func TestTheCatalogLeavesASlowDiskUnlessAllAreSlow(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("disks can be made slow only on Linux")
	}
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Catalogs: 3, WrongClocks: true})
	feed := c.Feed("orders", 4)
	stop := feed.Flow(20)
	takeOvers := func() float64 { return c.Sum(up.Catalog, "tarn_catalog_member_takeovers_total") }
	const slowSync = 300 * time.Millisecond // too short for an election

	for _, node := range c.Info().Role(up.Catalog) {
		c.SlowDisk(node.Name, slowSync)
	}
	// Each of these waits for a sync or more, so together they outlast a judgement.
	harness.Must(t, feed.Send(1))
	before := takeOvers()
	for range 10 {
		harness.Must(t, feed.Send(1))
	}
	if n := takeOvers() - before; n > 0 {
		t.Errorf("the leadership moved %v times between equally slow members", n)
	}

	harness.Eventually(t, func() error {
		// An overloaded machine may cause elections of its own, so the slow disk follows the leader.
		leader := catalogLeader(t, c)
		if takeOvers() > before {
			return nil
		}
		for _, node := range c.Info().Role(up.Catalog) {
			if node.Name == leader {
				c.SlowDisk(node.Name, slowSync)
			} else {
				c.SlowDisk(node.Name, 0)
			}
		}
		return fmt.Errorf("%s still leads", leader)
	})
	harness.Eventually(t, func() error {
		if n := c.Sum(up.Catalog, "tarn_catalog_member_slow"); n != 1 {
			return fmt.Errorf("%v members say that they are slow", n)
		}
		return nil
	})

	stop()
	var read harness.Digest
	c.Stream("orders", func(r *kgo.Record) { read.Add(r) })
	if _, acked := feed.Acked(); read != acked {
		t.Errorf("read %+v of %+v", read, acked)
	}
}

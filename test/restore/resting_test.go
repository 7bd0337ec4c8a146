package restore

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// The files of resting tables wait as proposals, which no backup has. So the sweep must leave their segments.
func TestRestingTablesLoseNothingToTheSweepOrWithTheCatalog(t *testing.T) {
	tier.Long(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 2, Grace: 2 * time.Second})
	var idle []string
	for i := range index.ManyTables {
		idle = append(idle, fmt.Sprint("idle", i))
	}
	harness.Must(t, must(kadm.NewClient(c.Client()).CreateTopics(t.Context(), 1, -1, nil, idle...)).Error())
	feeds := map[string]*harness.Feed{}
	var stops []func()
	for i, partitions := range []int32{1, 3, 30, 340, 2, 5} {
		name := fmt.Sprint("busy", i)
		feeds[name] = c.Feed(name, partitions)
		stops = append(stops, feeds[name].Flow(3))
	}
	cat := must(catalog.Dial(catalog.EtcdConfig{Endpoints: c.Info().Catalog, Prefix: "/tarn/"}))
	defer cat.Close()
	await := func(what string, holds func() bool) {
		t.Helper()
		harness.Eventually(t, func() error {
			if !holds() {
				return errors.New(what)
			}
			return nil
		})
	}
	await("not all tables rest", func() bool { return len(must(index.ReadResting(t.Context(), cat))) == len(feeds) })

	// A first load has all that is as old as the lag of promise 35, also from compactors that have only just started.
	const lag = 15 * time.Second
	for name, restarted := range map[string][]string{"busy0": nil, "busy3": {"compactor-0"}, "busy2": {"compactor-0", "compactor-1"}} {
		ends, _ := feeds[name].Acked()
		time.Sleep(lag)
		if restarted != nil {
			c.Restart(restarted...)
		}
		loaded := must(c.Tables().Read(t.Context(), "tables."+name))
		harness.Must(t, loaded.Covers(ends))
	}

	await("no segment is swept", func() bool { return c.Sum(up.Compactor, "tarn_sweep_deleted_total", "kind", "segments") > 0 })
	awaitSweep(t, c)
	for _, stop := range stops {
		stop()
	}
	wipeCatalog(t, c)
	_, accept := restore(t, c)
	accept()
	c.Restart("broker-0", "broker-1")
	for name, feed := range feeds {
		if awaitTable(t, c, "tables."+name, acked(feed)); stream(c, name) != acked(feed) {
			t.Errorf("%s is not what was acknowledged", name)
		}
	}
	c.Run("check")
}

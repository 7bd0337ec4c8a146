package console

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A frame is the part of the cluster's stream that the plots are drawn from.
type frame struct {
	Series map[string][]*float64
	StepMs float64 `json:"step_ms"`
}

// awaitFrame reads a broker's stream until a frame passes check.
func awaitFrame(t *testing.T, c *harness.Cluster, broker string, check func(frame) error) {
	t.Helper()
	response, err := c.HTTP().Get(c.Node(broker).HTTP + "/console/api/cluster")
	harness.Must(t, err)
	defer response.Body.Close()
	frames := json.NewDecoder(response.Body)
	harness.Eventually(t, func() error {
		var f frame
		harness.Must(t, frames.Decode(&f))
		return check(f)
	})
}

func (f frame) total(series string) (sum float64) {
	for _, v := range f.Series[series] {
		if v != nil {
			sum += *v * f.StepMs / 1000
		}
	}
	return sum
}

// This also fails when a metric that a plot is drawn from is renamed.
func TestEveryBrokerPlotsTheWholeCluster(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 3, Compactors: 1})
	const events = 6000
	harness.Must(t, c.Feed("orders", 120).Send(events))
	for _, broker := range c.Info().Role(up.Broker) {
		if c.Metrics(broker.Name).Sum("tarn_ingest_records_total") >= events {
			t.Fatalf("%s took every event, so its own figures would do", broker.Name)
		}
		awaitFrame(t, c, broker.Name, func(f frame) error {
			if got, want := f.total("events"), c.Sum(up.Broker, "tarn_ingest_records_total"); got < want-1 || got > want+1 {
				return fmt.Errorf("%s plots %v events, and the brokers counted %v", broker.Name, got, want)
			}
			for _, series := range []string{"produce_p50_s", "produce_p99_s", "bytes_in", "bytes_out", "store_puts", "store_gets", "catalog_txns"} {
				if f.total(series) == 0 {
					return fmt.Errorf("%s is all zero", series)
				}
			}
			return nil
		})
	}
}

func TestTheClusterPageOutlivesItsNodes(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 2, Compactors: 1, Catalogs: 3})
	feed := c.Feed("orders", 40)
	stop := feed.Flow(50)
	p := browse(t, c.Info().Console)
	const flowing = `^[1-9]`
	p.await("#verdict", "All nodes are up")
	p.await("[data-role=broker]", `2 of 2 up .*broker-0 .* MB .*broker-1 `)
	p.await("[data-role=catalog]", `3 of 3 up .*leader`)
	for _, series := range []string{"events", "produce_p99_s", "table_lag_s", "store_puts"} {
		p.await("[data-series="+series+"] .big", flowing)
	}
	p.await("[data-role=compactor] td:nth-child(2)", flowing)
	p.picture("cluster")

	// The page's own broker hangs, so it must find the other.
	own, other := "broker-0", "broker-1"
	if strings.HasSuffix(p.text("h1 ~ .end"), other) {
		own, other = other, own
	}
	c.Pause(own)
	c.Kill("compactor-0")
	p.await("[data-role=broker]", `1 of 2 up .*`+own+`: not answering`)
	p.await("[data-role=compactor]", `0 of 1 up .*compactor-0: not answering`)
	p.await("h1 ~ .end", "Served by "+other)
	p.await("[data-series=table_lag_s] .big", `^[2-9]\d(\.\d)? s|^1\d\d s| min`)
	p.click("#theme", "")
	p.picture("cluster-in-trouble")
	c.Resume(own)
	stop()

	c.Kill("catalog-0")
	p.await("[data-role=catalog]", `2 of 3 up`)
	c.Pause("catalog-1")
	p.await("#verdict", "The catalog is not answering")
	p.await("[data-role=catalog]", `0 of 3 up .*no leader`)
	p.picture("cluster-without-catalog")

	c.Resume("catalog-1")
	c.Restart("catalog-0", "compactor-0")
	p.await("#verdict", "All nodes are up")
}

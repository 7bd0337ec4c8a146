package promises

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func requireKept(t *testing.T, r *load.Report) {
	t.Helper()
	requireKeptBut(t, r, 0)
}

// requireKeptBut does not expect to read again the events that the test destroyed and a repair gave up.
// That no others were given up is one of the promises that r has checked.
func requireKeptBut(t *testing.T, r *load.Report, givenUp int64) {
	t.Helper()
	if r.Violations > 0 || r.Refused > 0 {
		t.Errorf("%d violations, and %d events refused", r.Violations, r.Refused)
	}
	if c := r.Checked; r.Acked == 0 || c.Reads < 2*r.Acked || c.Tables.ComparedRows < r.Acked || c.ReadBack < r.Acked-givenUp {
		t.Errorf("of %d events, checked only %+v and %+v", r.Acked, c, *c.Tables)
	}
}

func TestLoadEndsWithTheFiguresThatScriptsRelyOn(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1})
	output := strings.TrimSpace(c.Run("load", "--scale", "0.001", "--duration", "5s", "--seed", "1", "--untimed"))
	t.Log(output)
	lastLine := []byte(output[strings.LastIndexByte(output, '\n')+1:])

	var report load.Report
	var figures map[string]any
	for _, into := range []any{&report, &figures} {
		if err := json.Unmarshal(lastLine, into); err != nil {
			t.Fatal(err)
		}
	}
	requireKept(t, &report)
	if tables := report.Checked.Tables; tables.RawRows > tables.ComparedRows/100 {
		t.Errorf("%d of %d rows keep their raw value", tables.RawRows, tables.ComparedRows)
	}
	if figures["violations"] != 0.0 || figures["refused"] != 0.0 || figures["store_gets_per_s"] == nil {
		t.Error("violations, refused or store_gets_per_s is missing")
	}
	for _, name := range strings.Fields(`acked_per_s records_per_batch send_to_consume_p50_ms send_to_consume_p99_ms
		table_lag_max_s events_per_core_s store_puts_per_s catalog_txns_per_s stored_bytes_per_event`) {
		if value, _ := figures[name].(float64); value <= 0 {
			t.Errorf("%s is %v", name, figures[name])
		}
	}
	for _, role := range []string{"broker", "compactor", "catalog", "store", "generator"} {
		if report.Cores[role] <= 0 || report.PeakMemory[role] <= 0 {
			t.Errorf("%s used %v cores and %d bytes", role, report.Cores[role], report.PeakMemory[role])
		}
	}
}

func TestProducersThatIgnoreMetadataGetEveryPromise(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 8, Compactors: 1})
	config := load.For(c.Info())
	config.Workload, config.Seed, config.Untimed = load.Spray, 1, true
	config.Rate, config.Producers, config.Partitions, config.Duration = 1000, 10, 100, 12*time.Second
	report, err := load.Run(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	t.Log("\n" + report.Summary())
	requireKept(t, report)
}

package sql

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/table/query"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// warnings returns what a statement is warned of.
func (s session) warnings(statement string) (warnings []string) {
	s.t.Helper()
	warn := func(warning string) { warnings = append(warnings, warning) }
	_, err := s.Run(s.t.Context(), query.Request{SQL: statement, Warn: warn}, new(lines))
	harness.Must(s.t, err)
	return warnings
}

// backfillWarnings leaves out those of rows with errors.
func (s session) backfillWarnings(statement string) []string {
	s.t.Helper()
	warnings := slices.DeleteFunc(s.warnings(statement), func(w string) bool { return strings.Contains(w, "_kafka_error") })
	return append([]string(nil), warnings...)
}

// An app ships each field before its schema.
func TestOldRowsCatchUpAndSQLSaysSoUntilThen(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Compactors: 1, StoreProfile: "none", Grace: 5 * time.Second})
	c.CreateTopic("drift", 1, "table.columns=schema")
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	harness.Must(t, registry.SetCompatibility(t.Context(), sr.SetCompatibility{Level: sr.CompatNone})[0].Err)
	register := func(properties string) {
		schema := sr.Schema{Type: sr.TypeJSON, Schema: `{"type":"object","properties":{"city":{"type":"string"},` + properties + `}}`}
		_, err := registry.RegisterSchema(t.Context(), "drift-value", schema, -1, -1)
		harness.Must(t, err)
	}
	s, client := open(t, c, query.Config{}), c.Client()
	var sent []string
	send := func(values ...string) {
		for _, value := range values {
			harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "drift", Value: []byte(value)}).FirstErr())
		}
		sent = append(sent, values...)
		s.await("drift", len(sent))
	}
	send(`{"city":"oslo","total":10}`)
	register(`"total":{"type":"integer"}`)
	send(`{"city":"oslo","total":20,"tip":5,"note":"late"}`)
	register(`"total":{"type":"integer"},"tip":{"type":"integer"}`)
	send(`{"city":"oslo","total":30,"tip":7}`, `{"city":"oslo","total":12.5,"tip":1}`)
	const places = "SELECT _kafka_offset, _kafka_timestamp, _kafka_commit_time FROM tables.drift ORDER BY 1"
	before, _ := s.ask(places)

	caughtUp := func(statement, want string) {
		t.Helper()
		harness.Eventually(t, func() error {
			if got, _, err := s.try(statement); err != nil || got != want {
				return fmt.Errorf("%s gives %s, not %s (%v)", statement, got, want, err)
			}
			return nil
		})
		if warnings := s.backfillWarnings(statement); warnings != nil {
			t.Errorf("%s is right, but is warned: %q", statement, warnings)
		}
	}
	caughtUp("SELECT count(*), sum(tip), sum(total), list(_kafka_extra ORDER BY _kafka_offset) FROM tables.drift WHERE city = 'oslo'",
		`4|13|60|[NULL, '{"note":"late"}', NULL, '{"total":12.5}']`)

	c.Kill("compactor-0")
	register(`"total":{"type":"integer"},"tip":{"type":"integer"},"note":{"type":"string"}`)
	wantUnavailable := func(name string) {
		t.Helper()
		_, _, err := s.try("SELECT count(" + name + ") FROM drift")
		if want := "in drift, no column has all values of " + name + ": older rows are being backfilled"; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("a query of %s gives %v", name, err)
		}
	}
	wantUnavailable("note")
	// The count errs upwards: the row with an error has both a value and an extra.
	want := "in drift, column note_incomplete is incomplete until the backfill of 3 older rows is done"
	if got := s.backfillWarnings("SELECT count(note_incomplete), sum(tip) FROM drift"); !slices.Equal(got, []string{want}) {
		t.Errorf("got the warnings %q", got)
	}
	// Rows without leftovers gain from a change of type too. The integers keep their name, since the row that they lack has an error.
	register(`"total":{"type":"number"},"tip":{"type":"integer"},"note":{"type":"string"}`)
	s.want("SELECT sum(total), max(_kafka_error) FROM drift", "60|total: not a 64-bit integer")
	want = "in drift, column total_incomplete is incomplete until the backfill of 4 older rows is done"
	if got := s.backfillWarnings("SELECT sum(total_incomplete), sum(tip) FROM drift"); !slices.Equal(got, []string{want}) {
		t.Errorf("got the warnings %q", got)
	}
	if got := s.backfillWarnings("SELECT sum(tip) FROM drift"); got != nil {
		t.Errorf("a column that is complete got the warnings %q", got)
	}
	c.Restart("compactor-0")
	for _, table := range []string{"tables.drift", "live.drift"} {
		caughtUp("SELECT count(*), sum(tip), sum(total), sum(total_long), max(note), count(_kafka_extra), count(_kafka_error) FROM "+table, "4|13|72.5|60|late|0|0")
	}

	s.want(places, before)
	var consumed []string
	c.Stream("drift", func(r *kgo.Record) { consumed = append(consumed, string(r.Value)) })
	if !slices.Equal(consumed, sent) {
		t.Errorf("a consumer got\n%s", strings.Join(consumed, "\n"))
	}
	if files := c.Sum(up.Compactor, "tarn_rewrite_files_total", "outcome", "refilled"); files == 0 {
		t.Error("no metric counts the backfill")
	}
	_, err = c.Check()
	harness.Must(t, err)
}

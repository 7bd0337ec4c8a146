package sql

import (
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/table/query"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestSQLSaysHowManyRowsHaveAStrayValue(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("fares", 1)
	s, client := open(t, c, query.Config{}), c.Client()
	send := func(values ...[]byte) {
		for _, value := range values {
			harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "fares", Key: []byte("k"), Value: value}).FirstErr())
		}
	}
	expect := func(statement string, want ...string) {
		t.Helper()
		if got := s.warnings(statement); !slices.Equal(got, want) {
			t.Errorf("%s is warned of %q, want %q", statement, got, want)
		}
	}
	const cause = " a value that does not fit its column, and is null there; _kafka_error says which"

	send([]byte(`{"total":1.5}`), []byte(`{"total":2.5}`), nil)
	s.await("fares", 3)
	expect("SELECT sum(total) FROM tables.fares")
	send([]byte(`{"total":"n/a"}`))
	s.await("fares", 4)
	c.Kill("compactor-0")
	send([]byte(`{"total":true}`))

	expect("SELECT sum(total) FROM tables.fares", "in fares, 1 row has"+cause)
	expect("SELECT sum(total) FROM live.fares", "in fares, 2 rows have"+cause)
	expect("PIVOT tables.fares ON _kafka_partition IN (0) USING sum(total) GROUP BY _kafka_key", "in fares, 1 row has"+cause)
	expect("SELECT count(*), max(_kafka_offset) FROM fares")
	expect("SELECT sum(total) FROM fares WHERE _kafka_error IS NULL")
	for name, want := range map[string]int64{"tables.fares": 1, "live.fares": 2} {
		table, err := c.Tables().Load(t.Context(), name)
		if got := table.Metadata.Properties.ErrorRows; err != nil || got != want {
			t.Errorf("%s says that %d rows have errors, want %d (%v)", name, got, want, err)
		}
	}
}

package schemas

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// An app that ships a field early, and whose totals turn out not to be whole.
var drift = []string{
	`{"city":"oslo","total":10}`,
	`{"city":"oslo","total":20,"tip":5}`,
	`{"city":"oslo","total":30,"tip":7}`,
	`{"city":"oslo","total":12.5,"tip":1}`,
}

func TestANewFieldIsAColumnOfLiveAtOnceWithoutCompactors(t *testing.T) {
	t.Parallel()
	s := start(t, harness.Options{StoreProfile: "none"})
	s.CreateTopic("drift", 1)
	for i, value := range drift {
		harness.Must(t, s.produce(&kgo.Record{Topic: "drift", Value: []byte(value)}))
		s.expect("SELECT count(total), count(_kafka_extra), count(_kafka_value) FROM drift", fmt.Sprint(i+1, ",0,0"))
	}
	s.expect("SELECT count(*), sum(tip), sum(total) FROM drift WHERE city = 'oslo'", "4,13.0,72.5")
}

func TestSQLSeesEveryValueWithOrWithoutASchema(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, Grace: 5 * time.Second})
	const schema = `{"type":"object","properties":{"city":{"type":"string"},"total":{"type":"integer"}}}`
	topics := []string{"inferred", "described", "described_late", "unwanted", "whole"}
	s.CreateTopic("inferred", 1)
	s.CreateTopic("described", 1)
	s.CreateTopic("described_late", 1)
	s.CreateTopic("unwanted", 1, "table.columns=schema")
	s.CreateTopic("whole", 1, "table.columns=none")
	s.register("described-value", sr.TypeJSON, schema)
	s.register("whole-value", sr.TypeJSON, schema)
	for i, value := range drift {
		for _, topic := range topics {
			harness.Must(t, s.produce(&kgo.Record{Topic: topic, Value: []byte(value)}))
		}
		for _, topic := range topics {
			s.awaitFolded(topic)
		}
		if i == 1 {
			s.register("described_late-value", sr.TypeJSON, schema)
		}
	}

	for _, topic := range []string{"inferred", "described_late"} {
		s.expect("SELECT count(*), sum(tip), sum(total), count(_kafka_extra), count(_kafka_value) FROM tables."+topic+" WHERE city = 'oslo'", "4,13.0,72.5,0,0")
	}
	s.expect(`SELECT count(*), sum((_kafka_extra->>'tip')::int), sum(coalesce(total, (_kafka_extra->>'total')::double)),
		count(_kafka_extra), max(_kafka_error) FROM tables.described WHERE city = 'oslo'`, "4,13,72.5,3,total: not a 64-bit integer")
	for _, topic := range []string{"unwanted", "whole"} {
		s.expect("SELECT sum((decode(_kafka_value)->>'total')::double) FROM tables."+topic, "72.5")
		s.expect("SELECT count(*) FROM (DESCRIBE tables."+topic+") WHERE NOT starts_with(column_name, '_kafka_')", "0")
	}
	// A fold that is done again counts its rows again.
	if got := s.Sum(up.Compactor, "tarn_fold_extra_rows_total"); got < 3 {
		t.Errorf("the metric counts %v rows with an extra, want 3", got)
	}

	s.Kill("compactor-0")
	harness.Must(t, s.produce(&kgo.Record{Topic: "inferred", Value: []byte(`{"city":"oslo","courier":{"stops":[{"lat":59.9}]}}`)}))
	const nested = "SELECT count(*), sum(courier.stops[1].lat), sum(total) FROM "
	s.expect(nested+"live.inferred", "5,59.9,72.5")
	s.Restart("compactor-0")
	s.awaitFolded("inferred")
	s.expect(nested+"tables.inferred", "5,59.9,72.5")
}

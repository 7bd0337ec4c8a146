package topic

import (
	"math"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
)

func TestAChangeAtLevel5StillCountsAfterLaterChanges(t *testing.T) {
	_, nodes := twoRegistries()
	r := nodes[0]
	id := must(r.Create(t.Context(), Spec{"a", 1, Config{TimestampType: LogAppendTime}})).ID
	err := r.update(t.Context(), id, func(_ *Set, old *Topic, _ *Cell) error {
		old.Level5AppendTimeMs = 1000
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, next := range []string{LogAppendTime, CreateTime, LogAppendTime} {
		err := r.Configure(t.Context(), id, func(config Config) error {
			config.Set(TimestampType, next)
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		now := r.Current().ByID(id)
		if now.IsAppendTime(&record.Record{Timestamp: 999}) || !now.IsAppendTime(&record.Record{Timestamp: 1000}) {
			t.Errorf("with %s the events of level 5 have changed their type", next)
		}
		if now.IsAppendTime(&record.Record{Timestamp: 2000, OtherTimestampType: true}) {
			t.Errorf("with %s a producer's time is called LogAppendTime", next)
		}
	}
}

// A table file keeps no mark for these.
func TestATimestampThatNoClockGivesIsItsProducers(t *testing.T) {
	stamping := &Topic{Config: Config{TimestampType: LogAppendTime}}
	for _, ms := range []int64{record.NoTimestamp, math.MinInt64, lastClockMs + 1} {
		if stamping.IsAppendTime(&record.Record{Timestamp: ms}) {
			t.Errorf("%d is called LogAppendTime", ms)
		}
	}
}

package compactor

import (
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/tier"
)

// history returns a table's snapshots, oldest first.
func (s *scene) history(t *topic.Topic) []iceberg.Snapshot {
	metadata, err := snapshot.NewReader(s.store, "tarn").Metadata(s.t.Context(), s.table(t).Root.Iceberg)
	s.must(err)
	return metadata.Snapshots
}

func TestTimeTravelGivesRowsThatHaveExpiredSince(t *testing.T) {
	play(t, 1, func(s *scene) {
		s.grace = time.Hour
		orders := s.create("orders", 1, topic.Config{topic.RetentionMs: "300000"})
		s.start("x")
		s.send(orders)
		time.Sleep(2 * time.Minute)
		then, rowsThen := time.Now(), s.table(orders).Root.Iceberg.Rows
		time.Sleep(10 * time.Minute)
		if rowsNow := s.table(orders).Root.Iceberg.Rows; rowsThen == 0 || rowsNow != 0 {
			s.t.Fatalf("the table had %d rows and has %d", rowsThen, rowsNow)
		}

		var chosen iceberg.Snapshot
		for _, candidate := range s.history(orders) {
			if candidate.TimeMs <= then.UnixMilli() {
				chosen = candidate
			}
		}
		if chosen.Summary.Rows != rowsThen {
			s.t.Errorf("as of then the table has %d rows, and it had %d", chosen.Summary.Rows, rowsThen)
		}
	})
}

// Spark's place in a table is the last append that it has seen, and must not expire.
func TestAStreamThatHasReadEverythingKeepsItsPlaceInAQuietTable(t *testing.T) {
	tier.Slow(t)
	for name, config := range map[string]topic.Config{"merged": nil, "expired": {topic.RetentionMs: "600000"}} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, func(s *scene) {
				s.grace = time.Minute
				orders := s.create("orders", 1, config)
				s.start("x")
				s.flow(20*time.Second, orders)
				s.caughtUp(time.Minute, orders)

				var place iceberg.Snapshot
				removals := false
				for range 240 {
					history := s.history(orders)
					if place.Sequence != 0 && place.Sequence < history[0].Sequence {
						s.t.Fatalf("snapshot %d, the last append, has expired", place.Sequence)
					}
					for _, next := range history {
						if next.Summary.Operation == iceberg.Append {
							place = next
						} else {
							removals = true
						}
					}
					time.Sleep(30 * time.Second)
				}
				if !removals {
					s.t.Error("nothing was merged, and nothing expired")
				}
			})
		})
	}
}

package lag

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// Two topics share a lane, and a third has the rest of it and part of the next.
func TestOldestIsTheFirstEventThatEachTableLacks(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		steps := rapid.SliceOfN(rapid.IntRange(0, 23), 20, 60).Draw(r, "steps")
		var wrong string
		synctest.Test(t, func(t *testing.T) {
			w := tabletest.New(t, time.Hour)
			topics := []*topic.Topic{w.Create("a", 1), w.Create("b", 2), w.Create("c", 25)}
			log := lane.Log{Catalog: w.Catalog, Store: w.Store}
			meter, want, written := &Meter{Log: log}, map[topic.ID]time.Time{}, false
			for i, step := range steps {
				time.Sleep(time.Second)
				switch tp := topics[step%3]; step / 3 {
				case 0, 1, 2:
					if w.Produce(tp); want[tp.ID].IsZero() {
						want[tp.ID] = time.Now()
					}
					written = written || tp == topics[0]
				case 3:
					if w.Propose(tp) != nil {
						w.Commit(tp)
					}
					delete(want, tp.ID)
				case 4:
					if written {
						w.Checkpoint(0)
					}
					written = false
				case 5:
					meter = &Meter{Log: log}
				default:
					got, err := meter.Oldest(t.Context(), topics)
					w.Must(err)
					for _, tp := range topics {
						if !got[tp.ID].Equal(want[tp.ID]) {
							wrong = fmt.Sprintf("at step %d, %s lacks events since %v, not %v", i, tp.Name, want[tp.ID], got[tp.ID])
						}
					}
				}
			}
		})
		if wrong != "" {
			r.Fatal(wrong)
		}
	})
}

func TestMonitorNamesLateTablesOnlyWhileItIsItsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		relaxed, err := w.Topics.Create(t.Context(), topic.Spec{Name: "relaxed", Partitions: 1, Config: topic.Config{topic.TableLagMs: "900000"}})
		w.Must(err)
		w.Produce(relaxed, w.Create("stuck", 1))
		w.Create("empty", 1)
		start := time.Now()
		m := NewMonitor(Config{
			Log: lane.Log{Catalog: w.Catalog, Store: w.Store}, Topics: w.Topics, Now: time.Now, Logger: w.Logger,
			Mine: func() bool { return time.Since(start) <= time.Minute },
		})
		registry := prometheus.NewPedanticRegistry()
		registry.MustRegister(m)
		go m.Run(t.Context())
		after := func(d time.Duration) string {
			time.Sleep(d)
			synctest.Wait()
			families, err := registry.Gather()
			w.Must(err)
			var series []string
			for _, f := range families {
				for _, s := range f.Metric {
					for _, label := range s.Label {
						series = append(series, label.GetValue())
					}
					series = append(series, fmt.Sprint(f.GetName(), "=", s.Gauge.GetValue()))
				}
			}
			return strings.Join(series, " ")
		}
		if got, want := after(time.Minute), "tarn_table_lag_seconds=60 tarn_table_late_tables=1 stuck tarn_table_overdue_seconds=45"; got != want {
			t.Errorf("got %s", got)
		}
		if got := after(measureEvery); got != "" {
			t.Errorf("after its turn: %s", got)
		}
	})
}

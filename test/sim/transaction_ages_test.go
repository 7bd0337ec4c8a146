package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/node/usage"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
)

func TestAnEventsAgeCountsFromItsTransactionsCommit(t *testing.T) {
	const fiveMinutes = "300000"
	for name, c := range map[string]struct {
		settings   topic.Config
		last, left string
	}{
		"retention":         {topic.Config{topic.RetentionMs: fiveMinutes}, "a3", ""},
		"a whole file":      {topic.Config{topic.RetentionMs: fiveMinutes}, "", ""},
		"table's retention": {topic.Config{topic.RetentionMs: fiveMinutes, topic.TableRetentionMs: fiveMinutes}, "a3", ""},
		"compaction":        {topic.Config{topic.CleanupPolicy: topic.PolicyCompact, topic.MinCompactionLagMs: fiveMinutes, topic.MaxCompactionLagMs: fiveMinutes}, "", "a2"},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, calm, func(t *testing.T, w *world) {
				w.create(topic.Spec{Name: "t", Partitions: 1, Config: c.settings})
				x := w.newTransactor(t, "x", 15*time.Minute).write("t", "a1", "a2")
				time.Sleep(6 * time.Minute)
				x.write("t", strings.Fields(c.last)...).commit() // a late event makes the file one to be cut

				time.Sleep(4 * time.Minute)
				w.wantEverywhere(t, strings.TrimSpace("a1 a2 "+c.last))
				time.Sleep(3 * time.Minute)
				w.wantRead(t, kgo.ReadCommitted(), "t", c.left)
			})
		})
	}
}

func TestNoGroupIsFreedWhileATransactionHasItsOffsets(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		x.write("t", "a").stage(1)
		member := must(cluster.VisitAnyLevel(t.Context(), w.catalog, w.store))
		if names := must(usage.PlanGroups(t.Context(), member, "", "g")); len(names) > 0 {
			t.Errorf("it would free %v", names)
		}
		must(0, usage.DeleteGroups(t.Context(), member, []string{"g"}))
		x.commit()
		w.wantGroupOffset(t, 1, nil)
		if names := must(usage.PlanGroups(t.Context(), member, "", "g")); !slices.Equal(names, []string{"g"}) {
			t.Errorf("afterwards it would free %v", names)
		}
	})
}

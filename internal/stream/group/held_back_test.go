package group

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
)

// namedAsHeldBack returns the labels of each group that the metric names.
func (b *broker) namedAsHeldBack() (labels []string) {
	series := make(chan prometheus.Metric, maxHeldBack)
	b.metrics.heldBack.Collect(series)
	close(series)
	for s := range series {
		var m dto.Metric
		must(0, s.Write(&m))
		for _, l := range m.GetLabel() {
			labels = append(labels, l.GetName()+"="+l.GetValue())
		}
	}
	return labels
}

func TestAGroupIsNamedOnlyWhileItWaitsForItsCommitsAndIsBehind(t *testing.T) {
	for name, c := range map[string]struct {
		events int64
		work   time.Duration // between two commits
		named  bool
	}{
		"it waits, and is behind":    {1_000_000, 0, true},
		"it waits, and keeps up":     {100, 0, false},
		"its own work makes it slow": {1_000_000, 2 * putTime, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				stall, _ := w.record()
				w.countRecords()
				w.events = c.events
				b := w.start(sighted)
				member, conn := w.readTo100(b)
				stall()

				var pace Pace
				for at, end := int64(101), time.Now().Add(3*paceWindow); time.Now().Before(end); at++ {
					commit := Commit{Context: w.Context(), Group: "g", Caller: member, Offsets: offsetIn(0, at), Connection: conn, Arrived: time.Now()}
					receipt := b.BeginCommits(commit)[0].Receipt
					w.expectOutcome(b.Confirm(w.Context(), receipt), nil)
					b.NotePace(&pace, receipt, time.Since(commit.Arrived))
					time.Sleep(c.work)
				}
				labels := b.namedAsHeldBack()
				if named := len(labels) == 2 && labels[0] == "commit_durability=bucket" && labels[1] == "group=g"; named != c.named || !named && len(labels) > 0 {
					w.Errorf("the metric has %v", labels)
				}

				time.Sleep(heldBackFor + 2*paceWindow)
				if labels := b.namedAsHeldBack(); len(labels) > 0 {
					w.Errorf("long after its last commit, the metric has %v", labels)
				}
			})
		})
	}
}

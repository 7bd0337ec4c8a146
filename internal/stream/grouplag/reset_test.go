package grouplag

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

func TestAResetToATimeSearchesManyTopicsAtOnceAndNoMorePartitionsThanOneCallCan(t *testing.T) {
	simulate(t, 1, func(w *world) {
		reset := Reset{Group: "g", To: "1m"}
		topics := []*topic.Topic{w.Create("wide", seeksAtOnce+1)}
		for i := range 50 {
			topics = append(topics, w.Create(fmt.Sprint("t", i), 2))
		}
		for _, t := range topics {
			reset.Topics = append(reset.Topics, t.Name)
		}
		w.Produce(topics...)
		time.Sleep(time.Second)

		// Each partition's answer tells which it is of.
		wanted := func(name string, partition int32) int64 { return (int64(name[len(name)-1]) + int64(partition)) % 2 }
		var calls []int
		front := w.brokers[0]
		front.cfg.ListOffsets = func(_ context.Context, seeks []read.Seek) {
			calls = append(calls, len(seeks))
			for i, seek := range seeks {
				seeks[i].Offset = -record.Offset(wanted(seek.Topic.Name, seek.Partition))
			}
		}
		plan := must(front.Plan(w.Context(), everything, reset))
		for _, move := range plan.Moves {
			if move.To != wanted(move.Topic, move.Partition) {
				w.Fatalf("%+v", move)
			}
		}
		if fmt.Sprint(calls) != fmt.Sprint([]int{seeksAtOnce, 101}) || len(plan.Moves) != seeksAtOnce+101 {
			w.Errorf("%d moves took calls of %v", len(plan.Moves), calls)
		}
	})
}

package sim

import (
	"context"
	"log/slog"
	"time"

	"github.com/tarnhq/tarn/internal/lab/check"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/lab/wire"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// rejoinTime is long enough for a healed broker to be listed by all, and for a
// grace period and a sweep after it.
const rejoinTime = 8 * time.Second

// settle lets the sweep do its worst before the last read, and audits what it leaves.
func (w *world) settle() {
	w.note("caught up")
	time.Sleep(rejoinTime)
	w.requireAllListed()
	w.restartAll(w.brokers())
	report, err := check.Run(context.Background(), check.Config{Catalog: w.catalog, Store: w.store, Bucket: bucket, Depth: check.Files})
	if err != nil || report.Violations > 0 {
		w.violate(sound, "%v %v", report.Found, err)
	}
}

func (w *world) requireAllListed() {
	for _, n := range w.brokers() {
		if listed := w.listedBy(n); len(listed) != w.Brokers {
			w.violate(verify.Recovers, "%s sends clients only to %v", n.name, listed)
		}
	}
}

func (w *world) listedBy(n *node) []string {
	client := wire.Config{
		Seeds: []string{n.name + ":" + kafkaPort}, Dial: w.dial, Timeout: time.Minute,
		OnMalformed: func(err error) { w.violate(verify.WellFormed, "%v", err) },
	}.Client()
	defer client.Close()
	routes, err := client.Routes(context.Background(), nil)
	if err != nil {
		w.note("%s: %v", n.name, err)
		return nil
	}
	return routes.Brokers
}

// create makes a topic behind the brokers' backs.
func (w *world) create(spec topic.Spec) (remove func()) {
	ctx := context.Background()
	topics := must(topic.Open(ctx, w.catalog, must(cluster.Join(ctx, w.catalog, w.store)), slog.New(slog.DiscardHandler)))
	created := must(topics.Create(ctx, spec))
	return func() { must(0, topics.Delete(ctx, created.ID)) }
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

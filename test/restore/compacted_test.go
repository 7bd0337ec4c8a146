package restore

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/lab/keyed"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestCompactionGoesOnAfterARestore(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 2 * time.Second})
	run := must(keyed.Start(t.Context(), keyed.Config{
		Kafka: c.Info().Kafka, Iceberg: c.Info().Iceberg, Topic: "accounts", Partitions: 3, Keys: 300, Rate: 500,
		TombstoneShare: 0.2, TombstoneRetention: time.Hour, ReplayEvery: time.Second, StallTimeout: harness.Timeout,
		Violate: func(_ verify.Promise, format string, args ...any) { t.Errorf(format, args...) },
	}))
	defer run.Close()
	update := func() {
		harness.Must(t, run.Fill(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		run.Drive(ctx)
	}
	update()
	run.Conclude(t.Context())
	harness.Must(t, run.Fill(t.Context())) // these are still to be compacted

	for _, name := range []string{"broker-0", "compactor-0", "catalog-0"} {
		c.Kill(name)
	}
	harness.Must(t, os.RemoveAll(c.Node("catalog-0").Dir))
	c.Restart("catalog-0")
	harness.Must(t, c.Up.Release("broker-0"), c.Up.Release("compactor-0"))
	_, accept := restore(t, c)
	accept()

	update()
	run.Conclude(t.Context())
	c.Run("check")
}

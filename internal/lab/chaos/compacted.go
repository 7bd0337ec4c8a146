package chaos

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/lab/keyed"
)

// startCompacted makes a compacted topic to update during the faults. It returns nil for a run
// that begins on a release without such topics, or in which events may be given up.
func (s *stand) startCompacted(ctx context.Context, config Config, iceberg string) (*keyed.Run, error) {
	if !config.Witnesses || config.UpgradeFrom != "" || config.Damage != nil && config.Damage.AcceptLoss {
		return nil, nil
	}
	return keyed.Start(ctx, keyed.Config{
		Kafka: s.wire.Seeds, Dial: s.wire.Dial, Iceberg: iceberg, HTTP: s.http,
		Topic: "witness-compacted", Partitions: 3, Keys: 300, Rate: 30, Seed: config.Load.Seed,
		TombstoneShare: 0.2, TombstoneRetention: 2 * time.Second,
		ReplayEvery: time.Second, StallTimeout: 2 * healTimeout, Violate: s.checker.Violate,
	})
}

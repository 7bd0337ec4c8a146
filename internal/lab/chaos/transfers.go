package chaos

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/lab/transfers"
)

// startTransfers makes the topics for transactions during the faults. It returns nil for a run
// that begins on a release without transactions, or in which table files and producers' state are damaged.
func (s *stand) startTransfers(ctx context.Context, config Config, iceberg string) (*transfers.Run, error) {
	if !config.Witnesses || config.UpgradeFrom != "" || config.Damage != nil {
		return nil, nil
	}
	return transfers.Start(ctx, transfers.Config{
		Kafka: s.wire.Seeds, Dial: s.wire.Dial, Iceberg: iceberg, HTTP: s.http,
		Topic: "witness-transfers", Partitions: 3, Tellers: 4, Seed: config.Load.Seed, Unruly: true,
		Rest: 300 * time.Millisecond, Timeout: 5 * time.Second, LookEvery: time.Second, Patience: 2 * healTimeout, Violate: s.checker.Violate,
	})
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tarnhq/tarn/internal/cli/command"
	"github.com/tarnhq/tarn/internal/lab/keyed"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

// The compacted workload at scale 1.
const (
	compactedRate       = 50_000
	compactedKeys       = 10_000_000
	compactedPartitions = 32
)

// runCompacted updates the keys of one compacted topic.
func (c *loadCmd) runCompacted(ctx context.Context, target load.Config, log *slog.Logger) error {
	if len(c.Peers) > 1 {
		return errors.New("the compacted workload runs in one process; leave out --peers")
	}
	checker := verify.New(verify.Config{OnViolation: logViolation(log)})
	run, err := keyed.Start(ctx, keyed.Config{
		Kafka: target.Kafka, Dial: target.Dial, Iceberg: target.Iceberg, HTTP: target.HTTP,
		Topic: fmt.Sprint("accounts_", time.Now().UnixMilli()), Partitions: int32(cmp.Or(c.Partitions, compactedPartitions)),
		Keys: cmp.Or(c.Keys, int(c.Scale*compactedKeys)), Rate: cmp.Or(c.Rate, c.Scale*compactedRate), Seed: seedOr(c.Seed),
		HotKeys: c.KeyChoice == "hot", TombstoneShare: 0.01, TombstoneRetention: time.Minute,
		ReplayEvery: max(c.Duration/4, time.Second), StallTimeout: 10 * time.Minute, Violate: checker.Violate,
	})
	if err != nil {
		return err
	}
	defer run.Close()
	log.Info("writing every key once", "topic", run.Topic, "keys", run.Keys, "seed", run.Seed)
	if err := run.Fill(ctx); err != nil {
		return err
	}
	log.Info("updating them", "for", c.Duration)
	updating, cancel := context.WithTimeout(ctx, c.Duration)
	defer cancel()
	run.Drive(updating)
	log.Info("waiting until all is compacted")
	report := run.Conclude(ctx)
	if ctx.Err() != nil {
		return fmt.Errorf("stopped before the final checks: %w", ctx.Err())
	}
	verdict := checker.Verdict()
	return command.PrintVerdict(report.Summary(), struct {
		keyed.Report
		verify.Verdict
	}{report, verdict}, verdict.Violations)
}

package bystander

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/lab/attack"
)

// BenchmarkBystander runs every attack. It is for a quiet machine, with -benchtime 1x.
func BenchmarkBystander(b *testing.B) {
	all := map[string]attack.Attack{
		"none":               func(context.Context, attack.Target) error { return nil },
		"compressed-batches": attack.CompressedBatches,
		"dear-schemas":       attack.DearSchemas,
		"flipped-settings":   attack.FlippedSettings,
		"topic-churn":        attack.TopicChurn,
		"unknown-groups":     attack.UnknownGroups,
	}
	maps.Copy(all, onMemory)
	maps.Copy(all, onFolding)
	for name, hoarder := range hoarders {
		all[name] = hoarder.run
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		b.Run(name, func(b *testing.B) {
			s := newScene(b)
			s.Run("acl", "allow", "eve", "all", "--topic", "mine*")
			s.Run("acl", "allow", "eve", "read", "--group", "mine-*")
			seen := s.endure(all[name])
			b.ReportMetric(float64(seen.p99.Milliseconds()), "p99-ms")
			b.ReportMetric(seen.tableLag.Seconds(), "lag-s")
			b.ReportMetric(float64(seen.peakMiB), "peak-MiB")
		})
	}
}

package reference

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/harness"
)

func TestPageOfTopicSettingsIsCurrent(t *testing.T) {
	var page Page
	page.Paragraph("# Topic settings")
	page.Paragraph("Give them with `tarn topic create -c NAME=VALUE`, or change them later with any Kafka admin client, such as `kafka-configs.sh`.\nA setting that is not on this page is refused.")
	page.Table("Setting", "Default", "Meaning")
	var inert []string
	for _, setting := range topic.Settings() {
		if setting.HasNoEffect() {
			inert = append(inert, code(setting.Name))
			continue
		}
		page.Row(code(setting.Name), code(setting.Default), prose(setting.Doc))
	}
	page.Paragraph("These are accepted so that tools work, and have no effect on an object store: %s.", strings.Join(inert, ", "))
	Check(t, "reference/topic-settings.md", page.String())
}

func TestPageOfMetricsIsCurrent(t *testing.T) {
	metrics, err := FindMetrics(filepath.Join(harness.Root(t), "internal"))
	harness.Must(t, err)

	var page Page
	page.Paragraph("# Metrics")
	page.Paragraph("Every node serves Prometheus metrics at `/metrics` on its admin port, with those of Go and of the process.\n[Monitoring and alerts](../operate/alerts.md) says which to watch.")
	family := ""
	for _, metric := range metrics {
		if next := strings.Split(metric.Name, "_")[1]; next != family {
			family = next
			page.Paragraph("## %s", family)
			page.Table("Metric", "Type", "Labels", "Meaning")
		}
		page.Row(code(metric.Name), metric.Kind, strings.Join(metric.Labels, ", "), prose(metric.Help))
	}
	Check(t, "reference/metrics.md", page.String())
}

func TestAMetricThatCannotBeReadIsAnError(t *testing.T) {
	folder := t.TempDir()
	source := `package p; var _ = prometheus.NewCounter(prometheus.CounterOpts{Name: "tarn_" + name(), Help: "Things."})`
	harness.Must(t, os.WriteFile(filepath.Join(folder, "p.go"), []byte(source), 0o644))
	if metrics, err := FindMetrics(folder); err == nil {
		t.Errorf("found %v, and no error", metrics)
	}
}

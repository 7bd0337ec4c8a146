package reference

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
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
	Check(t, "topic-settings.md", page.String())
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
	Check(t, "metrics.md", page.String())
}

func TestAMetricThatCannotBeReadIsAnError(t *testing.T) {
	folder := t.TempDir()
	source := `package p; var _ = prometheus.NewCounter(prometheus.CounterOpts{Name: "tarn_" + name(), Help: "Things."})`
	harness.Must(t, os.WriteFile(filepath.Join(folder, "p.go"), []byte(source), 0o644))
	if metrics, err := FindMetrics(folder); err == nil {
		t.Errorf("found %v, and no error", metrics)
	}
}

// kinds are the beginnings of the names of known issues' files, worst first.
var kinds = []struct{ prefix, heading string }{
	{"lost-", "Can lose data"},
	{"wrong-", "Can give a wrong answer, or show too much"},
	{"stops-", "Can stop or slow the service"},
}

var (
	issueTitle    = regexp.MustCompile(`\A# (.+)`)
	issuePromises = regexp.MustCompile(`(?m)^Affects promises? ([0-9, ]+)\.`)
)

func TestPageOfKnownIssuesIsCurrent(t *testing.T) {
	folder := os.DirFS(filepath.Join(harness.Root(t), "docs", "reference"))
	files, err := fs.Glob(folder, "known-issues/*.md")
	harness.Must(t, err)

	var page Page
	page.Paragraph("# Known issues")
	page.Paragraph("Each open bug has a file, and a test that is expected to fail. A [promise](promises.md) that is named here does not hold in that case.\n" +
		"Faults that a client or a query engine has with any server are in [Kafka compatibility](../use/compatibility.md#faults-that-are-not-tarns-own).")
	listed := 0
	for _, kind := range kinds {
		page.Paragraph("## %s", kind.heading)
		page.Table("Issue", "Promises")
		for _, file := range files {
			if !strings.HasPrefix(path.Base(file), kind.prefix) {
				continue
			}
			listed++
			text, err := fs.ReadFile(folder, file)
			harness.Must(t, err)
			title := issueTitle.FindSubmatch(text)
			if title == nil {
				t.Fatalf("%s does not begin with a heading; CONTRIBUTING.md describes these files", file)
			}
			promises := ""
			if match := issuePromises.FindSubmatch(text); match != nil {
				promises = string(match[1])
			}
			page.Row("["+string(title[1])+"]("+file+")", promises)
		}
	}
	if listed != len(files) {
		t.Errorf("%d of the files in known-issues begin with none of %v", len(files)-listed, kinds)
	}
	Check(t, "known-issues.md", page.String())
}

// Package upkeep measures the jobs that concern a whole cluster: the sweep, the transcript, backups,
// scrubbing, `tarn check` and a restore. They run on a catalog and a bucket in memory, of the size
// that 15M events a second in 200,000 partitions give. That takes 20 GB of memory:
//
//	go test ./bench/upkeep -v -timeout 1h -scale 1
//
// Waits are simulated, and have no CPU time in them. See journal/upkeep-at-scale.md.
package upkeep

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"regexp"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/recovery/restore"
	"github.com/tarnhq/tarn/internal/recovery/scrub"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/test/tier"
)

var (
	scale = flag.Float64("scale", 0.002, "the cluster's size, of which 1 is 200,000 partitions")
	jobs  = flag.String("jobs", "", "measure only those that match this")
)

func TestUpkeep(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		w, m := newWorld(ctx), &meter{current: map[catalog.Revision]time.Time{}}
		cat, store := meteredCatalog{w.catalog, m}, meteredStore{w.store, m}
		recorder := must(backup.Open(ctx, backup.Config{Catalog: cat, Store: store, Cluster: w.member, Logger: quiet}))
		sweeper := gc.New(gc.Config{Catalog: cat, Store: store, Bucket: bucketName, Cluster: w.member, Grace: grace, Logger: quiet})
		go func() { _ = w.member.Run(ctx) }() // or it would doubt its catalog after each long wait
		for range 2 {
			w.step()
			must(0, errors.Join(recorder.Record(ctx), sweeper.SweepLog(ctx), sweeper.SweepTables(ctx)))
			time.Sleep(stepSeconds * time.Second)
		}
		w.step()

		fmt.Printf("%-28s %9s %7s %11s %11s %9s %9s %8s\n", "job", "waits, s", "CPU, s", "catalog, MB", "largest, MB", "requests", "store, MB", "heap, MB")
		m.measure(t, "transcript of 15 s", func() error { return recorder.Record(ctx) })
		w.commitOffsets(1)
		must(0, recorder.Record(ctx))
		w.commitOffsets(1)
		m.measure(t, "transcript of one change", func() error { return recorder.Record(ctx) })
		m.measure(t, "sweep of the log", func() error { return sweeper.SweepLog(ctx) })
		m.measure(t, "sweep of all tables", func() error { return sweeper.SweepTables(ctx) })
		m.measure(t, "scrub of one band", func() error { return w.scrubFirstBand(cat, store) })
		m.measure(t, "check", func() error {
			report, err := check.Run(ctx, check.Config{Catalog: cat, Store: store, Bucket: bucketName, Depth: check.Names})
			if err == nil && report.Violations > 0 {
				return fmt.Errorf("%v", report.Found[0])
			}
			return err
		})
		m.measure(t, "backup", func() error { return recorder.BackUp(ctx) })
		m.measure(t, "restore", func() error {
			account, err := restore.Run(ctx, restore.Config{Catalog: catalog.NewMemory(), Store: store, Bucket: bucketName, Logger: quiet})
			if err == nil && !strings.Contains(account, "NO ACKNOWLEDGED EVENT") {
				return fmt.Errorf("%.2000s", account)
			}
			return err
		})
	})
}

func (m *meter) measure(t *testing.T, name string, job func() error) {
	if !regexp.MustCompile(*jobs).MatchString(name) {
		return
	}
	// The meter collects instead, so that the world's own heap adds nothing to the job's CPU time.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	before := liveBytes()
	b := &bill{mostLive: before, stored: map[*byte]bool{}}
	m.bill = b
	m.nextLook = 0
	began, cpu := time.Now(), cpuTime()
	err := job()
	m.bill = nil
	const mb = 1e6
	fmt.Printf("%-28s %9.1f %7.2f %11.1f %11.1f %9d %9.1f %8.0f\n", name, time.Since(began).Seconds(), (cpuTime() - cpu - b.collecting).Seconds(),
		float64(b.catalogBytes)/mb, float64(b.largestRead)/mb, b.storeRequests, float64(b.storeBytes)/mb, float64(b.mostLive-before)/mb)
	if err != nil {
		t.Errorf("%s: %v", name, err)
	}
}

// scrubFirstBand runs one quick pass, at the default rate. The table files have nothing to scrub.
func (w *world) scrubFirstBand(cat meteredCatalog, store meteredStore) error {
	ctx, stop := context.WithCancel(w.ctx)
	defer synctest.Wait()
	defer stop()
	registry := prometheus.NewRegistry()
	go scrub.New(scrub.Config{
		Catalog: cat, Store: store, Cluster: w.member, Topics: w.topics, Index: index.NewReader(store, 1<<20), BytesPerSecond: 4 << 20,
		Owns: func(b index.Band) bool { return b == 0 }, Busy: func() bool { return false },
		Borrow: func(context.Context, int64) (func(), error) { return func() {}, nil }, Logger: quiet, Registerer: registry,
	}).Run(ctx)
	// A pass is due some generations after the band was first seen.
	time.Sleep(time.Second)
	for range stepSeconds {
		must(w.member.Advance(ctx, must(w.member.Fence(ctx)), 0))
	}
	must(0, w.member.Sync(ctx))
	for ; ; time.Sleep(time.Second) {
		metrics := admin.Metrics{}
		for _, family := range must(registry.Gather()) {
			metrics[family.GetName()] = family
		}
		if damaged := metrics.Sum("tarn_scrub_damaged", "kind", "lane"); damaged > 0 {
			return fmt.Errorf("%v lanes are damaged", damaged)
		}
		if metrics.Sum("tarn_scrub_passes_total", "kind", "quick") > 0 {
			return nil
		}
	}
}

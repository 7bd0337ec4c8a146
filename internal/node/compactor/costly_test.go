package compactor

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/tier"
)

// slowFiles makes each file of one table take long. It stands in for the
// computing, which takes no virtual time.
type slowFiles struct {
	objstore.Store
	of        *topic.Topic
	takes     time.Duration
	uploading *atomic.Int64
}

func (s slowFiles) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, snapshot.Folder(s.of.ID)+"data/") {
		s.uploading.Add(1)
		defer s.uploading.Add(-1)
		if err := backoff.Sleep(ctx, s.takes); err != nil {
			return err
		}
	}
	return s.Store.Put(ctx, name, data)
}

// A siege is a compactor, a topic whose files are slow, and bystanders in its lane and its band.
type siege struct {
	*scene
	culprit    *topic.Topic
	bystanders []*topic.Topic
	metrics    *prometheus.Registry
	uploading  atomic.Int64
}

func newSiege(s *scene, value func(frame []byte) []byte) *siege {
	g := &siege{scene: s, culprit: s.create("culprit", 1, nil), metrics: prometheus.NewRegistry()}
	for i := range 7 {
		g.bystanders = append(g.bystanders, s.create(fmt.Sprint("bystander", i), 5, nil))
	}
	registry := schema.New(schema.Config{Catalog: s.catalog, Cluster: s.member, Topics: s.topics, Logger: slog.Default()})
	_, err := registry.Register(s.t.Context(), "culprit-value", schema.Draft{
		Type: shred.Avro,
		Text: `{"type":"record","name":"R","fields":[{"name":"pad","type":"string"},{"name":"a","type":{"type":"array","items":"null"}}]}`,
	})
	s.must(err)
	poison := value([]byte{0, 0, 0, 0, 1})
	s.valueOf = func(t *topic.Topic, partition int32, offset record.Offset) []byte {
		if t.ID == g.culprit.ID {
			return poison
		}
		return valueOf(t, partition, offset)
	}
	return g
}

func nulls(padBytes, count int) func(frame []byte) []byte {
	return func(value []byte) []byte {
		value = append(binary.AppendVarint(value, int64(padBytes)), strings.Repeat("x", padBytes)...)
		return append(binary.AppendVarint(value, int64(count)), 0)
	}
}

func (g *siege) begin(fileTakes time.Duration) {
	g.start("x", func(cfg *Config) {
		cfg.Store = slowFiles{cfg.Store, g.culprit, fileTakes, &g.uploading}
		cfg.Registerer = g.metrics
	})
}

// keepUp fails if a bystander's table is ever late.
func (g *siege) keepUp(d time.Duration) {
	g.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); {
		g.flow(time.Second, g.bystanders...)
		for _, t := range g.bystanders {
			if lag := g.lag(t); lag > t.Config.TableLag() {
				g.t.Fatalf("%s is %v behind", t.Name, lag)
			}
		}
	}
}

// gauge returns each series of a metric, as its labels' values and its own.
func (g *siege) gauge(name string) (series string) {
	families, err := g.metrics.Gather()
	g.must(err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() != name {
				break
			}
			for _, label := range metric.Label {
				series += label.GetValue() + " "
			}
			series += fmt.Sprint(metric.GetGauge().GetValue())
		}
	}
	return series
}

func (g *siege) expect(metric, want string) {
	g.t.Helper()
	if got := g.gauge(metric); got != want {
		g.t.Errorf("%s is %q, want %q", metric, got, want)
	}
}

func TestACostlyTableHoldsUpNoOtherAndComesBack(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		g := newSiege(s, nulls(32<<10, 1_500_000))
		s.send(g.culprit)
		s.send(g.culprit)
		s.send(g.bystanders...)
		g.begin(30 * time.Second)
		g.keepUp(25 * time.Second)
		g.expect("tarn_fold_costly_topic", "set_aside culprit 1")
		g.expect("tarn_fold_tables_aside", "1")
		g.expect("tarn_compactor_bands_behind", "0")
		if !strings.Contains(s.log.String(), "topic=culprit") {
			s.t.Error("no log line names the topic")
		}

		s.caughtUp(30*time.Second, g.culprit)
		s.flow(6 * time.Minute)
		g.expect("tarn_fold_costly_topic", "")
		g.expect("tarn_fold_tables_aside", "0")
		s.send(g.culprit)
		s.caughtUp(time.Minute, g.culprit)
	})
}

// Every commit compares the set of topics, and a round drops out when one of its topics is deleted.
func TestChangingTopicsWithoutRestMakesNoTableLate(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		g := newSiege(s, nulls(0, 0))
		g.begin(0)
		for i := range 100 {
			fleeting := s.create(fmt.Sprint("fleeting", i%3), 1, nil)
			s.send(fleeting)
			s.must(s.topics.Delete(s.t.Context(), fleeting.ID))
			g.keepUp(time.Millisecond)
		}
	})
}

func TestDeletingACostlyTopicEndsItsFold(t *testing.T) {
	play(t, 1, func(s *scene) {
		g := newSiege(s, nulls(32<<10, 1_500_000))
		s.send(g.culprit)
		s.send(g.culprit)
		s.send(g.bystanders...)
		g.begin(time.Hour)
		g.keepUp(10 * time.Second)
		if g.uploading.Load() == 0 {
			s.t.Fatal("the table is not being folded")
		}
		s.must(s.topics.Delete(s.t.Context(), g.culprit.ID))
		g.keepUp(6 * time.Second)
		if g.uploading.Load() != 0 {
			s.t.Error("the fold goes on")
		}
		g.expect("tarn_fold_tables_aside", "0")
	})
}

func TestValuesBeyondTheBoundAreKeptAndTheirTopicIsNamed(t *testing.T) {
	play(t, 1, func(s *scene) {
		g := newSiege(s, nulls(0, 2_000_000))
		g.begin(0)
		s.flow(5*time.Second, g.culprit)
		s.caughtUp(15*time.Second, g.culprit)
		g.expect("tarn_fold_costly_topic", "kept_whole culprit 1")
	})
}

func TestALargeTableHoldsUpNoOther(t *testing.T) {
	tier.Slow(t)
	play(t, 1, func(s *scene) {
		g := newSiege(s, nulls(4<<20, 1))
		for range 100 {
			s.send(g.culprit)
		}
		s.send(g.bystanders...)
		g.begin(4 * time.Second)
		g.keepUp(30 * time.Second)
		g.expect("tarn_fold_tables_aside", "1")
		g.expect("tarn_fold_costly_topic", "")
		s.caughtUp(time.Minute, g.culprit)
	})
}

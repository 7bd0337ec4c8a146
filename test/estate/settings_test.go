package estate

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestADefaultJavaProducerIsNamedWithItsSetting(t *testing.T) {
	c := startTarn(t)
	c.SetStoreProfile("standard") // a store without delay sets no ceiling
	l := bulkLoad{TB: t, brokers: c.Info().Kafka, events: 200_000, defaults: true}
	l.create(l.brokers, "out")
	l.withJava()
	harness.Eventually(t, func() error {
		if c.Sum(up.Broker, "tarn_kafka_producer_limited_seconds_total", "client_id", "producer-1", "setting", "batch.size") == 0 {
			return errors.New("no metric names the producer")
		}
		if top := c.Run("top"); !strings.Contains(top, "Raise batch.size") {
			return fmt.Errorf("tarn top says %s", top)
		}
		for _, broker := range c.Info().Role(up.Broker) {
			log, err := os.ReadFile(broker.Log)
			harness.Must(t, err)
			if strings.Contains(string(log), "limited by its own settings") {
				return nil
			}
		}
		return errors.New("no log names the producer")
	})
}

// BenchmarkOnePartition times each program for up to eight seconds, on both stores and on Apache Kafka:
//
//	go test ./test/estate -run '^$' -bench OnePartition -benchtime 1x -timeout 1h
func BenchmarkOnePartition(b *testing.B) {
	for _, program := range bulkPrograms {
		for _, system := range []string{"standard", "fast", "kafka"} {
			variants := []string{"shipped", "raised"}
			if program.isJava {
				variants = []string{"shipped", "default"}
			}
			for _, settings := range variants {
				b.Run(program.name+"/"+system+"/"+settings, func(b *testing.B) {
					l := bulkLoad{TB: b, brokers: startSystem(b, system), events: 150_000, defaults: settings == "default", raised: settings == "raised"}
					l.create(l.brokers, program.topic)
					program.start(l)
					events, size, took := l.read(program.topic, 8*time.Second)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(float64(events)/took.Seconds(), "events/s")
					b.ReportMetric(float64(size)/1e6/took.Seconds(), "MB/s")
				})
			}
		}
	}
}

func startSystem(b *testing.B, system string) (brokers []string) {
	options := harness.Options{Brokers: 3, Compactors: 1}
	switch system {
	case "kafka":
		return []string{harness.StartKafka(b)}
	case "fast":
		options.LogStoreProfile = "fast"
	}
	return harness.Start(b, options).Info().Kafka
}

// mostEventsByDefault is kafka-go's BatchSize. The 16 KiB of Java and kafka-python hold fewer.
const mostEventsByDefault = 100

type largestBatch struct{ events atomic.Int64 }

func (b *largestBatch) OnFetchBatchRead(_ kgo.BrokerMetadata, _ string, _ int32, batch kgo.FetchBatchMetrics) {
	b.events.Store(max(b.events.Load(), int64(batch.NumRecords)))
}

func TestEachShippedFileMakesLargeRequestsAndKeepsEveryEvent(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	for _, program := range bulkPrograms {
		t.Run(program.name, func(t *testing.T) {
			t.Parallel()
			// Without a compactor, batches are read back as they were sent.
			c := harness.Start(t, harness.Options{Brokers: 1})
			c.SetStoreProfile("standard")
			l := bulkLoad{TB: t, brokers: c.Info().Kafka, events: 10_000}
			l.create(l.brokers, program.topic)
			program.start(l)
			var batches largestBatch
			l.read(program.topic, math.MaxInt64, kgo.WithHooks(&batches))
			if largest := batches.events.Load(); largest <= mostEventsByDefault {
				t.Errorf("the largest batch has %d events, as on the defaults", largest)
			}
		})
	}
}

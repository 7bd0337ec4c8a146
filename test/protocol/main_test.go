// Package protocol tests the Kafka protocol on real clusters, with stock clients
// and with requests that no stock client would send.
package protocol

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func withTimeout(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	return ctx
}

// events returns count events for the first partitions of a topic, in turn.
// They compress well, and have nulls, empty fields and repeated headers.
func events(topic string, partitions int32, count int) []*kgo.Record {
	all := make([]*kgo.Record, count)
	for i := range all {
		r := &kgo.Record{
			Topic: topic, Partition: int32(i) % partitions, Timestamp: time.UnixMilli(1_700_000_000_000 + int64(i)),
			Key: fmt.Appendf(nil, "key %d", i), Value: fmt.Appendf(nil, "%d %s", i, strings.Repeat("courier ", 50)),
		}
		switch i % 7 {
		case 1:
			r.Key = nil
		case 2:
			r.Value = nil
		case 3:
			r.Key, r.Value = []byte{}, []byte{}
		case 4:
			r.Headers = []kgo.RecordHeader{{Key: "h", Value: []byte("1")}, {Key: "h"}}
		}
		all[i] = r
	}
	return all
}

func producer(c *harness.Cluster, options ...kgo.Opt) *kgo.Client {
	return c.Client(append(options, kgo.RecordPartitioner(kgo.ManualPartitioner()))...)
}

// expectEvents polls until it has as many events as were sent, and fails unless
// each partition has exactly those, in order, at dense offsets from zero.
func expectEvents(t *testing.T, consumer *kgo.Client, sent []*kgo.Record) {
	t.Helper()
	want, next := map[int32][]*kgo.Record{}, map[int32]int{}
	for _, r := range sent {
		want[r.Partition] = append(want[r.Partition], r)
	}
	content := func(r *kgo.Record) []any {
		return []any{r.Key, r.Value, fmt.Sprintf("%#v", append([]kgo.RecordHeader{}, r.Headers...)), r.Timestamp.UnixMilli()}
	}
	for ctx, left := withTimeout(t), len(sent); left > 0; {
		fetches := consumer.PollFetches(ctx)
		if err := fetches.Err(); err != nil {
			t.Fatalf("with %d events to go: %v", left, err)
		}
		for _, got := range fetches.Records() {
			i := next[got.Partition]
			if got.Offset != int64(i) || i >= len(want[got.Partition]) || !reflect.DeepEqual(content(got), content(want[got.Partition][i])) {
				t.Fatalf("event %d of partition %d is wrong: offset %d, key %q", i, got.Partition, got.Offset, got.Key)
			}
			next[got.Partition]++
			left--
		}
	}
}

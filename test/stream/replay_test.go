package stream

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

var sweeping = harness.Options{Compactors: 2, Grace: 5 * time.Second, Flags: map[up.Role][]string{up.Broker: {"--checkpoint-entries=4"}}}

func TestTableFilesAloneGiveBackTheSameBytes(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, sweeping)
	c.CreateTopic("retried", 1)
	p := newProducer(t, c, "retried")
	p.expect(0, 0, 0)
	other := newProducer(t, c, "retried")
	for sequence := range int32(12) { // until p's entry is trimmed
		other.expect(0, sequence, int64(sequence)+1)
	}

	c.CreateTopic("odd", 1)
	odd := []*kgo.Record{
		{Timestamp: time.UnixMilli(1000)},
		{Timestamp: time.UnixMilli(-1), Key: []byte{}, Value: []byte{}},
		{Timestamp: time.UnixMilli(3000), Key: []byte{0xff}, Value: make([]byte, 900_000)},
		{Timestamp: time.UnixMilli(2000), Headers: []kgo.RecordHeader{{Key: "a"}, {Key: "a", Value: []byte{}}, {Key: "\xff", Value: []byte("b")}, {}}},
		{Timestamp: time.Unix(0, math.MaxInt64).Truncate(time.Millisecond), Value: []byte("far")},
		{Timestamp: time.UnixMilli(0), Value: []byte("epoch")},
	}
	client := c.Client()
	for _, r := range odd {
		r.Topic = "odd"
		must(0, client.ProduceSync(withTimeout(t), r).FirstErr())
	}
	feed := c.Feed("orders", 45)
	for range 10 {
		must(0, feed.Send(2000))
	}

	awaitSweep(t, c)
	c.Restart("broker-0", "broker-1")

	var digest harness.Digest
	c.Stream("orders", digest.Add)
	if _, want := feed.Acked(); digest != want {
		t.Errorf("consumed %+v, want %+v", digest, want)
	}
	seen := 0
	c.Stream("odd", func(got *kgo.Record) {
		want := odd[got.Offset]
		if seen++; !reflect.DeepEqual([]any{got.Key, got.Value, append(got.Headers, kgo.RecordHeader{}), got.Timestamp.UnixMilli()},
			[]any{want.Key, want.Value, append(want.Headers, kgo.RecordHeader{}), want.Timestamp.UnixMilli()}) {
			t.Errorf("offset %d came back as %.200v", got.Offset, fmt.Sprintf("%#v", got))
		}
	})
	if seen != len(odd) {
		t.Errorf("%d odd events came back", seen)
	}

	admin := kadm.NewClient(c.Client())
	for ms, want := range map[int64]int64{0: 0, 1001: 2, 3000: 2, 3001: 4, math.MaxInt64: 6} { // the end stands for "none"
		if got, _ := must(admin.ListOffsetsAfterMilli(withTimeout(t), ms, "odd")).Lookup("odd", 0); got.Offset != want || got.Err != nil {
			t.Errorf("the first event from %d ms is at %d (%v), want %d", ms, got.Offset, got.Err, want)
		}
	}
	p.expect(1, 0, 0)
	p.expect(1, 1, 13)
}

// Each pass begins in table files and ends in the log, while folding, merging
// and sweeping move the boundary between them.
func TestConsumersCrossFromTableToLogWhileTheBoundaryMoves(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, sweeping)
	feed := c.Feed("orders", 45)
	stop := feed.Flow(200)
	for pass := 0; pass < 6 || c.Sum(up.Store, "tarn_s3_requests_total", "op", "delete") < 5; pass++ {
		if pass%3 == 2 {
			c.Restart(fmt.Sprint("broker-", pass%2))
		}
		acked, _ := feed.Acked()
		got := values(t, c, "orders")
		for partition, end := range acked {
			if int64(len(got[partition])) < end {
				t.Fatalf("partition %d ends at %d, but %d were acknowledged", partition, len(got[partition]), end)
			}
		}
	}
	stop()
	var digest harness.Digest
	c.Stream("orders", digest.Add)
	if _, want := feed.Acked(); digest != want {
		t.Errorf("consumed %+v, want %+v", digest, want)
	}
}

func TestADamagedTableFileIsALoudErrorAndNeverAGap(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Grace: 5 * time.Second})
	feed := c.Feed("orders", 1)
	must(0, feed.Send(500))
	awaitSweep(t, c)
	c.Kill("compactor-0")
	must(0, feed.Send(10))

	ctx, store := withTimeout(t), c.Store()
	file := must(c.Tables().Read(ctx, "tables.orders")).Files[0].Object
	good := must(store.Get(ctx, file, objstore.Whole))
	bad := append([]byte(nil), good...)
	bad[len(bad)/4] ^= 1

	for name, damage := range map[string]func() error{
		"corrupt": func() error { return store.Put(ctx, file, bad) },
		"missing": func() error { return store.Delete(ctx, file) },
		"short":   func() error { return store.Put(ctx, file, good[:len(good)/2]) },
	} {
		must(0, damage())
		c.Restart("broker-0")
		client := c.Client(kgo.MaxVersions(kversion.V2_8_0()))
		harness.Eventually(t, func() error {
			request := kmsg.NewPtrFetchRequest()
			request.MaxWaitMillis, request.MinBytes = 1000, 1
			request.Topics = []kmsg.FetchRequestTopic{{Topic: "orders", Partitions: []kmsg.FetchRequestTopicPartition{{CurrentLeaderEpoch: -1, PartitionMaxBytes: 1 << 20}}}}
			answer := must(request.RequestWith(ctx, client.SeedBrokers()[0])).Topics[0].Partitions[0]
			if err := kerr.ErrorForCode(answer.ErrorCode); len(answer.RecordBatches) > 0 || err == kerr.OffsetOutOfRange {
				t.Fatalf("%s: got %d bytes and %v", name, len(answer.RecordBatches), err)
			} else if err == nil {
				return fmt.Errorf("%s: no error yet", name)
			}
			return nil
		})
		if c.Metrics("broker-0").Sum("tarn_read_unreadable_total") == 0 {
			t.Errorf("%s: no metric shows it", name)
		}
	}
	if log := must(os.ReadFile(filepath.Join(c.Dir, "logs", "broker-0.log"))); strings.Count(string(log), file) < 3 {
		t.Errorf("the broker's log does not name %s for each failure:\n%s", file, log)
	}

	must(0, store.Put(ctx, file, good))
	if got := values(t, c, "orders")[0]; len(got) != 510 {
		t.Errorf("after the repair, %d events came back", len(got))
	}
}

package kafka

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
)

// summary lists a reply's partitions, each with its end and its events' offsets.
func summary(resp *kmsg.FetchResponse) string {
	var parts []string
	for _, t := range resp.Topics {
		for _, p := range t.Partitions {
			var offsets []record.Offset
			record.Scan(p.RecordBatches, func(offset record.Offset, _ *record.Record) error {
				offsets = append(offsets, offset)
				return nil
			})
			parts = append(parts, fmt.Sprintf("p%d end=%d %v", p.Partition, p.HighWatermark, offsets))
		}
	}
	return strings.Join(parts, "; ")
}

func TestEveryVersionOfProduceAndFetch(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	var want []byte
	for version := int16(0); version <= f.apis[kmsg.Produce].newest; version++ {
		batch := batchOf(strings.Repeat("x", 400*int(version))) // some are copied and some are shared
		req := f.produce(batch)
		req.Version = version
		expect(t, "offset", produced(ask[*kmsg.ProduceResponse](c, req))[0].BaseOffset, int64(version))
		want = record.Built(batch).AppendShifted(want, record.Offset(version))
	}
	for version := f.apis[kmsg.Fetch].oldest; version <= f.apis[kmsg.Fetch].newest; version++ {
		req := f.fetch(0, 0, 5, 0, 0)
		req.Version = version
		got := ask[*kmsg.FetchResponse](c, req).Topics[0].Partitions
		expect(t, "the batches are the same", string(got[0].RecordBatches) == string(want), true)
		for i, w := range []struct {
			code int16
			end  int64
		}{{0, 14}, {0, 0}, {kerr.OffsetOutOfRange.Code, -1}, {0, 0}, {kerr.UnknownTopicOrPartition.Code, -1}} {
			expect(t, "error", got[i].ErrorCode, w.code)
			expect(t, "ends", [2]int64{got[i].HighWatermark, got[i].LastStableOffset}, [2]int64{w.end, w.end})
		}
	}
}

func TestSessionCarriesOnlyWhatChanged(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	var id, epoch int32
	next := func(req *kmsg.FetchRequest) string {
		req.SessionID, req.SessionEpoch = id, epoch
		resp := ask[*kmsg.FetchResponse](c, req)
		id, epoch = resp.SessionID, epoch+1
		expect(t, "error", resp.ErrorCode, 0)
		return summary(resp)
	}
	expect(t, "a full fetch", next(f.fetch(0, 0)), "p0 end=0 []; p1 end=0 []")
	expect(t, "nothing new", next(f.fetch()), "")
	ask[*kmsg.ProduceResponse](c, f.produce(batchOf("a"), batchOf("b", "c")))
	expect(t, "new events", next(f.fetch()), "p0 end=1 [0]; p1 end=2 [0 1]")
	expect(t, "one partition moved on", next(f.fetch(1)), "p1 end=2 [0 1]")
	expect(t, "one was added", next(f.fetch(1, 2, 0)), "p2 end=0 []")

	forget := f.fetch()
	forget.ForgottenTopics = []kmsg.FetchRequestForgottenTopic{{Topic: "t", Partitions: []int32{0, 3}}}
	ask[*kmsg.ProduceResponse](c, f.produce(batchOf("d"), batchOf("e")))
	expect(t, "one was forgotten", next(forget), "p1 end=3 [2]")
	expect(t, "it came back", next(f.fetch(2, 3)), "p0 end=2 []")

	stale := f.fetch()
	stale.SessionID, stale.SessionEpoch = id, epoch-1
	expect(t, "an old epoch", ask[*kmsg.FetchResponse](c, stale).ErrorCode, kerr.InvalidFetchSessionEpoch.Code)
	stale.SessionEpoch = epoch
	expect(t, "another connection", ask[*kmsg.FetchResponse](f.dial(), stale).ErrorCode, kerr.FetchSessionIDNotFound.Code)
	closing := f.fetch(2)
	closing.SessionID = id
	expect(t, "the id after closing", ask[*kmsg.FetchResponse](c, closing).SessionID, 0)
	expect(t, "a closed session", ask[*kmsg.FetchResponse](c, stale).ErrorCode, kerr.FetchSessionIDNotFound.Code)
}

func TestSessionKeepsToNamesOrToIDs(t *testing.T) {
	f := newFixture(t)
	for _, versions := range [][2]int16{{12, 13}, {13, 12}} {
		c, req := f.dial(), f.fetch(0)
		req.Version, req.SessionEpoch = versions[0], newSession
		id := ask[*kmsg.FetchResponse](c, req).SessionID
		ask[*kmsg.ProduceResponse](c, f.produce(batchOf("a")))
		req = f.fetch()
		req.Version, req.SessionID, req.SessionEpoch = versions[1], id, 1
		expect(t, "the error", ask[*kmsg.FetchResponse](c, req).ErrorCode, kerr.FetchSessionTopicIDError.Code)
	}
}

func TestPartitionThatAFetchNamesTwiceIsAnsweredOnce(t *testing.T) {
	f := newFixture(t)
	c, req := f.dial(), f.fetch(0, 0)
	ask[*kmsg.ProduceResponse](c, f.produce(batchOf("a")))
	req.Topics = append(req.Topics, req.Topics[0])
	expect(t, "the reply", summary(ask[*kmsg.FetchResponse](c, req)), "p0 end=1 [0]; p1 end=0 []")
}

func TestListOffsetsAnswersEachPartitionInItsPlace(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	ask[*kmsg.ProduceResponse](c, f.produce(batchOf("a", "b")))
	got := ask[*kmsg.ListOffsetsResponse](c, &kmsg.ListOffsetsRequest{Version: 6, Topics: []kmsg.ListOffsetsRequestTopic{{
		Topic:      "t",
		Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: 9, Timestamp: -1}, {Timestamp: -1}, {Timestamp: -7}, {Timestamp: -2}, {Timestamp: 5}, {Timestamp: 6}},
	}}}).Topics[0].Partitions
	for i, want := range [][2]int64{{int64(kerr.UnknownTopicOrPartition.Code), -1}, {0, 2}, {int64(kerr.UnsupportedVersion.Code), -1}, {0, 0}, {0, 0}, {int64(kerr.InvalidRequest.Code), -1}} {
		expect(t, "error and offset", [2]int64{int64(got[i].ErrorCode), got[i].Offset}, want)
	}
}

// A distantConsumer reads the first two partitions of "t", and is away between its fetches.
type distantConsumer struct {
	f                        *fixture
	c                        *client
	partitionBytes, maxBytes int32
	next                     [2]int64
}

// fetch checks a reply against Kafka's rules, and returns the most that a partition got.
func (d *distantConsumer) fetch(t *testing.T) (most int) {
	time.Sleep(2 * nearGap)
	req := d.f.fetch(d.next[:]...)
	req.MaxBytes = d.maxBytes
	for i := range req.Topics[0].Partitions {
		req.Topics[0].Partitions[i].PartitionMaxBytes = d.partitionBytes
	}
	total := 0
	for _, p := range ask[*kmsg.FetchResponse](d.c, req).Topics[0].Partitions {
		if len(p.RecordBatches) > int(d.partitionBytes) {
			_, rest, _ := record.Cut(p.RecordBatches)
			expect(t, "bytes before and after an oversized batch", [2]int{total, len(rest)}, [2]int{})
		}
		total += len(p.RecordBatches)
		most = max(most, len(p.RecordBatches))
		next := &d.next[p.Partition]
		err := record.Scan(p.RecordBatches, func(offset record.Offset, r *record.Record) error {
			if int64(offset) >= *next {
				expect(t, "the event", fmt.Sprintf("%d %.8s", offset, r.Value), fmt.Sprintf("%d %08d", *next, *next))
				*next++
			}
			return nil
		})
		expect(t, "the batches' error", err, nil)
	}
	expect(t, "the reply is within its limit", total <= int(d.maxBytes), true)
	return most
}

func TestADistantConsumerThatIsBehindGetsOneLargeBatch(t *testing.T) {
	const mib, eventBytes, perBatch = 1 << 20, 10_000, 10
	f := newFixture(t)
	producer := f.dial()
	ends := [2]int64{400, 3000}
	for first := 0; first < int(ends[1]); first += perBatch {
		var values []string
		for i := range perBatch {
			values = append(values, fmt.Sprintf("%08d", first+i)+strings.Repeat("x", eventBytes))
		}
		req := f.produce(batchOf(values...), batchOf(values...))
		if first >= int(ends[0]) {
			req.Topics[0].Partitions = req.Topics[0].Partitions[1:]
		}
		ask[*kmsg.ProduceResponse](producer, req)
	}
	for name, c := range map[string]struct {
		partitionBytes, maxBytes int32
		widened                  bool
	}{
		"on its defaults":       {mib, 50 * mib, true},
		"with small replies":    {mib, 3 * mib, true},
		"with a limit by hand":  {2_000_000, 50 * mib, false},
		"with no room for more": {mib, mib, false},
	} {
		t.Run(name, func(t *testing.T) {
			d := distantConsumer{f: f, c: f.dial(), partitionBytes: c.partitionBytes, maxBytes: c.maxBytes}
			most := d.fetch(t)
			expect(t, "the first reply is as asked", most <= int(c.partitionBytes), true)
			for d.next != ends && !t.Failed() {
				most = max(most, d.fetch(t))
			}
			expect(t, "it got more than it asked for", most > int(c.partitionBytes), c.widened)
		})
	}
}

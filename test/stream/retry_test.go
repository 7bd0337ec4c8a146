package stream

import (
	"bytes"
	"compress/gzip"
	"errors"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func gzipped(batch kmsg.RecordBatch) kmsg.RecordBatch {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(w.Write(batch.Records))
	must(0, w.Close())
	batch.Length += int32(packed.Len() - len(batch.Records))
	batch.Attributes |= 1 // gzip
	batch.Records = packed.Bytes()
	return batch
}

// A retry is compared with what is stored, so whatever form that has taken must compare equal.
func TestRetriesOfOddEventsKeepTheirOffsetsFromLogToTable(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, sweeping)
	c.CreateTopic("odd", 1)
	p := newProducer(t, c, "odd")

	var headers record.Headers
	headers.Add([]byte("a"), nil)
	headers.Add([]byte("a"), []byte{})
	headers.Add([]byte("\xff"), []byte("b"))
	kinds := [][]record.Record{
		{{}, {Key: []byte{}, Value: []byte{}}, {Headers: headers}},
		{{Value: bytes.Repeat([]byte("x"), 1_040_000)}, {Value: []byte("small")}},
		{{Value: []byte(`{"b": 1.50, "a": null}`)}},
		slices.Repeat([]record.Record{{Value: bytes.Repeat([]byte("y"), 40)}}, 20_000),
	}
	// The first round is older than the five batches that are remembered, but for its last.
	var batches []kmsg.RecordBatch
	var end int32
	for i, records := range slices.Concat(kinds, kinds) {
		for j := range records {
			records[j].Timestamp = int64(1000*i + 9 - j%10)
		}
		batch := p.batch(end, records...)
		if i%2 == 1 {
			batch = gzipped(batch)
		}
		batches = append(batches, batch)
		end += batch.NumRecords
	}
	send := func(when string, batches []kmsg.RecordBatch, brokers ...int) {
		for _, batch := range batches {
			for _, broker := range brokers {
				if got, err := p.sendBatch(broker, batch, 1); err != nil || got[0] != int64(batch.FirstSequence) {
					t.Fatalf("%s, sequence %d through broker %d got %v and %v", when, batch.FirstSequence, broker, got, err)
				}
			}
		}
	}
	send("at first", batches, 0)
	send("in the log", batches, 0, 1)
	c.ForgetSegments("broker-0", "broker-1")
	send("in the table", batches, 0, 1)

	other := p.batch(batches[6].FirstSequence, record.Record{Value: []byte(`{"b": 1.5, "a": null}`)})
	if got, err := p.sendBatch(0, other, 1); !errors.Is(err, kerr.OutOfOrderSequenceNumber) {
		t.Errorf("another event with a used number got %v and %v", got, err)
	}

	var cut kadm.Offsets
	cut.AddOffset("odd", 0, int64(batches[7].FirstSequence)+1, -1)
	harness.Must(t, must(kadm.NewClient(c.Client()).DeleteRecords(withTimeout(t), cut)).Error())
	send("once deleted", batches[3:], 0, 1)
	p.expect(0, end, int64(end))
}

// One of the two brokers hands its batches on to the other.
func TestDuplicatesAndNewTimestampsGetTheSameAnswersThroughEitherBroker(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 2})
	c.CreateTopic("pings", 1)
	p := newProducer(t, c, "pings")
	ping := func(sequence int32, timestamp int64, leaderEpoch int32) kmsg.RecordBatch {
		batch := p.batch(sequence, record.Record{Value: []byte("ping"), Timestamp: timestamp})
		batch.PartitionLeaderEpoch = leaderEpoch
		return batch
	}
	refusedForNow := func(err error) bool { return errors.Is(err, kerr.NotLeaderForPartition) }
	const franzGo, kafkaJS, batches = -1, 0, 7
	for sequence := range int32(batches) {
		must(p.sendBatch(0, ping(sequence, 1, franzGo), 1))
	}
	for broker := range 2 {
		if got, err := p.sendBatch(broker, ping(1, 1, franzGo), 1); err != nil || got[0] != 1 {
			t.Errorf("an old retry behind a duplicate got %v and %v through broker %d", got, err, broker)
		}
		if got, err := p.sendBatch(broker, ping(6, 2, kafkaJS), 1); err != nil || got[0] != 6 {
			t.Errorf("a retry that was stamped anew got %v and %v through broker %d", got, err, broker)
		}
		if got, err := p.sendBatchWhile(refusedForNow, broker, ping(6, 2, franzGo), 1); !errors.Is(err, kerr.RequestTimedOut) {
			t.Errorf("a later event with a used number got %v and %v through broker %d", got, err, broker)
		}
	}
	p.expect(0, batches, batches)
}

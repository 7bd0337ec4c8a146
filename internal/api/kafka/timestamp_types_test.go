package kafka

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// A typedLog sends events to partition 0, and remembers what their acknowledgements said.
type typedLog struct {
	*fixture
	client *client
	want   []typedTime
}

type typedTime struct {
	ms      int64
	stamped bool
}

// newTypedLog gives the fixture a topic that has a timestamp type from its creation.
func newTypedLog(t *testing.T, first string) *typedLog {
	f := newFixture(t)
	f.topic = must(f.cfg.Topics.Create(t.Context(), topic.Spec{Name: "typed", Partitions: 1, Config: topic.Config{topic.TimestampType: first}}))
	return &typedLog{fixture: f, client: f.dial()}
}

// send produces a backdated event, a current one, a postdated one, one without a time, and one of a far year.
func (l *typedLog) send(stamped bool) {
	l.Helper()
	now := time.Now().UnixMilli()
	for _, ms := range []int64{1000, now, now + time.Hour.Milliseconds(), record.NoTimestamp, math.MaxInt64 / 1_000_000} {
		answer := produced(ask[*kmsg.ProduceResponse](l.client, l.produce(batchAt(ms))))[0]
		expect(l, "the error", answer.ErrorCode, 0)
		expect(l, "whether it was stamped", answer.LogAppendTime != record.NoTimestamp, stamped)
		if stamped {
			ms = answer.LogAppendTime
		}
		l.want = append(l.want, typedTime{ms, stamped})
	}
}

func (l *typedLog) expectTypesAsAcknowledged() {
	l.Helper()
	l.expectServed(ask[*kmsg.FetchResponse](l.client, l.fetch(0)).Topics[0].Partitions[0].RecordBatches)
}

func (l *typedLog) expectServed(batches []byte) {
	l.Helper()
	answer := &kmsg.FetchResponseTopicPartition{RecordBatches: batches}
	fetched, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{}, answer, kgo.DefaultDecompressor(), nil)
	if len(fetched.Records) != len(l.want) {
		l.Fatalf("got %d of %d events: %v", len(fetched.Records), len(l.want), fetched.Err)
	}
	for i, r := range fetched.Records {
		expect(l, fmt.Sprint("event ", i), typedTime{r.Timestamp.UnixMilli(), r.Attrs.TimestampType() == 1}, l.want[i])
	}
	for rest := batches; len(rest) > 0; {
		var batch record.Built
		batch, rest, _ = record.Cut(rest)
		expect(l, "whether a consumer sees Tarn's own mark", batch.HasOtherTimestampType(), false)
	}
}

func TestEachEventKeepsItsTimestampTypeThroughChanges(t *testing.T) {
	t.Parallel()
	for _, types := range [][2]string{{topic.CreateTime, topic.LogAppendTime}, {topic.LogAppendTime, topic.CreateTime}} {
		l := newTypedLog(t, types[0])
		for i := range 4 {
			setSetting(t, l.fixture, topic.TimestampType, types[i%2])
			l.send(types[i%2] == topic.LogAppendTime)
			l.expectTypesAsAcknowledged()
		}
	}
}

// sendKnowing admits and stores an event as a broker would that has this version of the topic.
func (l *typedLog) sendKnowing(version *topic.Topic) {
	call := &produceCall{}
	call.Batches = []ingest.Batch{{Topic: version, Batch: must(record.Parse(batchAt(2000), 1<<20))}}
	call.Done = func() {}
	call.applyTimestampRules(time.Now().UnixMilli())
	l.log.Submit(&call.Request)
	l.want = append(l.want, typedTime{call.Batches[0].MaxTimestamp, version.Config.UsesAppendTime()})
}

// fetchKnowing returns the batches that such a broker would serve.
func (l *typedLog) fetchKnowing(version *topic.Topic) (served []byte) {
	call := &fetchCall{limits: read.Limits{MaxBytes: 1 << 20}, wants: []read.PartitionFetch{{Topic: version, MaxBytes: 1 << 20}}}
	l.log.Fetch(l.Context(), call.wants, call.limits)
	call.markAppendTimes()
	for _, batch := range call.wants[0].Batches {
		served = batch.AppendShifted(served, batch.Shift)
	}
	return served
}

func TestBrokersThatDisagreeOnTheTimestampTypeAgreeOnEachEvents(t *testing.T) {
	t.Parallel()
	for _, types := range [][2]string{{topic.CreateTime, topic.LogAppendTime}, {topic.LogAppendTime, topic.CreateTime}} {
		l := newTypedLog(t, types[0])
		versions := []*topic.Topic{l.topic}
		for _, next := range []string{types[1], types[0]} {
			setSetting(t, l.fixture, topic.TimestampType, next)
			versions = append(versions, l.cfg.Topics.Current().ByID(l.topic.ID))
		}

		// Batches that were admitted before a change take their offsets after it.
		for _, i := range []int{1, 0, 2, 1, 1, 0} {
			l.sendKnowing(versions[i])
		}
		for _, version := range versions {
			l.expectServed(l.fetchKnowing(version))
		}
	}
}

func TestAProducerCannotChooseItsEventsTimestampType(t *testing.T) {
	t.Parallel()
	l := newTypedLog(t, topic.CreateTime)
	claiming := edited(batchAt(1000), func(b *kmsg.RecordBatch) { b.Attributes = math.MinInt16 | 0x08 })
	expect(t, "the error", produced(ask[*kmsg.ProduceResponse](l.client, l.produce(claiming)))[0].ErrorCode, 0)
	l.want = append(l.want, typedTime{1000, false})
	l.expectTypesAsAcknowledged()
}

package kafka

// A topic's rules for timestamps: LogAppendTime, or bounds on the producer's own.
//
//   - The append time is when the broker admitted the batch. Batches that are on their way
//     together can take offsets in another order, so it does not strictly rise with the offsets.
//   - A retry is told its original's append time, or none, even if the topic's type has changed since.
//   - As in Kafka, bounds apply only to CreateTime, and not to a record without a timestamp.

import (
	"errors"
	"math"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

// A timestampRule is what one topic asks of the batches that arrive at one time.
type timestampRule struct {
	stamps           bool
	otherType        bool // see record.Record.OtherTimestampType
	earliest, latest int64
}

func timestampRuleOf(config topic.Config, nowMs int64) timestampRule {
	rule := timestampRule{stamps: config.UsesAppendTime(), earliest: math.MinInt64, latest: math.MaxInt64}
	beforeMs, afterMs := config.TimestampBounds()
	if beforeMs != topic.Unbounded {
		rule.earliest = nowMs - beforeMs
	}
	if afterMs < math.MaxInt64-nowMs {
		rule.latest = nowMs + afterMs
	}
	return rule
}

// applyTimestampRules stamps or checks the parsed batches.
func (p *produceCall) applyTimestampRules(nowMs int64) {
	var last *topic.Topic
	var rule timestampRule
	for i := range p.Batches {
		b := &p.Batches[i]
		if b.Err != nil {
			continue
		}
		if b.Topic != last {
			last = b.Topic
			rule = timestampRuleOf(last.Config, nowMs)
			rule.otherType = last.HasOtherTimestampType()
		}
		b.OtherTimestampType = rule.otherType
		if rule.stamps {
			b.Restamping = ingest.StampedByBroker
			b.Err = b.Stamp(nowMs)
		} else {
			refuseUnlessStored(b, b.Producer != record.NoProducer, rule.check(&b.Batch))
		}
	}
}

func (rule timestampRule) check(b *record.Batch) error {
	if rule.earliest == math.MinInt64 && b.MaxTimestamp <= rule.latest {
		return nil // without another pass over the records
	}
	var culprits []int32
	events := b.Events()
	for i := int32(0); i < b.Count && len(culprits) <= maxCulprits; i++ {
		timestamp := events.Next().Timestamp
		outside := timestamp < rule.earliest || timestamp > rule.latest
		if outside && timestamp != record.NoTimestamp {
			culprits = append(culprits, i)
		}
	}
	if culprits == nil {
		return nil
	}
	return &timestampError{culprits}
}

// maxCulprits bounds the records that a reply blames. If there are more it names none, which blames all.
const maxCulprits = 16

var errTimestampBounds = refusal{kerr.InvalidTimestamp, "One or more records have been rejected due to invalid timestamp"}

// A timestampError says which records have failed their batch, so that a producer can send the others again.
type timestampError struct{ culprits []int32 }

func (*timestampError) Error() string { return errTimestampBounds.message }
func (*timestampError) Unwrap() error { return errTimestampBounds }

// encodeRecordErrors writes that list of a batch's reply.
func encodeRecordErrors(out *encoder, err error) {
	refused, ok := errors.AsType[*timestampError](err)
	if !ok || len(refused.culprits) > maxCulprits {
		out.Length(0)
		return
	}
	out.Length(len(refused.culprits))
	for _, index := range refused.culprits {
		out.Int32(index)
		out.String("the timestamp is beyond the topic's message.timestamp.*.max.ms")
		out.NoTags()
	}
}

// appendTime is that field of a batch's reply.
func appendTime(b *ingest.Batch) int64 {
	if b.Err != nil || b.Restamping != ingest.StampedByBroker {
		return record.NoTimestamp
	}
	return b.MaxTimestamp
}

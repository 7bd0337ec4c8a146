package record

// With LogAppendTime the broker's clock replaces the producer's. That is done at the door, so
// everything behind it, the table included, handles an ordinary timestamp.
// See journal/log-append-time.md.

import (
	"encoding/binary"
	"fmt"
)

// appendTimeMask tells a consumer that all of a batch's records have its largest timestamp, and that a broker set it.
const appendTimeMask = 0x08

// otherTimestampTypeMask is Tarn's own, in the high byte of a batch's attributes, which Kafka does not use.
// Consumers never see it. See journal/timestamp-type-of-each-event.md.
const otherTimestampTypeMask = 0x80

// HasOtherTimestampType returns the OtherTimestampType of all b's records.
func (b Built) HasOtherTimestampType() bool { return b[atAttributes]&otherTimestampTypeMask != 0 }

// Stamp gives every record of a batch that Parse accepted one timestamp. It rewrites
// Records in place, which can only shrink them.
func (b *Batch) Stamp(timestamp int64) error {
	var before, after Digest
	var r Record
	stamped := b.Records[:0]
	at := 0
	for range b.Count {
		_, next := recordAt(b.Records, at, &r)
		if next < 0 {
			break
		}
		r.Timestamp += b.BaseTimestamp
		before.Add(&r)
		r.Timestamp = timestamp
		after.Add(&r)

		// Keep all that follows the record's length, attributes and timestamp.
		_, at = varintAt(b.Records, at)
		_, at = varintAt(b.Records, at+1)
		rest := b.Records[at:next]
		stamped = binary.AppendVarint(stamped, int64(2+len(rest)))
		stamped = append(stamped, 0, 0)
		stamped = append(stamped, rest...)
		at = next
	}
	// A new Digest must not bless damage.
	if before != b.Digest {
		return fmt.Errorf("%w: it has changed since it was checked", ErrCorrupt)
	}
	b.Records = stamped
	b.Digest = after
	b.BaseTimestamp = timestamp
	b.MaxTimestamp = timestamp
	b.Swell = 0
	return nil
}

// WithTimestampTypes returns b's records from an offset on, in batches that tell a consumer their type.
// One that is marked LogAppendTime has only one timestamp. The last ends where b does.
func (b Built) WithTimestampTypes(from Offset, isAppendTime func(*Record) bool) (batches []Built, err error) {
	builder := NewBuilder(make([]byte, 0, len(b)+len(b)/8), 0)
	builder.AnySize()
	wasStamped := false
	err = Scan(b, func(offset Offset, r *Record) error {
		if offset < from {
			return nil
		}
		stamped := isAppendTime(r)
		if stamped != wasStamped || stamped && r.Timestamp != builder.baseTimestamp {
			builder.Finish()
		}
		wasStamped = stamped

		served := *r
		served.OtherTimestampType = false
		builder.SkipTo(offset)
		builder.Add(&served)
		if stamped {
			builder.buf[builder.start+atAttributes+1] = appendTimeMask
		}
		return nil
	})
	for rest := builder.Finish(); err == nil && len(rest) > 0; {
		var batch Built
		batch, rest, err = Cut(rest)
		batches = append(batches, batch)
	}
	if err != nil {
		return nil, err
	}
	if len(batches) == 0 {
		return []Built{b}, nil // it only takes the consumer past a hole
	}
	if last := &batches[len(batches)-1]; last.End() < b.End() {
		*last = last.Stretched(b.End())
	}
	return batches, nil
}

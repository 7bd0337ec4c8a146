package relay

// A link speaks Kafka's own Produce, version 13, so the other broker needs
// nothing new: it bounds, checks and drains a relay as it does any client.
// Each batch goes as a topic of its own, which keeps the reply in order.

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

const (
	produceVersion = 13
	noTags         = 0
	maxReplyBytes  = 64 << 20
)

// These are tagged fields on the partition of a batch. Kafka numbers its own from zero.
const (
	// ResumesTag is for a batch that Resumes.
	ResumesTag = 10_000
	// RestampingTag holds a batch's Restamping, in one byte, unless it KeepsTimestamps.
	RestampingTag = 10_001
	// WriteOnlyTag is for a batch that is WriteOnly.
	WriteOnlyTag = 10_003
	// AuthorTag holds a batch's Author, in four bytes, unless that is zero.
	AuthorTag = 10_004
)

var errStrayReply = errors.New("it sent a reply that fits no request")

// verdicts are the answers that this broker would give too.
var verdicts = map[int16]error{
	0:                                  nil,
	kerr.OutOfOrderSequenceNumber.Code: lane.ErrOutOfOrder,
	kerr.InvalidProducerEpoch.Code:     lane.ErrStaleEpoch,
	kerr.UnknownProducerID.Code:        lane.ErrUnknownProducer,
	kerr.UnknownTopicID.Code:           topic.ErrNotFound,
}

func (f *flight) appendRequest(dst []byte, batches int) []byte {
	dst = kbin.AppendInt32(dst, 0)
	dst = kbin.AppendInt16(dst, int16(kmsg.Produce))
	dst = kbin.AppendInt16(dst, produceVersion)
	dst = kbin.AppendInt32(dst, f.id)
	dst = append(kbin.AppendString(dst, ClientID), noTags)
	dst = kbin.AppendCompactNullableString(dst, nil) // transactional id
	dst = kbin.AppendInt16(dst, -1)                  // acks
	dst = kbin.AppendInt32(dst, int32(answerTimeout.Milliseconds()))
	dst = kbin.AppendCompactArrayLen(dst, batches)
	for _, p := range f.parts {
		for i := range p.Batches {
			b := &p.Batches[i]
			dst = kbin.AppendUuid(dst, b.Topic.ID)
			dst = kbin.AppendCompactArrayLen(dst, 1)
			dst = kbin.AppendInt32(dst, b.Partition)
			dst = kbin.AppendCompactArrayLen(dst, record.HeaderBytes+len(b.Records))
			dst = appendPartitionTags(b.AppendTo(dst), b)
			dst = append(dst, noTags)
		}
	}
	dst = append(dst, noTags)
	binary.BigEndian.PutUint32(dst, uint32(len(dst)-4))
	return dst
}

func appendPartitionTags(dst []byte, b *ingest.Batch) []byte {
	count := len(dst)
	dst = append(dst, noTags)
	add := func(tag uint32, value ...byte) {
		dst[count]++
		dst = kbin.AppendUvarint(dst, tag)
		dst = append(dst, byte(len(value)))
		dst = append(dst, value...)
	}
	if b.Resumes {
		add(ResumesTag)
	}
	if b.Restamping != ingest.KeepsTimestamps {
		add(RestampingTag, byte(b.Restamping))
	}
	if b.WriteOnly {
		add(WriteOnlyTag)
	}
	if b.Author != 0 {
		var author [authorBytes]byte
		binary.BigEndian.PutUint32(author[:], uint32(b.Author))
		add(AuthorTag, author[:]...)
	}
	return dst
}

const authorBytes = 4

// ReadTag sets in b what one of its partition's tagged fields says.
func ReadTag(b *ingest.Batch, tag uint32, value []byte) {
	switch {
	case tag == ResumesTag:
		b.Resumes = true
	case tag == RestampingTag && len(value) == 1:
		b.Restamping = ingest.Restamping(value[0])
	case tag == WriteOnlyTag:
		b.WriteOnly = true
	case tag == AuthorTag && len(value) == authorBytes:
		b.Author = record.Author(binary.BigEndian.Uint32(value))
	}
}

func readReply(in io.Reader, buf []byte) ([]byte, error) {
	var head [4]byte
	if _, err := io.ReadFull(in, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > maxReplyBytes {
		return nil, errStrayReply
	}
	buf = slices.Grow(buf[:0], int(size))[:size]
	_, err := io.ReadFull(in, buf)
	return buf, err
}

// readResults sets the results of f's first parts, and returns how many have
// theirs. If that is not all of them, it says why.
func (f *flight) readResults(reply []byte) (decided int, _ error) {
	in := kbin.Reader{Src: reply}
	id := in.Int32()
	kmsg.SkipTags(&in)
	response := kmsg.ProduceResponse{Version: produceVersion}
	if err := response.UnsafeReadFrom(in.Src); err != nil || id != f.id {
		return 0, errStrayReply
	}
	results := response.Topics
	for n, p := range f.parts {
		if len(results) < len(p.Batches) {
			return n, errStrayReply
		}
		for i, r := range results[:len(p.Batches)] {
			if b := &p.Batches[i]; r.TopicID != b.Topic.ID || len(r.Partitions) != 1 || r.Partitions[0].Partition != b.Partition {
				return n, errStrayReply
			}
			code := r.Partitions[0].ErrorCode
			if _, known := verdicts[code]; !known {
				return n, fmt.Errorf("it answered %w", kerr.ErrorForCode(code))
			}
		}
		for i := range p.Batches {
			r := &results[i].Partitions[0]
			p.Batches[i].Offset = record.Offset(r.BaseOffset)
			p.Batches[i].MaxTimestamp = r.LogAppendTime
			p.Batches[i].Err = verdicts[r.ErrorCode]
		}
		results = results[len(p.Batches):]
	}
	return len(f.parts), nil
}

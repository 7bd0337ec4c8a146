package wire

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// ProduceVersion is the one version that AppendProduce writes.
const ProduceVersion = 9

// Item is one batch of a Produce request and, once the reply is parsed, its outcome.
type Item struct {
	Topic     string
	Partition int32
	Sequence  int32
	Batch     *Batch

	Code   int16
	Offset int64
}

// Produce is a request with acks=all.
type Produce struct {
	ClientID      string
	CorrelationID int32
	From          Identity
	Timeout       time.Duration
	// Items of one topic must be neighbours. No partition may appear twice.
	Items []Item
}

// AppendTo appends the request's whole frame.
func (p *Produce) AppendTo(dst []byte) []byte {
	start := len(dst)
	dst = append(appendHeader(dst, kmsg.Produce, ProduceVersion, p.CorrelationID, p.ClientID), 0) // no transaction
	dst = kbin.AppendInt32(kbin.AppendInt16(dst, -1), int32(p.Timeout.Milliseconds()))

	topics := 0
	for rest := p.Items; len(rest) > 0; rest = rest[sameTopic(rest):] {
		topics++
	}
	dst = kbin.AppendCompactArrayLen(dst, topics)
	for rest := p.Items; len(rest) > 0; {
		n := sameTopic(rest)
		dst = kbin.AppendCompactArrayLen(kbin.AppendCompactString(dst, rest[0].Topic), n)
		for i := range rest[:n] {
			item := &rest[i]
			dst = kbin.AppendCompactArrayLen(kbin.AppendInt32(dst, item.Partition), item.Batch.Size())
			dst = append(item.Batch.AppendTo(dst, p.From, item.Sequence), 0)
		}
		dst, rest = append(dst, 0), rest[n:]
	}
	dst = append(dst, 0)
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

// appendHeader starts a request, with room for its size.
func appendHeader(dst []byte, key kmsg.Key, version int16, correlationID int32, clientID string) []byte {
	dst = kbin.AppendInt16(kbin.AppendInt16(kbin.AppendInt32(dst, 0), int16(key)), version)
	return append(kbin.AppendString(kbin.AppendInt32(dst, correlationID), clientID), 0) // no tags
}

func sameTopic(items []Item) int {
	n := 1
	for n < len(items) && items[n].Topic == items[0].Topic {
		n++
	}
	return n
}

// unanswered is no Kafka error code.
const unanswered = -1000

// ParseReply fills in every item's outcome.
func (p *Produce) ParseReply(body []byte) error {
	for i := range p.Items {
		p.Items[i].Code = unanswered
	}
	r, answered := newReader(body), 0
	for range r.CompactArrayLen() {
		topic := r.UnsafeCompactString()
		for range r.CompactArrayLen() {
			partition := r.Int32()
			matches := func(item Item) bool {
				return item.Partition == partition && item.Topic == topic && item.Code == unanswered
			}
			i := answered // brokers usually answer in the request's order
			if i >= len(p.Items) || !matches(p.Items[i]) {
				if i = slices.IndexFunc(p.Items, matches); i < 0 {
					return fmt.Errorf("%w to Produce: it names %s/%d unasked", ErrMalformed, topic, partition)
				}
			}
			p.Items[i].Code, p.Items[i].Offset = r.Int16(), r.Int64()
			answered++
			r.Span(16) // append time, start offset
			for range r.CompactArrayLen() {
				r.Int32()
				r.UnsafeCompactNullableString()
				r.skipTags()
			}
			r.UnsafeCompactNullableString()
			r.skipTags()
		}
		r.skipTags()
	}
	if !r.Ok() || answered != len(p.Items) {
		return fmt.Errorf("%w to Produce: it answers %d of %d partitions", ErrMalformed, answered, len(p.Items))
	}
	return nil
}

type reader struct{ kbin.Reader }

func newReader(b []byte) reader { return reader{kbin.Reader{Src: b}} }

func (r *reader) skipTags() {
	for n := r.Uvarint(); n > 0 && r.Ok(); n-- {
		r.Uvarint()
		r.Span(int(r.Uvarint()))
	}
}

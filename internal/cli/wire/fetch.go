package wire

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// fetchVersion is the one version that Fetch speaks: the last that names topics.
const fetchVersion = 12

// Fetch is a consumer's request for at least one byte, uncommitted or not.
type Fetch struct {
	Wait                  time.Duration
	Bytes, PartitionBytes int32
	Session, Epoch        int32
	// Wants of one topic must be neighbours.
	Wants []Want

	// Client.Fetch sets these when the reply's first bytes come.
	ReplyBegan time.Time
	ReplyBytes int
}

// Want says where to read a partition from.
type Want struct {
	Topic     string
	Partition int32
	Offset    int64
}

// Fetched is one partition's part of a reply.
type Fetched struct {
	Partition     int32
	Code          int16
	HighWatermark int64
	Replica       int32 // the broker to read from instead, if not negative
	Batches       []byte
}

// Fetch makes one attempt at a request, and returns the reply's session and error code.
//
// Replies run to megabytes, so they are visited as they arrive, a few partitions
// at a time, from a buffer that stays in the cache. What is visited is valid only
// during the visit, and may be followed by an error.
func (c *Client) Fetch(ctx context.Context, address string, f *Fetch, visit func(topic string, some []Fetched)) (session int32, code int16, err error) {
	if err = c.connect(ctx, address); err == nil {
		session, code, err = c.conn.fetch(ctx, c.config, f, visit)
	}
	return session, code, c.failOn(err)
}

func (c *Conn) fetch(ctx context.Context, config Config, f *Fetch, visit func(string, []Fetched)) (session int32, code int16, err error) {
	defer context.AfterFunc(ctx, func() { c.Close() })()
	if err := c.SetDeadline(time.Now().Add(config.Timeout + f.Wait)); err != nil {
		return 0, 0, err
	}
	c.asked++
	c.out = f.appendTo(c.out[:0], config.ClientID, c.asked)
	if _, err := c.Write(c.out); err != nil {
		return 0, 0, err
	}
	size, err := c.replySize()
	if err != nil {
		return 0, 0, err
	}
	f.ReplyBegan, f.ReplyBytes = time.Now(), size
	w := &c.window
	w.open(c.reader, 4+size, visit)

	var answers int32
	topics := w.count(func(r *reader) {
		r.Int32() // the size
		answers = r.Int32()
		r.skipTags()
		r.Int32() // throttling
		code, session = r.Int16(), r.Int32()
	})
	if w.err == nil && answers != c.asked {
		return 0, 0, fmt.Errorf("%w: it answers request %d, not %d", ErrMalformed, answers, c.asked)
	}
	for ; topics > 0 && w.err == nil; topics-- {
		partitions := w.count(func(r *reader) { w.topic = r.CompactString() })
		for ; partitions > 0 && w.err == nil; partitions-- {
			var got Fetched
			if w.take(got.read); w.err == nil {
				w.parsed = append(w.parsed, got)
			}
		}
		w.flush()
		w.take((*reader).skipTags)
	}
	w.take((*reader).skipTags)
	if w.err == nil && w.unread > 0 {
		_, w.err = io.CopyN(io.Discard, w.from, int64(w.unread))
	}
	return session, code, w.err
}

func (f *Fetch) appendTo(dst []byte, clientID string, correlationID int32) []byte {
	const noReplica, noEpoch, noStart, minBytes, readUncommitted = -1, -1, -1, 1, 0
	start := len(dst)
	dst = appendHeader(dst, kmsg.Fetch, fetchVersion, correlationID, clientID)
	dst = kbin.AppendInt32(kbin.AppendInt32(dst, noReplica), int32(f.Wait.Milliseconds()))
	dst = append(kbin.AppendInt32(kbin.AppendInt32(dst, minBytes), f.Bytes), readUncommitted)
	dst = kbin.AppendInt32(kbin.AppendInt32(dst, f.Session), f.Epoch)

	topics := 0
	for rest := f.Wants; len(rest) > 0; rest = rest[sameTopicWants(rest):] {
		topics++
	}
	dst = kbin.AppendCompactArrayLen(dst, topics)
	for rest := f.Wants; len(rest) > 0; {
		n := sameTopicWants(rest)
		dst = kbin.AppendCompactArrayLen(kbin.AppendCompactString(dst, rest[0].Topic), n)
		for _, want := range rest[:n] {
			dst = kbin.AppendInt64(kbin.AppendInt32(kbin.AppendInt32(dst, want.Partition), noEpoch), want.Offset)
			dst = append(kbin.AppendInt32(kbin.AppendInt64(kbin.AppendInt32(dst, noEpoch), noStart), f.PartitionBytes), 0)
		}
		dst, rest = append(dst, 0), rest[n:]
	}
	dst = append(dst, 1, 1, 0) // nothing forgotten, no rack, no tags
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start-4))
	return dst
}

func sameTopicWants(wants []Want) int {
	n := 1
	for n < len(wants) && wants[n].Topic == wants[0].Topic {
		n++
	}
	return n
}

func (f *Fetched) read(r *reader) {
	f.Partition, f.Code, f.HighWatermark = r.Int32(), r.Int16(), r.Int64()
	r.Span(16) // stable and start offsets
	for range r.CompactArrayLen() {
		r.Span(16) // an aborted transaction
		r.skipTags()
	}
	f.Replica = r.Int32()
	f.Batches = r.CompactNullableBytes()
	r.skipTags()
}

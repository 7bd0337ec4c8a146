package wire

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"reflect"
	"testing"
	"testing/iotest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
)

func TestAFetchIsWhatFranzGoWouldWrite(t *testing.T) {
	f := Fetch{Wait: time.Second, Bytes: 900, PartitionBytes: 80, Session: 7, Epoch: 3, Wants: []Want{{"a", 1, 10}, {"a", 4, 40}, {"b", 0, 5}}}
	want := kmsg.NewPtrFetchRequest()
	want.Version, want.MaxWaitMillis, want.MinBytes, want.MaxBytes, want.SessionID, want.SessionEpoch = fetchVersion, 1000, 1, 900, 7, 3
	want.Topics = []kmsg.FetchRequestTopic{{Topic: "a"}, {Topic: "b"}}
	for i, w := range f.Wants {
		p := kmsg.NewFetchRequestTopicPartition()
		p.Partition, p.FetchOffset, p.PartitionMaxBytes = w.Partition, w.Offset, 80
		want.Topics[i/2].Partitions = append(want.Topics[i/2].Partitions, p)
	}
	if got, want := f.appendTo(nil, "me", 9), kmsg.NewRequestFormatter(kmsg.FormatterClientID("me")).AppendRequest(nil, want, 9); !bytes.Equal(got, want) {
		t.Errorf("got  %x\nwant %x", got, want)
	}
}

// deaf is a connection whose replies come from elsewhere.
type deaf struct{ net.Conn }

func (deaf) Write(b []byte) (int, error) { return len(b), nil }
func (deaf) SetDeadline(time.Time) error { return nil }

func fetchFrom(t *testing.T, body []byte, cut func(io.Reader) io.Reader) (map[string][]Fetched, error) {
	frame := append(binary.BigEndian.AppendUint32(nil, uint32(5+len(body))), 0, 0, 0, 1, 0)
	c := &Conn{Conn: deaf{}, reader: bufio.NewReader(cut(bytes.NewReader(append(frame, body...))))}
	got := map[string][]Fetched{}
	session, _, err := c.fetch(t.Context(), Config{}, &Fetch{}, func(topic string, some []Fetched) {
		for _, f := range some {
			f.Batches = bytes.Clone(f.Batches)
			got[topic] = append(got[topic], f)
		}
	})
	if err == nil && session != 77 {
		t.Errorf("session %d", session)
	}
	return got, err
}

func someReply(sizes ...int) (body []byte, want map[string][]Fetched) {
	reply, random := kmsg.FetchResponse{Version: fetchVersion, SessionID: 77}, rand.NewChaCha8([32]byte{})
	want = map[string][]Fetched{}
	for _, name := range []string{"a", "b"} {
		topic := kmsg.FetchResponseTopic{Topic: name}
		for i, size := range sizes {
			p := kmsg.NewFetchResponseTopicPartition()
			p.Partition, p.ErrorCode, p.HighWatermark, p.RecordBatches = int32(i), int16(i%2), int64(size), make([]byte, size)
			p.AbortedTransactions, p.CurrentLeader.LeaderID = make([]kmsg.FetchResponseTopicPartitionAbortedTransaction, i%3), int32(i)
			random.Read(p.RecordBatches)
			topic.Partitions = append(topic.Partitions, p)
			want[name] = append(want[name], Fetched{p.Partition, p.ErrorCode, p.HighWatermark, p.PreferredReadReplica, p.RecordBatches})
		}
		reply.Topics = append(reply.Topics, topic)
	}
	return reply.AppendTo(nil), want
}

func whole(r io.Reader) io.Reader { return r }

func TestAReplyIsTheSameHoweverItArrives(t *testing.T) {
	body, want := someReply(0, 700, 5000, 3, 600_000, 700, 90_000, 0)
	for name, cut := range map[string]func(io.Reader) io.Reader{"whole": whole, "halves": iotest.HalfReader, "bytes": iotest.OneByteReader} {
		if got, err := fetchFrom(t, body, cut); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("in %s it differs; error %v", name, err)
		}
	}
}

func TestAReplyThatEndsEarlyIsMalformedButALostConnectionIsNot(t *testing.T) {
	body, _ := someReply(0, 70, 9)
	for n := range len(body) {
		if _, err := fetchFrom(t, body[:n], whole); !errors.Is(err, ErrMalformed) {
			t.Fatalf("%d of %d bytes gave %v", n, len(body), err)
		}
		if _, err := fetchFrom(t, body, func(r io.Reader) io.Reader { return io.LimitReader(r, int64(9+n)) }); err == nil || errors.Is(err, ErrMalformed) {
			t.Fatalf("a connection that was lost after %d of %d bytes gave %v", n, len(body), err)
		}
	}
}

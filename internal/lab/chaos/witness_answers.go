package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
)

const (
	answeredTopic = "witness_answered"
	senders       = 16
	// answerTimeout outlasts a broker's own, so that what it says after a failed write is heard.
	answerTimeout = 12 * time.Second
)

// answers is what brokers said of idempotent batches that were sent once, to
// any broker, and what a consumer then found. Larkfield's producers retry until
// they succeed, which hides a batch that was stored though said not to be.
type answers struct {
	*stand
	next int64 // the offset to read

	mu      sync.Mutex
	sent    uint64
	end     int64            // of what was acknowledged
	offsets map[uint64]int64 // of each event, as first acknowledged or read
	events  map[int64]uint64 // the reverse
	refused map[uint64]error
}

func newAnswers(s *stand) *answers {
	return &answers{stand: s, offsets: map[uint64]int64{}, events: map[int64]uint64{}, refused: map[uint64]error{}}
}

// stored notes that an acknowledgement or a read has put an event at an offset.
func (a *answers) stored(event uint64, offset int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if earlier, known := a.offsets[event]; known && earlier != offset {
		a.checker.Violate(TrueAnswer, "event %d was sent once, and has offsets %d and %d", event, earlier, offset)
	}
	if other, taken := a.events[offset]; taken && other != event {
		a.checker.Violate(TrueAnswer, "offset %d held event %d, and then event %d", offset, other, event)
	}
	a.offsets[event], a.events[offset], a.end = offset, event, max(a.end, offset+1)
	a.compare(event)
}

func (a *answers) refuse(event uint64, reason error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refused[event] = reason
	a.compare(event)
}

func (a *answers) compare(event uint64) {
	if offset, stored := a.offsets[event]; stored && a.refused[event] != nil {
		a.checker.Violate(TrueAnswer, "event %d is at offset %d, though its only attempt got %v", event, offset, a.refused[event])
	}
}

// A sender becomes a new producer whenever a batch fails, so it never retries.
type sender struct {
	*answers
	identity *wire.Identity
	sequence int32
}

func (s *sender) round(ctx context.Context) error {
	if s.identity == nil {
		reply, err := askOnce[*kmsg.InitProducerIDResponse](ctx, s.stand, kmsg.NewPtrInitProducerIDRequest())
		if err != nil || reply.ErrorCode != 0 {
			return errors.Join(errIncomplete, err)
		}
		s.identity, s.sequence = &wire.Identity{ID: reply.ProducerID, Epoch: reply.ProducerEpoch}, 0
	}
	s.mu.Lock()
	s.sent++
	event := s.sent
	s.mu.Unlock()

	batch := batchOf(binary.BigEndian.AppendUint64(nil, event), *s.identity, s.sequence)
	offset, err := s.produceBatch(ctx, answeredTopic, batch, answerTimeout)
	if err == nil {
		s.sequence++
		s.stored(event, offset)
		return nil
	}
	if s.identity = nil; errors.Is(err, kerr.NotLeaderForPartition) {
		s.refuse(event, err)
	}
	return err
}

// read succeeds once it has read all that was acknowledged before it began.
func (a *answers) read(ctx context.Context) error {
	a.mu.Lock()
	end := a.end
	a.mu.Unlock()

	request, want := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	want.FetchOffset, want.PartitionMaxBytes = a.next, 1<<20
	request.Topics = []kmsg.FetchRequestTopic{{Topic: answeredTopic, Partitions: []kmsg.FetchRequestTopicPartition{want}}}
	request.MinBytes, request.MaxWaitMillis = 1, 1000
	reply, err := askOnce[*kmsg.FetchResponse](ctx, a.stand, request)
	if err != nil || len(reply.Topics) != 1 || len(reply.Topics[0].Partitions) != 1 {
		return errors.Join(errIncomplete, err)
	}
	got, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: a.next}, &reply.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	for _, record := range got.Records {
		if record.Offset != a.next || len(record.Value) != 8 {
			a.checker.Violate(TrueAnswer, "offset %d was to come, and %d came with value %x", a.next, record.Offset, record.Value)
		} else {
			a.stored(binary.BigEndian.Uint64(record.Value), record.Offset)
		}
		a.next = record.Offset + 1
	}
	if a.next < end {
		return errors.Join(fmt.Errorf("it has read %d of %d events", a.next, end), got.Err)
	}
	return got.Err
}

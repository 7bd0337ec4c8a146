package load

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/cli/wire"
	"github.com/tarnhq/tarn/internal/lab/verify"
)

// The Java consumer's defaults.
const (
	fetchWait           = 500 * time.Millisecond
	fetchBytes          = 50 << 20
	fetchPartitionBytes = 1 << 20
)

// position is where a reader is in one partition.
type position struct {
	cursor verify.Cursor
	// next is cursor.Next after the last whole reply, for other goroutines to see.
	next atomic.Int64
	// place is the group's progress here, if the reader belongs to one.
	place *place
	want  wire.Want // as the broker's fetch session has it
	// replica is the id of the broker that it was told to read from, or nil for the leader.
	replica atomic.Pointer[int32]
}

func newPosition(p *verify.Partition, reader string, offset int64) *position {
	at := &position{cursor: verify.Cursor{Partition: p, Reader: reader, Next: offset}, want: wire.Want{Topic: p.Topic.Name, Partition: p.Index}}
	at.next.Store(offset)
	return at
}

// fetcher reads some partitions from one broker, as a stock consumer does: one
// request at a time, incremental if the broker keeps sessions.
type fetcher struct {
	run       *run
	address   string
	positions []*position // grouped by topic
	sink      *sink

	client  *wire.Client
	byTopic map[string]*stretch
	request wire.Fetch
	scanner wire.Scanner
	reply   verify.Reply
	effort  effort

	// These are about the reply that is being read.
	arrivals            []arrival
	expired             []*position
	refusal             error
	redirected          bool
	sentMs, stockSentMs []int64 // of the events whose latency counts
}

// sink is where a reader's figures go. Any of its histograms may be nil.
type sink struct {
	events                *atomic.Int64
	latency, stockLatency *histogram
}

func (r *run) newFetcher(address string, positions []*position, s *sink) *fetcher {
	return &fetcher{
		run: r, address: address, positions: positions, sink: s, client: r.wire.Client(), byTopic: stretchesOf(positions),
		request: wire.Fetch{Wait: fetchWait, Bytes: cmp.Or(r.config.FetchBytes, fetchBytes), PartitionBytes: cmp.Or(r.config.FetchBytes, fetchPartitionBytes)},
	}
}

// fetch makes one request. After an error the caller should look for new routes.
func (f *fetcher) fetch(ctx context.Context) error {
	request := &f.request
	request.Wants, f.expired, f.refusal = request.Wants[:0], f.expired[:0], nil
	for _, at := range f.positions {
		if request.Session == 0 || at.want.Offset != at.cursor.Next {
			at.want.Offset = at.cursor.Next
			request.Wants = append(request.Wants, at.want)
		}
	}
	f.redirected = false
	asked := time.Now()
	session, code, err := f.client.Fetch(ctx, f.address, request, f.receive)
	f.account(asked)
	f.noteLatencies()
	if err = cmp.Or(err, kerr.ErrorForCode(code)); err != nil {
		request.Session, request.Epoch = 0, 0
		return err
	}
	if request.Session = session; session != 0 {
		request.Epoch++
	} else {
		request.Epoch = 0
		// A broker fills a reply in the request's order, so without a turn the last partitions could starve.
		f.positions = append(f.positions[1:], f.positions[0])
	}
	if f.refusal == nil && len(f.expired) > 0 {
		return f.skipExpired(ctx, f.expired)
	}
	return f.refusal
}

// skipExpired moves on readers that were told "out of range". A reader never
// asks beyond what it has seen, so only retention can be the reason.
func (f *fetcher) skipExpired(ctx context.Context, positions []*position) error {
	partitions := make([]*verify.Partition, len(positions))
	for i, at := range positions {
		partitions[i] = at.cursor.Partition
	}
	starts, err := listOffsets(ctx, f.client, f.address, partitions, earliest)
	if err != nil {
		return err
	}
	for i, at := range positions {
		if starts[i] <= at.cursor.Next {
			f.run.checker.Violate(verify.Saved, "%v: %s called offset %d out of range, and then said that the earliest is %d",
				partitions[i], f.address, at.cursor.Next, starts[i])
			err = kerr.OffsetOutOfRange
			continue
		}
		partitions[i].Skipped(starts[i])
		at.cursor.Next = starts[i]
		at.publish()
	}
	return err
}

// What ListOffsets can ask for.
const (
	latest   = -1
	earliest = -2
)

// listOffsets asks one broker about partitions, and fails unless it answers for all.
func listOffsets(ctx context.Context, client *wire.Client, address string, partitions []*verify.Partition, which int64) ([]int64, error) {
	type key struct {
		topic     string
		partition int32
	}
	request, index := kmsg.NewPtrListOffsetsRequest(), map[key]int{}
	for i, p := range partitions {
		t := slices.IndexFunc(request.Topics, func(t kmsg.ListOffsetsRequestTopic) bool { return t.Topic == p.Topic.Name })
		if t < 0 {
			t, request.Topics = len(request.Topics), append(request.Topics, kmsg.ListOffsetsRequestTopic{Topic: p.Topic.Name})
		}
		want := kmsg.NewListOffsetsRequestTopicPartition()
		want.Partition, want.Timestamp = p.Index, which
		request.Topics[t].Partitions = append(request.Topics[t].Partitions, want)
		index[key{p.Topic.Name, p.Index}] = i
	}
	reply, err := wire.Ask[*kmsg.ListOffsetsResponse](ctx, client, address, request, 0)
	if err != nil {
		return nil, err
	}
	offsets := make([]int64, len(partitions))
	for _, topic := range reply.Topics {
		for _, got := range topic.Partitions {
			if err := kerr.ErrorForCode(got.ErrorCode); err != nil {
				return nil, err
			}
			if i, asked := index[key{topic.Topic, got.Partition}]; asked {
				offsets[i] = got.Offset
				delete(index, key{topic.Topic, got.Partition})
			}
		}
	}
	if len(index) > 0 {
		return nil, errIncomplete
	}
	return offsets, nil
}

package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A startSaver gives a group an offset for each assigned partition that has none. Otherwise the next run
// would apply From anew to a partition that had no event in this one, and skip what came between.
type startSaver struct {
	of      Consumption
	spans   map[int32]span
	unsaved []int32 // only the group's callback uses it

	mu   sync.Mutex
	done bool // the first assignment has been dealt with
	err  error
}

func newStartSaver(c Consumption, spans map[int32]span) *startSaver {
	return &startSaver{of: c, spans: spans, done: c.Group == "" || c.From == "start"}
}

func (s *startSaver) options() []kgo.Opt {
	if !s.pending() {
		return nil
	}
	return []kgo.Opt{kgo.OnPartitionsAssigned(s.assigned)}
}

func (s *startSaver) pending() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.done
}

func (s *startSaver) failure() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err
}

func (s *startSaver) assigned(ctx context.Context, client *kgo.Client, assigned map[string][]int32) {
	s.unsaved = append(s.unsaved, assigned[s.of.Topic]...)
	err := s.save(ctx, client)
	if errors.Is(err, kerr.RebalanceInProgress) || errors.Is(err, kerr.IllegalGeneration) {
		return // another assignment follows
	}
	s.unsaved = nil
	s.mu.Lock()
	defer s.mu.Unlock()
	s.done = true
	if err != nil {
		s.err = fmt.Errorf("saving where group %q begins: %w", s.of.Group, err)
	}
}

func (s *startSaver) save(ctx context.Context, client *kgo.Client) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	committed, err := kadm.NewClient(client).FetchOffsets(ctx, s.of.Group)
	if err != nil {
		return err
	}
	starts := kmsg.OffsetCommitRequestTopic{Topic: s.of.Topic}
	for _, partition := range s.unsaved {
		planned, isPlanned := s.spans[partition]
		if o, ok := committed.Lookup(s.of.Topic, partition); isPlanned && (!ok || o.At < 0) {
			starts.Partitions = append(starts.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: partition, Offset: planned.start, LeaderEpoch: -1})
		}
	}
	if len(starts.Partitions) == 0 {
		return nil
	}

	request := kmsg.NewPtrOffsetCommitRequest()
	request.Group, request.Topics = s.of.Group, []kmsg.OffsetCommitRequestTopic{starts}
	request.MemberID, request.Generation = client.GroupMetadata()
	reply, err := request.RequestWith(ctx, client)
	if err != nil {
		return err
	}
	for _, t := range reply.Topics {
		for _, p := range t.Partitions {
			err = cmp.Or(err, kerr.ErrorForCode(p.ErrorCode))
		}
	}
	return err
}

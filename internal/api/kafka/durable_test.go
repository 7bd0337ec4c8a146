package kafka

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func deleteTopicT(f *fixture) (errorCode int16) {
	request := &kmsg.DeleteTopicsRequest{Version: 4, TopicNames: []string{"t"}}
	return ask[*kmsg.DeleteTopicsResponse](f.dial(), request).Topics[0].ErrorCode
}

func TestADeletionIsInTheCatalogLogBeforeItIsConfirmed(t *testing.T) {
	t.Parallel()
	var recorded atomic.Bool
	f := newFixture(t, func(cfg *Config) {
		cfg.AwaitCatalogLog = func(context.Context) error {
			recorded.Store(cfg.Topics.Current().ByName("t") == nil)
			return nil
		}
	})
	if code := deleteTopicT(f); code != 0 || !recorded.Load() {
		t.Errorf("error %d, and recorded is %v", code, recorded.Load())
	}
}

// If the catalog were lost next, a restore would bring the topic back.
func TestNoDeletionIsConfirmedWhileTheCatalogLogStandsStill(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(cfg *Config) {
		cfg.AwaitCatalogLog = func(context.Context) error { return context.DeadlineExceeded }
	})
	if deleteTopicT(f) == 0 {
		t.Error("it was confirmed")
	}
}

func TestAChangeTakesEffectButNoTryOfItIsConfirmedUntilTheCatalogLogMoves(t *testing.T) {
	t.Parallel()
	var moving atomic.Bool
	f := newFixture(t, func(cfg *Config) {
		cfg.AwaitCatalogLog = func(context.Context) error {
			if !moving.Load() {
				return context.DeadlineExceeded
			}
			return nil
		}
	})
	create := func(validateOnly bool) int16 {
		request := &kmsg.CreateTopicsRequest{Version: 5, ValidateOnly: validateOnly, Topics: []kmsg.CreateTopicsRequestTopic{{Topic: "new", NumPartitions: 1, ReplicationFactor: 1}}}
		return ask[*kmsg.CreateTopicsResponse](f.dial(), request).Topics[0].ErrorCode
	}
	grow := func() int16 {
		request := &kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "new", Count: 2}}}
		return ask[*kmsg.CreatePartitionsResponse](f.dial(), request).Topics[0].ErrorCode
	}
	want := func(what string, got int16, want error) {
		t.Helper()
		if err := kerr.ErrorForCode(got); !errors.Is(err, want) {
			t.Errorf("%s: %v, want %v", what, err, want)
		}
	}
	want("validating", create(true), nil)
	for range 2 {
		want("creating", create(false), kerr.RequestTimedOut)
		want("growing", grow(), kerr.RequestTimedOut)
		want("deleting", deleteTopicT(f), kerr.RequestTimedOut)
	}
	moving.Store(true)
	want("creating at last", create(false), kerr.TopicAlreadyExists)
	want("growing at last", grow(), kerr.InvalidPartitions)
	want("deleting at last", deleteTopicT(f), kerr.UnknownTopicOrPartition)
}

// A fakeCatalogLog has everything, or while it is stalled nothing.
type fakeCatalogLog struct{ stalled atomic.Bool }

func (f *fakeCatalogLog) Holds(catalog.Revision, func(string) bool) bool { return !f.stalled.Load() }

func (f *fakeCatalogLog) AwaitKeys(context.Context, catalog.Revision, func(string) bool) error {
	return context.DeadlineExceeded
}

// It drops a seek whose commit fails, and would otherwise undo that with its next commit.
func TestOnlyKafkaJSMustJoinAgainAfterACommitThatCannotBeConfirmed(t *testing.T) {
	t.Parallel()
	for version, want := range map[int16]int16{kafkaJSOffsetCommit: kerr.UnknownMemberID.Code, 8: 0} {
		f := newFixture(t)
		c := f.dial()
		id := ask[*kmsg.JoinGroupResponse](c, &kmsg.JoinGroupRequest{
			Version: 3, Group: "g", SessionTimeoutMillis: 600_000, RebalanceTimeoutMillis: 600_000,
			ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}},
		}).MemberID
		ask[*kmsg.SyncGroupResponse](c, &kmsg.SyncGroupRequest{Group: "g", Generation: 1, MemberID: id})
		commit := func() int16 {
			return ask[*kmsg.OffsetCommitResponse](c, commitOf("g", version, 1, id, 0)).Topics[0].Partitions[0].ErrorCode
		}

		f.catalogLog.stalled.Store(true)
		expect(t, "without the bucket", commit(), kerr.CoordinatorNotAvailable.Code)
		expect(t, "offsets", fetchOffsets(c, "g", 7), "0=42note 1=-1 2=-1 ")
		f.catalogLog.stalled.Store(false)
		expect(t, "with the bucket", commit(), want)
	}
}

func TestANewTopicIsConfirmedBesideAnyDamagedValueButItsOwn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, func(cfg *Config) {
		cfg.AwaitCatalogLog = func(context.Context) error { return cluster.BehindDamage{"topics/name/spoilt"} }
	})
	request := &kmsg.CreateTopicsRequest{Version: 5, Topics: []kmsg.CreateTopicsRequestTopic{
		{Topic: "spoilt", NumPartitions: 1, ReplicationFactor: 1},
		{Topic: "sound", NumPartitions: 1, ReplicationFactor: 1},
	}}
	got := ask[*kmsg.CreateTopicsResponse](f.dial(), request).Topics
	if got[0].ErrorCode != kerr.RequestTimedOut.Code || got[1].ErrorCode != 0 {
		t.Errorf("%+v", got)
	}
}

// A restore would take an older root, and bring the events back.
func TestDeleteRecordsIsNotConfirmedWhileTheBucketLacksItsTablesRoot(t *testing.T) {
	t.Parallel()
	var damaged atomic.Bool
	f := newFixture(t, func(cfg *Config) {
		cfg.CatalogLogOwes = func(_ context.Context, key string) bool {
			return damaged.Load() && key == index.RootKey(cfg.Topics.Current().ByName("t").ID)
		}
	})
	succeed := func(*Server, context.Context, *caller, *kmsg.DeleteRecordsRequest) *kmsg.DeleteRecordsResponse {
		return &kmsg.DeleteRecordsResponse{Topics: []kmsg.DeleteRecordsResponseTopic{
			{Topic: "t", Partitions: make([]kmsg.DeleteRecordsResponseTopicPartition, 1)},
		}}
	}
	deleteRecords := func() int16 {
		return awaitDurable(succeed)(f.Server, t.Context(), nil, new(kmsg.DeleteRecordsRequest)).Topics[0].Partitions[0].ErrorCode
	}
	damaged.Store(true)
	expect(t, "with a damaged root", deleteRecords(), kerr.RequestTimedOut.Code)
	damaged.Store(false)
	expect(t, "with a sound one", deleteRecords(), 0)
}

// A restore would take the group's older values, and bring the offset back.
func TestOffsetDeleteIsNotConfirmedWhileTheBucketLacksItsGroup(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	succeed := func(*Server, context.Context, *caller, *kmsg.OffsetDeleteRequest) *kmsg.OffsetDeleteResponse {
		return &kmsg.OffsetDeleteResponse{Topics: []kmsg.OffsetDeleteResponseTopic{
			{Topic: "t", Partitions: make([]kmsg.OffsetDeleteResponseTopicPartition, 1)},
		}}
	}
	deleteOffset := func() int16 {
		return awaitDurable(succeed)(f.Server, t.Context(), nil, &kmsg.OffsetDeleteRequest{Group: "g"}).Topics[0].Partitions[0].ErrorCode
	}
	f.catalogLog.stalled.Store(true)
	expect(t, "without the group", deleteOffset(), kerr.RequestTimedOut.Code)
	f.catalogLog.stalled.Store(false)
	expect(t, "with it", deleteOffset(), 0)
}

// The group may be gone by a deletion that the bucket lacks.
func TestOffsetDeleteFindsNoGroupOnlyOnceTheCatalogLogMoves(t *testing.T) {
	t.Parallel()
	var moving atomic.Bool
	f := newFixture(t, func(cfg *Config) {
		cfg.AwaitCatalogLog = func(context.Context) error {
			if !moving.Load() {
				return context.DeadlineExceeded
			}
			return nil
		}
	})
	findNone := func(*Server, context.Context, *caller, *kmsg.OffsetDeleteRequest) *kmsg.OffsetDeleteResponse {
		return &kmsg.OffsetDeleteResponse{ErrorCode: kerr.GroupIDNotFound.Code}
	}
	deleteOffset := func() int16 {
		return awaitDurable(findNone)(f.Server, t.Context(), nil, &kmsg.OffsetDeleteRequest{Group: "g"}).ErrorCode
	}
	expect(t, "while it stands still", deleteOffset(), kerr.RequestTimedOut.Code)
	moving.Store(true)
	expect(t, "afterwards", deleteOffset(), kerr.GroupIDNotFound.Code)
}

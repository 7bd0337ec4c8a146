package kafka

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func creationOf(count int) *kmsg.CreateTopicsRequest {
	req := &kmsg.CreateTopicsRequest{Version: 7}
	for i := range count {
		req.Topics = append(req.Topics, kmsg.CreateTopicsRequestTopic{Topic: fmt.Sprint("new", i), NumPartitions: 1, ReplicationFactor: 1})
	}
	return req
}

func TestTheTopicsOfARequestShareTransactions(t *testing.T) {
	s, _ := newTrusting(t)
	c := s.bob()
	var commits atomic.Int32
	s.member.OnCommit(func(txn catalog.Txn, _ catalog.Result) {
		if txn.Writes(catalog.Prefix("topics/")) {
			commits.Add(1)
		}
	})
	for _, answer := range ask[*kmsg.CreateTopicsResponse](c, creationOf(3*createdTogether)).Topics {
		expect(t, answer.Topic, answer.ErrorCode, 0)
	}
	expect(t, "transactions", commits.Load(), 3)
}

func TestARightThatIsRevokedBeforeASharedCommitStopsOnlyItsOwnTopic(t *testing.T) {
	s, _ := newTrusting(t)
	c := s.bob()
	var meanwhile interlude
	meanwhile.set(func() { s.deny(access.Topic("new1")) })
	s.catalog.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		if txn.Writes(catalog.Prefix("topics/")) && meanwhile.next.Load() != nil {
			meanwhile.play()
			return catalog.Result{}, catalog.ErrConflict // so that it is sent again, after the revocation
		}
		return send()
	})
	var codes []int16
	for _, answer := range ask[*kmsg.CreateTopicsResponse](c, creationOf(3)).Topics {
		codes = append(codes, answer.ErrorCode)
		expect(t, answer.Topic+" exists", s.cfg.Topics.Current().ByName(answer.Topic) != nil, answer.ErrorCode == 0)
	}
	expect(t, "codes", fmt.Sprint(codes), fmt.Sprint([]int16{0, kerr.TopicAuthorizationFailed.Code, 0}))
}

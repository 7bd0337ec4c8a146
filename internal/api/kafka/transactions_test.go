package kafka

import (
	"context"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/route"
	"github.com/tarnhq/tarn/internal/stream/transaction"
)

// A promptBucket has everything at once.
type promptBucket struct{}

func (promptBucket) AwaitKeys(context.Context, catalog.Revision, func(string) bool) error { return nil }

func (promptBucket) AddPages(txn.LedgerRecord) <-chan struct{} {
	stored := make(chan struct{})
	close(stored)
	return stored
}

// openTransaction begins one of the id "x", and returns the request that commits it.
func openTransaction(t *testing.T, c *client) *kmsg.EndTxnRequest {
	t.Helper()
	given := ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{TransactionalID: new("x"), TransactionTimeoutMillis: 60_000})
	expect(t, "InitProducerId", given.ErrorCode, 0)
	added := ask[*kmsg.AddPartitionsToTxnResponse](c, &kmsg.AddPartitionsToTxnRequest{
		TransactionalID: "x", ProducerID: given.ProducerID, Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "t", Partitions: []int32{0}}},
	})
	expect(t, "AddPartitionsToTxn", added.Topics[0].Partitions[0].ErrorCode, 0)
	return &kmsg.EndTxnRequest{TransactionalID: "x", ProducerID: given.ProducerID, Commit: true}
}

func (f *fixture) lastFate() lane.Fate {
	return must(txn.Read(f.Context(), f.catalog)).ByName("x").Last
}

func TestACommitIsReportedThoughItsRightEndsBeforeTheReply(t *testing.T) {
	s := newSecured(t)
	s.add(bobs(access.Allow, access.Write, access.TransactionalID("x")))
	c := s.bob()
	commit := openTransaction(t, c)

	var decided interlude
	decided.set(func() { s.deny(access.TransactionalID("x")) })
	s.member.OnCommit(func(written catalog.Txn, _ catalog.Result) {
		if slices.ContainsFunc(slices.Collect(written.Puts()), txn.Keys.Contains) && s.lastFate() == lane.Committed {
			decided.play()
		}
	})
	expect(t, "EndTxn", ask[*kmsg.EndTxnResponse](c, commit).ErrorCode, 0)
	expect(t, "the next", ask[*kmsg.EndTxnResponse](c, commit).ErrorCode, kerr.TransactionalIDAuthorizationFailed.Code)
}

// A lateRouter has an interlude after a transaction's request has been found to have its rights.
type lateRouter struct {
	transaction.Router
	*interlude
}

func (r lateRouter) Self() route.Broker {
	r.play()
	return r.Router.Self()
}

func TestNoTransactionEndsByARightThatWasRevokedWhileItWaited(t *testing.T) {
	s := newSecured(t)
	s.add(bobs(access.Allow, access.Write, access.TransactionalID("x")))
	c := s.bob()
	commit := openTransaction(t, c)

	s.admitted.set(func() { s.deny(access.TransactionalID("x")) })
	expect(t, "EndTxn", ask[*kmsg.EndTxnResponse](c, commit).ErrorCode, kerr.CoordinatorNotAvailable.Code)
	expect(t, "its retry", ask[*kmsg.EndTxnResponse](c, commit).ErrorCode, kerr.TransactionalIDAuthorizationFailed.Code)
	expect(t, "the fate", s.lastFate(), lane.Undecided)
}

func TestABrokerWithoutTransactionsRefusesThem(t *testing.T) {
	f := newFixture(t, func(cfg *Config) { cfg.TakesTransactions = false })
	c, want := f.dial(), kerr.TransactionalIDAuthorizationFailed.Code
	expect(t, "InitProducerId", ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{TransactionalID: new("x")}).ErrorCode, want)
	found := ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "x", CoordinatorType: transactionKeyType})
	expect(t, "FindCoordinator", found.ErrorCode, want)

	req := f.produce(batchOf("a"))
	req.TransactionID = new("x")
	expect(t, "Produce", ask[*kmsg.ProduceResponse](c, req).Topics[0].Partitions[0].ErrorCode, want)
	expect(t, "features", len(ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3}).FinalizedFeatures), 0)
}

package kafka

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/audit/audittest"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/limit"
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

// offsetFrom returns a TxnOffsetCommit from outside group "g", which needs no AddOffsetsToTxn.
func offsetFrom(name string, producer, at int64) *kmsg.TxnOffsetCommitRequest {
	return &kmsg.TxnOffsetCommitRequest{Version: 5, TransactionalID: name, ProducerID: producer, Group: "g", Generation: -1, Topics: []kmsg.TxnOffsetCommitRequestTopic{
		{Topic: "t", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: at}}},
	}}
}

func startProducer(c *client, name string) *kmsg.InitProducerIDResponse {
	return ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{TransactionalID: &name, TransactionTimeoutMillis: 60_000})
}

func TestOffsetsThatMeetTheLimitOnOpenTransactionsGetAnErrorThatClientsRetry(t *testing.T) {
	limits := limit.New(limit.Config{TransactionalIDs: 10, OpenTransactions: 1, GroupBytes: 1 << 20, UserPercent: 100, Logger: slog.New(slog.DiscardHandler)})
	c := newLimitedFixture(t, limits).dial()
	commit := openTransaction(t, c)
	second := startProducer(c, "y").ProducerID
	stage := func() int16 {
		return ask[*kmsg.TxnOffsetCommitResponse](c, offsetFrom("y", second, 1)).Topics[0].Partitions[0].ErrorCode
	}

	added := ask[*kmsg.AddOffsetsToTxnResponse](c, &kmsg.AddOffsetsToTxnRequest{TransactionalID: "y", ProducerID: second, Group: "g"})
	expect(t, "AddOffsetsToTxn", added.ErrorCode, kerr.CoordinatorLoadInProgress.Code)
	expect(t, "TxnOffsetCommit", stage(), kerr.CoordinatorLoadInProgress.Code)
	expect(t, "EndTxn", ask[*kmsg.EndTxnResponse](c, commit).ErrorCode, 0)
	expect(t, "its retry", stage(), 0)
}

func TestARewindInATransactionAndAnAbortByASuccessorAreAudited(t *testing.T) {
	trail := audittest.New()
	c := newFixture(t, func(cfg *Config) { cfg.Audit = trail.Log }).dial()
	producer := startProducer(c, "x").ProducerID
	trail.Expect(t)
	ask[kmsg.Response](c, offsetFrom("x", producer, 5))
	trail.Expect(t, anonymous+"set offsets | g | in a transaction: t/0 to 5 | done")
	ask[kmsg.Response](c, offsetFrom("x", producer, 10))
	ask[kmsg.Response](c, &kmsg.EndTxnRequest{TransactionalID: "x", ProducerID: producer, Commit: true})
	trail.Expect(t)
	ask[kmsg.Response](c, offsetFrom("x", producer, 0))
	trail.Expect(t, anonymous+"set offsets | g | in a transaction: t/0 to 0 | done")
	startProducer(c, "x")
	trail.Expect(t, anonymous+"abort transaction | x | by InitProducerId | done")
}

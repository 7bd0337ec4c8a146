package sim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

// A committer is the only member of the group "g", and commits in the background.
type committer struct {
	coordinator *process
	conn        net.Conn
	joined      *kmsg.JoinGroupResponse
	partitions  int32
	at          int64
}

// newCommitter returns one that has committed in each partition. The caller closes its connection.
func (w *world) newCommitter(t *testing.T, partitions int32, session time.Duration) *committer {
	w.create(topic.Spec{Name: "t", Partitions: partitions})
	time.Sleep(time.Second)
	found := ask[*kmsg.FindCoordinatorResponse](t, w, anyBroker, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "g"})
	coordinator := w.brokers()[found.NodeID]
	conn := must(w.dial(t.Context(), "tcp", coordinator.name+":"+kafkaPort))
	joined := must(askOver[*kmsg.JoinGroupResponse](conn, &kmsg.JoinGroupRequest{
		Version: 3, Group: "g", SessionTimeoutMillis: int32(session.Milliseconds()), RebalanceTimeoutMillis: 300_000,
		ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}},
	}))
	must(askOver[*kmsg.SyncGroupResponse](conn, &kmsg.SyncGroupRequest{Group: "g", Generation: joined.Generation, MemberID: joined.MemberID}))
	c := &committer{coordinator: coordinator.process(), conn: conn, joined: joined, partitions: partitions}
	must(askOver[*kmsg.OffsetCommitResponse](conn, c.nextCommit()))
	return c
}

func (c *committer) nextCommit() *kmsg.OffsetCommitRequest {
	c.at++
	to := kmsg.OffsetCommitRequestTopic{Topic: "t"}
	for p := range c.partitions {
		to.Partitions = append(to.Partitions, kmsg.OffsetCommitRequestTopicPartition{Partition: p, Offset: c.at})
	}
	return &kmsg.OffsetCommitRequest{
		Version: 7, Group: "g", Generation: c.joined.Generation, MemberID: c.joined.MemberID, Topics: []kmsg.OffsetCommitRequestTopic{to},
	}
}

// A commitRun is what became of a committer's requests.
type commitRun struct {
	confirmed, failed int
	failedHeartbeats  int
	slowest           time.Duration // of all answers
	txns, puts        atomic.Int64
}

// run sends so many commits a second for some seconds, and a heartbeat every half second. It waits for no answer meanwhile.
func (c *committer) run(t *testing.T, perSecond, seconds int) *commitRun {
	run := new(commitRun)
	c.coordinator.catalog.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		if txn.Writes(groupstore.Keys) {
			run.txns.Add(1)
		}
		return send()
	})
	c.coordinator.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, groupstore.OffsetRecordFolder) {
			run.puts.Add(1)
		}
		return do()
	})

	type sent struct {
		kmsg.Request
		at time.Time
	}
	const ticks = 100 // a second
	unanswered := make(chan sent, (perSecond+ticks)*seconds)
	send := func(req kmsg.Request) {
		unanswered <- sent{req, time.Now()}
		must(0, sendOver(c.conn, req))
	}
	go func() {
		defer close(unanswered)
		for tick, commits := 0, 0; tick < ticks*seconds; tick++ {
			for ; commits < (tick+1)*perSecond/ticks; commits++ {
				send(c.nextCommit())
			}
			if tick%(ticks/2) == 0 {
				send(&kmsg.HeartbeatRequest{Version: 3, Group: "g", Generation: c.joined.Generation, MemberID: c.joined.MemberID})
			}
			time.Sleep(time.Second / ticks)
		}
	}()
	for req := range unanswered {
		switch reply := must(replyOver[kmsg.Response](c.conn, req.Request)).(type) {
		case *kmsg.HeartbeatResponse:
			if reply.ErrorCode != 0 {
				run.failedHeartbeats++
			}
		case *kmsg.OffsetCommitResponse:
			if reply.Topics[0].Partitions[0].ErrorCode == 0 {
				run.confirmed++
			} else {
				run.failed++
			}
		}
		run.slowest = max(run.slowest, time.Since(req.at))
	}
	t.Logf("%d confirmed and %d failed, with %d transactions and %d PUTs; %d heartbeats failed; the slowest answer took %v",
		run.confirmed, run.failed, run.txns.Load(), run.puts.Load(), run.failedHeartbeats, run.slowest)
	return run
}

// All times are simulated.
func TestCommitsInTheBackgroundKeepUpAndShareTheirTransactionsAndOffsetRecords(t *testing.T) {
	const seconds = 3
	for name, c := range map[string]struct {
		partitions int32
		perSecond  int
	}{"each event": {1, 10_000}, "2,000 partitions": {2000, 50}} {
		t.Run(name, func(t *testing.T) {
			script(t, calm, func(t *testing.T, w *world) {
				member := w.newCommitter(t, c.partitions, 45*time.Second)
				defer member.conn.Close()
				run := member.run(t, c.perSecond, seconds)
				if run.failed > 0 || run.failedHeartbeats > 0 || run.slowest > 500*time.Millisecond {
					t.Error("they fall behind")
				}
				// A coordinator leaves 5 ms between such transactions, and 100 ms between offset records.
				if run.txns.Load() > 200*seconds || run.puts.Load() > 15*seconds {
					t.Error("they cost too much")
				}
				if got := w.restoredOffsets(t)[c.partitions-1]; got != member.at {
					t.Errorf("a restore would give the group %d, and not %d", got, member.at)
				}
			})
		})
	}
}

// Java keeps only so many requests under way. It queues the others, and fails those that wait too long.
func TestNoBackgroundCommitTimesOutInJavasOwnQueue(t *testing.T) {
	tier.Slow(t)
	const (
		maxInFlight    = 100
		requestTimeout = 30 * time.Second
		perSecond      = 10_000
		seconds        = 5
	)
	script(t, calm, func(t *testing.T, w *world) {
		member := w.newCommitter(t, 1, 45*time.Second)
		defer member.conn.Close()
		var inFlight []kmsg.Request
		receive := func() {
			reply := must(replyOver[*kmsg.OffsetCommitResponse](member.conn, inFlight[0]))
			must(0, kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode))
			inFlight = inFlight[1:]
		}

		var verdict error
		began := time.Now()
		for n := range perSecond * seconds {
			queued := began.Add(time.Duration(n) * time.Second / perSecond)
			time.Sleep(time.Until(queued))
			if len(inFlight) == maxInFlight {
				receive()
			}
			if time.Since(queued) > requestTimeout {
				verdict = fmt.Errorf("commit %d has waited too long for its turn", n)
				break
			}
			commit := member.nextCommit()
			must(0, sendOver(member.conn, commit))
			inFlight = append(inFlight, commit)
		}
		for len(inFlight) > 0 {
			receive()
		}
		knownbug.Shows(t, verdict)
	})
}

// Each commit waits for five seconds, which is longer than the session.
func TestAMemberKeepsItsSessionWhileItsCommitWaitsForAStoreThatIsAway(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		member := w.newCommitter(t, 1, 2*time.Second)
		defer member.conn.Close()
		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		defer w.setStoreFaults(calmStore)
		commit := member.nextCommit()
		must(0, sendOver(member.conn, commit))
		beat := &kmsg.HeartbeatRequest{Version: 3, Group: "g", Generation: member.joined.Generation, MemberID: member.joined.MemberID}
		const beats = 12
		for range beats {
			time.Sleep(500 * time.Millisecond)
			must(0, sendOver(member.conn, beat))
		}

		if code := must(replyOver[*kmsg.OffsetCommitResponse](member.conn, commit)).Topics[0].Partitions[0].ErrorCode; code != kerr.CoordinatorNotAvailable.Code {
			t.Errorf("the commit got %v", kerr.ErrorForCode(code))
		}
		for n := range beats {
			if code := must(replyOver[*kmsg.HeartbeatResponse](member.conn, beat)).ErrorCode; code != 0 {
				t.Fatalf("heartbeat %d got %v", n, kerr.ErrorForCode(code))
			}
		}
	})
}

// The connection has room for under two seconds of them.
func TestAFloodOfCommitsHoldsUpNoHeartbeatWhileTheStoreIsAway(t *testing.T) {
	tier.Slow(t)
	script(t, calm, func(t *testing.T, w *world) {
		member := w.newCommitter(t, 1, 6*time.Second)
		defer member.conn.Close()
		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		defer w.setStoreFaults(calmStore)
		if run := member.run(t, 10_000, 10); run.confirmed > 0 || run.failedHeartbeats > 0 || run.slowest > 5500*time.Millisecond {
			t.Error("a commit was confirmed, or a heartbeat was late")
		}
	})
}

// setQuickCommits gives the group "g" the setting commit.durability=catalog.
func (w *world) setQuickCommits(t *testing.T) {
	asked := kmsg.IncrementalAlterConfigsRequestResource{ResourceType: kmsg.ConfigResourceTypeGroupConfig, ResourceName: "g"}
	asked.Configs = []kmsg.IncrementalAlterConfigsRequestResourceConfig{{Name: "commit.durability", Value: new("catalog")}}
	reply := ask[*kmsg.IncrementalAlterConfigsResponse](t, w, anyBroker, &kmsg.IncrementalAlterConfigsRequest{
		Resources: []kmsg.IncrementalAlterConfigsRequestResource{asked},
	})
	must(0, kerr.ErrorForCode(reply.Resources[0].ErrorCode))
}

// The simulation's catalog is as far away as one across zones.
func TestAQuickGroupsConsumerThatWaitsGets150CommitsASecond(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.setQuickCommits(t)
		member := w.newCommitter(t, 1, 45*time.Second)
		defer member.conn.Close()
		const seconds = 3
		first := member.at
		for began := time.Now(); time.Since(began) < seconds*time.Second; {
			reply := must(askOver[*kmsg.OffsetCommitResponse](member.conn, member.nextCommit()))
			must(0, kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode))
		}
		if rate := (member.at - first) / seconds; rate < 150 {
			t.Errorf("it gets %d", rate)
		} else {
			t.Logf("it gets %d", rate)
		}
	})
}

func TestAGroupsSettingOutlivesTheCatalog(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		w.setQuickCommits(t)
		for _, n := range w.nodes {
			n.process().kill()
		}
		fresh := catalog.NewMemory()
		must(0, w.restoreInto(fresh))
		if settings := must(groupstore.ReadSettings(t.Context(), fresh)); settings.Own("g") != groupstore.CatalogDurability {
			t.Errorf("a restore gives %+v", settings)
		}
	})
}

func TestTheLogNamesAGroupThatItsCommitsHoldBackAndTheSetting(t *testing.T) {
	for name, c := range map[string]struct{ waits, named bool }{"it waits": {true, true}, "it commits in the background": {false, false}} {
		t.Run(name, func(t *testing.T) {
			script(t, calm, func(t *testing.T, w *world) {
				member := w.newCommitter(t, 1, 45*time.Second)
				defer member.conn.Close()
				producer := w.kafkaClient()
				defer producer.Close()
				backlog := make([]*kgo.Record, 2000)
				for i := range backlog {
					backlog[i] = &kgo.Record{Topic: "t", Value: []byte("{}")}
				}
				must(0, producer.ProduceSync(t.Context(), backlog...).FirstErr())

				const seconds = 10
				if c.waits {
					for began := time.Now(); time.Since(began) < seconds*time.Second; {
						must(askOver[*kmsg.OffsetCommitResponse](member.conn, member.nextCommit()))
					}
				} else {
					member.run(t, 50, seconds)
				}
				if named := w.hasNoted("commit.durability=catalog", "group=g"); named != c.named {
					t.Errorf("the log names it: %v", named)
				}
			})
		})
	}
}

// hasNoted reports whether one line of the world's diary has all of some texts.
func (w *world) hasNoted(texts ...string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.ContainsFunc(w.diary, func(line string) bool {
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) })
	})
}

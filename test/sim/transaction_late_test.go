package sim

import (
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/test/tier"
)

func (x *transactor) starting() *kmsg.InitProducerIDRequest {
	return &kmsg.InitProducerIDRequest{TransactionalID: &x.name, TransactionTimeoutMillis: 60_000}
}

func TestALateInitProducerIDFencesNobody(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, first *transactor) {
		held := first.coordinator()
		time.Sleep(time.Second)
		x := w.newTransactor(t, "teller", time.Minute).write("t", "a")
		held.sendLate(x.starting(), x.starting())
		x.write("t", "b").commit()
		w.wantEverywhere(t, "a b")

		// A successor still gets in, also twice over one connection.
		successor := x.coordinator()
		x.want(askRaw[*kmsg.InitProducerIDResponse](successor, x.starting()).ErrorCode, nil)
		x.want(askRaw[*kmsg.InitProducerIDResponse](successor, x.starting()).ErrorCode, nil)
		x.end(true, kerr.ProducerFenced)
	})
}

func TestAClientThatWouldForgetItsTransactionGetsNoNewEpochInIt(t *testing.T) {
	transactionScript(t, func(t *testing.T, w *world, _ *transactor) {
		resume := func(x *transactor, library string) int16 {
			conn := w.dialSilently(t, w.find(t, 1))
			askRaw[*kmsg.ApiVersionsResponse](conn, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: library, ClientSoftwareVersion: "3.0.12"})
			req := x.starting()
			req.Version, req.ProducerID, req.ProducerEpoch = 4, x.id, x.epoch
			return askTagged[*kmsg.InitProducerIDResponse](conn, req).ErrorCode
		}
		x := w.newTransactor(t, "slow", 10*time.Second).write("t", "a")
		x.want(resume(x, "kafka-python"), kerr.ProducerFenced)
		time.Sleep(20 * time.Second)
		x.want(resume(x, "kafka-python"), kerr.ProducerFenced)
		x.want(resume(x, "apache-kafka-java"), nil)

		x = w.newTransactor(t, "tidy", time.Minute).write("t", "a")
		x.abort()
		x.want(resume(x, "kafka-python"), nil)
		x.want(resume(x, "kafka-python"), nil)
	})
}

func TestAClientThatDropsRequestsIsToldToAbortAfterItsCoordinatorIsLost(t *testing.T) {
	tier.Slow(t)
	transactionScript(t, func(t *testing.T, w *world, x *transactor) {
		dial := func(broker int32, library string) rawConn {
			conn := w.dialSilently(t, broker)
			askRaw[*kmsg.ApiVersionsResponse](conn, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: library, ClientSoftwareVersion: "3.0.12"})
			return conn
		}
		lookUp := func(conn rawConn, name string) int16 {
			got := askRaw[*kmsg.FindCoordinatorResponse](conn, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: name, CoordinatorType: 1})
			if (got.ErrorCode != 0) != (got.ThrottleMillis > 0) {
				t.Errorf("error %d comes with a throttle of %d ms; only a refusal must wake the client", got.ErrorCode, got.ThrottleMillis)
			}
			return got.ErrorCode
		}
		w.newTransactor(t, "idle", time.Minute)
		time.Sleep(time.Minute)
		lost := w.find(t, 1)
		other := 1 - lost
		conn := dial(other, "kafka-python")
		x.want(lookUp(conn, "x"), nil)

		w.brokers()[lost].process().kill()
		for w.find(t, 1) == lost {
			time.Sleep(100 * time.Millisecond)
		}
		x.want(lookUp(dial(other, "apache-kafka-java"), "x"), nil)
		x.want(lookUp(conn, "new"), nil)
		x.want(lookUp(conn, "x"), kerr.GroupAuthorizationFailed)
		x.want(lookUp(conn, "x"), nil)

		// Only a producer that has not found the next coordinator can still dial the last.
		time.Sleep(5 * time.Minute)
		x.write("t", "a").commit()
		x.want(lookUp(dial(other, "kafka-python"), "x"), nil)
		x.want(lookUp(dial(other, "kafka-python"), "idle"), kerr.GroupAuthorizationFailed)

		// A broker that starts alone has seen no loss, but follows one.
		w.brokers()[other].process().kill()
		time.Sleep(time.Minute)
		w.restartAll(w.brokers()[other : other+1])
		time.Sleep(rejoinTime)
		x.want(lookUp(dial(other, "kafka-python"), "x"), kerr.GroupAuthorizationFailed)
	})
}

func TestARetryIsNotGivenTheOffsetOfAnAbortedCopyThatLandedLate(t *testing.T) {
	s := scriptedScenario()
	s.Brokers = 3
	scriptIn(t, s, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		x := w.newTransactor(t, "x", time.Minute)
		healthy := askRaw[*kmsg.MetadataResponse](w.dialRaw(t, 0), new(kmsg.MetadataRequest)).Topics[0].Partitions[0].Leader
		coordinator := w.find(t, 1)
		slow := int32(slices.IndexFunc([]int32{0, 1, 2}, func(id int32) bool { return id != healthy && id != coordinator }))
		var batches []*kmsg.ProduceRequest
		for _, value := range []string{"a", "b", "c", "d"} {
			batches = append(batches, x.batch("t", value))
			x.sequences["t"]++
		}
		send := func(broker int32, n int) int16 {
			return again(func() int16 { return produceRaw(w.dialRaw(t, broker), batches[n]) })
		}
		x.add("t")
		x.want(send(healthy, 0), nil)
		x.want(send(slow, 1), nil)
		x.commit()

		x.add("t")
		old := w.dialRaw(t, slow)
		reopen := w.nodes[slow].process().noStore.shut()
		old.send(batches[2])
		old.send(batches[3])
		time.Sleep(500 * time.Millisecond)
		x.abort()
		x.add("t")
		x.want(send(healthy, 2), nil)
		reopen()
		time.Sleep(3 * time.Second)
		x.want(send(healthy, 3), kerr.OutOfOrderSequenceNumber)
	})
}

func TestASearchByTimeFindsNoAbortedEvent(t *testing.T) {
	s := scriptedScenario()
	s.Compactors = 0
	scriptIn(t, s, calm, func(t *testing.T, w *world) {
		w.create(topic.Spec{Name: "t", Partitions: 1})
		x := w.newTransactor(t, "x", time.Minute)
		find := func(timestamp, want int64) {
			t.Helper()
			got := askTagged[*kmsg.ListOffsetsResponse](w.dialRaw(t, 0), &kmsg.ListOffsetsRequest{Version: 7, ReplicaID: -1, IsolationLevel: 1, Topics: []kmsg.ListOffsetsRequestTopic{
				{Topic: "t", Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Timestamp: timestamp, CurrentLeaderEpoch: -1}}},
			}}).Topics[0].Partitions[0]
			if got.ErrorCode != 0 || got.Offset != want {
				t.Errorf("timestamp %d gave %+v, want offset %d", timestamp, got, want)
			}
		}
		x.write("t", "a").commit()
		time.Sleep(time.Second)
		between := time.Now().UnixMilli()
		x.write("t", "b").abort()
		find(between, -1)
		find(read.Newest, 0)
		x.write("t", "c").commit()
		find(between, 2)
	})
}

// askTagged is askRaw for a version whose reply has tags in its header.
func askTagged[Resp kmsg.Response](c rawConn, req kmsg.Request) Resp {
	c.send(req)
	var size uint32
	must(0, binary.Read(c, binary.BigEndian, &size))
	reply := make([]byte, size)
	must(io.ReadFull(c, reply))
	resp := req.ResponseKind()
	must(0, resp.ReadFrom(reply[5:]))
	return resp.(Resp)
}

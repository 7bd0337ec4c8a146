package sim

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

// askOver sends one request of a version that is not flexible, and reads its reply.
func askOver[Resp kmsg.Response](conn net.Conn, req kmsg.Request) (Resp, error) {
	if err := sendOver(conn, req); err != nil {
		return req.ResponseKind().(Resp), err
	}
	return replyOver[Resp](conn, req)
}

func sendOver(conn net.Conn, req kmsg.Request) error {
	_, err := conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("kafkajs")).AppendRequest(nil, req, 0))
	return err
}

func replyOver[Resp kmsg.Response](conn net.Conn, req kmsg.Request) (Resp, error) {
	resp := req.ResponseKind().(Resp)
	var head struct{ Size, Correlation int32 }
	if err := binary.Read(conn, binary.BigEndian, &head); err != nil {
		return resp, err
	}
	body := make([]byte, head.Size-4)
	if _, err := io.ReadFull(conn, body); err != nil {
		return resp, err
	}
	return resp, resp.ReadFrom(body)
}

// A seeker plays KafkaJS's admin.setOffsets: a member that commits one lower offset after another.
type seeker struct {
	coordinator *node
	conn        net.Conn
	joined      *kmsg.JoinGroupResponse
	partition   int32
	at          int64
}

// beginRewind returns a seeker that has made its first seeks. The caller closes its connection.
func (w *world) beginRewind(t *testing.T) *seeker {
	w.create(topic.Spec{Name: "t", Partitions: 1})
	time.Sleep(time.Second)
	seed := must(w.dial(t.Context(), "tcp", anyBroker+":"+kafkaPort))
	defer seed.Close()
	found := must(askOver[*kmsg.FindCoordinatorResponse](seed, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorKey: "g"}))
	coordinator := w.brokers()[found.NodeID]
	conn := must(w.dial(t.Context(), "tcp", coordinator.name+":"+kafkaPort))
	joined := must(askOver[*kmsg.JoinGroupResponse](conn, &kmsg.JoinGroupRequest{
		Version: 3, Group: "g", SessionTimeoutMillis: 300_000, RebalanceTimeoutMillis: 300_000,
		ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}},
	}))
	must(askOver[*kmsg.SyncGroupResponse](conn, &kmsg.SyncGroupRequest{Group: "g", Generation: joined.Generation, MemberID: joined.MemberID}))

	s := &seeker{coordinator: coordinator, conn: conn, joined: joined, at: 1_000_000}
	for range 3 {
		must(0, s.seek())
	}
	return s
}

func (s *seeker) seek() error {
	s.at--
	return s.commit(5, s.at)
}

func (s *seeker) commit(version int16, at int64) error {
	reply, err := askOver[*kmsg.OffsetCommitResponse](s.conn, &kmsg.OffsetCommitRequest{
		Version: version, Group: "g", Generation: s.joined.Generation, MemberID: s.joined.MemberID,
		Topics: []kmsg.OffsetCommitRequestTopic{{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Partition: s.partition, Offset: at}}}},
	})
	if err != nil {
		return err
	}
	return kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode)
}

func (s *seeker) heartbeat() error {
	beat := &kmsg.HeartbeatRequest{Version: 3, Group: "g", Generation: s.joined.Generation, MemberID: s.joined.MemberID}
	return kerr.ErrorForCode(must(askOver[*kmsg.HeartbeatResponse](s.conn, beat)).ErrorCode)
}

// rewindWhile goes on with a rewind for so long after a fault. It returns the first failure, at which KafkaJS would resolve.
func (w *world) rewindWhile(t *testing.T, lasts time.Duration, fault func(coordinator *node)) error {
	s := w.beginRewind(t)
	defer s.conn.Close()
	fault(s.coordinator)
	for began := time.Now(); time.Since(began) < lasts; {
		if err := s.seek(); err != nil {
			return fmt.Errorf("a seek failed %v after the fault: %w", time.Since(began), err)
		}
	}
	return nil
}

func stopGracefully(coordinator *node) { coordinator.process().stop() }

func TestAStoppingCoordinatorLetsKafkaJSFinishItsRewind(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		if err := w.rewindWhile(t, 15*time.Second, stopGracefully); err != nil {
			t.Error(err)
		}
	})
}

func TestADrainedCoordinatorLetsKafkaJSFinishItsRewind(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		if err := w.rewindWhile(t, 15*time.Second, func(coordinator *node) { w.drainByHand(t, coordinator.name) }); err != nil {
			t.Error(err)
		}
	})
}

// Each seek takes a PUT, so the stop waits for over a minute.
func TestKafkaJSsLongRewindOutlastsItsCoordinatorsStop(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer s.conn.Close()
		stopGracefully(s.coordinator)
		for done := range 1000 {
			if err := s.seek(); err != nil {
				t.Fatalf("after %d seeks: %v", done, err)
			}
		}

		must(askOver[*kmsg.LeaveGroupResponse](s.conn, &kmsg.LeaveGroupRequest{Version: 2, Group: "g", MemberID: s.joined.MemberID}))
		if got := w.restoredOffsets(t); !maps.Equal(got, map[int32]int64{0: s.at}) {
			t.Errorf("once it has left, a restore would give the group %v, and not %d", got, s.at)
		}
	})
}

// The connection breaks, and KafkaJS does not repeat that seek at the next coordinator.
func TestKafkaJSsRewindOutlastsItsCoordinatorsDeath(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		knownbug.Shows(t, w.rewindWhile(t, 5*time.Second, func(coordinator *node) { coordinator.process().kill() }))
	})
}

// The next coordinator answers a lag monitor, and leaves the group where it is.
func TestKafkaJSsRewindOutlastsADrainThoughItsOffsetsAreRead(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer s.conn.Close()
		client := w.kafkaClient()
		defer client.Close()
		monitor := kadm.NewClient(client)
		w.drainByHand(t, s.coordinator.name)
		for range 3 {
			must(0, s.seek())
		}

		for range 3 {
			if got, _ := must(monitor.FetchOffsets(t.Context(), "g")).Lookup("t", 0); got.At != s.at {
				t.Errorf("the monitor read offset %d, want %d", got.At, s.at)
			}
			if got := must(monitor.DescribeGroups(t.Context(), "g"))["g"]; len(got.Members) != 1 {
				t.Errorf("the monitor was told %+v, want one member", got)
			}
			if err := s.seek(); err != nil {
				t.Fatalf("a seek after the monitor's requests: %v", err)
			}
		}
	})
}

// The group stays with the drained broker until the rewind is over.
func TestKafkaJSsRewindOutlastsADrainThoughAnotherMemberJoins(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer s.conn.Close()
		other := w.kafkaClient()
		defer other.Close()
		w.drainByHand(t, s.coordinator.name)
		for range 3 {
			must(0, s.seek())
		}

		// This is a join's first step, which only asks for an id.
		must((&kmsg.JoinGroupRequest{
			Group: "g", SessionTimeoutMillis: 300_000, RebalanceTimeoutMillis: 300_000,
			ProtocolType: "test", Protocols: []kmsg.JoinGroupRequestProtocol{{Name: "p"}},
		}).RequestWith(t.Context(), other))
		if err := s.seek(); err != nil {
			t.Error(err)
		}
	})
}

// With a short requestTimeout it has dropped the seek by then. With the default it goes on with its rewind.
func TestKafkaJSJoinsAgainAfterASeekThatIsConfirmedLate(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer s.conn.Close()
		if err := s.heartbeat(); err != nil {
			t.Errorf("a heartbeat after prompt seeks: %v", err)
		}

		time.Sleep(5 * time.Second) // so that the next seek begins a run of its own
		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		defer time.AfterFunc(10*time.Second, func() { w.setStoreFaults(objstore.Faults{}) }).Stop()
		if err := s.seek(); err != nil {
			t.Fatalf("the late seek: %v", err)
		}
		if err := s.heartbeat(); err != kerr.RebalanceInProgress {
			t.Errorf("its next heartbeat: got %v, want %v", err, kerr.RebalanceInProgress)
		}
		if err := s.seek(); err != nil {
			t.Errorf("the rest of its rewind: %v", err)
		}
	})
}

// Told of a rebalance, KafkaJS would join again in the middle of its rewind.
func TestAHeartbeatThatWaitedBehindALateSeekDoesNotEndKafkaJSsRewind(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer func() { _ = s.conn.Close() }()
		time.Sleep(5 * time.Second) // so that the next seek begins a run of its own
		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		defer time.AfterFunc(10*time.Second, func() { w.setStoreFaults(objstore.Faults{}) }).Stop()
		beat := &kmsg.HeartbeatRequest{Version: 3, Group: "g", Generation: s.joined.Generation, MemberID: s.joined.MemberID}
		defer time.AfterFunc(4*time.Second, func() { must(0, sendOver(s.conn, beat)) }).Stop()

		must(0, s.seek())
		if code := must(replyOver[*kmsg.HeartbeatResponse](s.conn, beat)).ErrorCode; code != 0 {
			t.Errorf("the heartbeat that waited got %v", kerr.ErrorForCode(code))
		}
		must(0, s.seek())
		if err := s.heartbeat(); !errors.Is(err, kerr.RebalanceInProgress) {
			t.Errorf("the next one got %v", err)
		}
	})
}

// The store goes away in the middle of a rewind, for half of KafkaJS's default requestTimeout.
func TestKafkaJSsSeekWaitsThroughAnOutageOfTheStore(t *testing.T) {
	const requestTimeout = 30 * time.Second
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer s.conn.Close()
		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		defer time.AfterFunc(15*time.Second, func() { w.setStoreFaults(objstore.Faults{}) }).Stop()

		began := time.Now()
		if err := s.seek(); err != nil {
			t.Fatalf("the late seek: %v", err)
		}
		if took := time.Since(began); took > requestTimeout {
			t.Errorf("it was answered after %v", took)
		}
		if got := w.restoredOffsets(t)[0]; got != s.at {
			t.Errorf("a restore would give the group %d, and not %d", got, s.at)
		}
		if err := s.seek(); err != nil {
			t.Errorf("the rest of its rewind: %v", err)
		}
	})
}

// KafkaJS's setOffsets describes the group first, and does report that request's failure.
func TestARewindThatBeginsInAnOutageOfTheStoreFailsBeforeItsFirstSeek(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer s.conn.Close()
		describe := func() error {
			reply := must(askOver[*kmsg.DescribeGroupsResponse](s.conn, &kmsg.DescribeGroupsRequest{Version: 2, Groups: []string{"g"}}))
			return kerr.ErrorForCode(reply.Groups[0].ErrorCode)
		}
		must(0, describe())
		w.setStoreFaults(objstore.Faults{FailBefore: 1})
		defer w.setStoreFaults(calmStore)
		time.Sleep(6 * time.Second) // until the lease is over
		if err := describe(); !errors.Is(err, kerr.CoordinatorLoadInProgress) {
			t.Errorf("DescribeGroups got %v", err)
		}
	})
}

// restoredOffsets returns where "g" would start in each partition of "t", if the catalog were lost now. The log start is 0.
func (w *world) restoredOffsets(t *testing.T) map[int32]int64 {
	ctx, logObject := t.Context(), w.restorable(t.Context())
	copied, restored := catalog.NewMemory(), catalog.NewMemory()
	for _, item := range logObject.In(groupstore.Keys) {
		must(copied.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(item.Key, item.Value)}}))
	}
	endless := func(groupstore.Partition) (int64, bool) { return math.MaxInt64, true }
	era := cluster.DecodeEra(logObject.Cluster.Epoch, logObject.In(cluster.Keys))
	noted, _, err := groupstore.ReadOffsetRecords(ctx, w.store, era, logObject.In(groupstore.HeadKeys))
	must(0, err)
	must(groupstore.Carry(ctx, copied, restored, must(topic.NewSet(logObject.In(topic.Keys))), "g", noted.Groups["g"], 0, endless))

	offsets := map[int32]int64{}
	for p, offset := range must(groupstore.Read(ctx, restored, "g")).Offsets.All() {
		offsets[p.Index] = offset.At
		if offset == groupstore.LogStart {
			offsets[p.Index] = 0
		}
	}
	return offsets
}

// The seeks come in runs, with silences of about the length that ends one, and with outages of the bucket.
func TestNoLossOfTheCatalogInTheMiddleOfARewindMakesAGroupSkipEvents(t *testing.T) {
	const partitions = 12
	script(t, calm, func(t *testing.T, w *world) {
		s := w.beginRewind(t)
		defer s.conn.Close()
		grow := &kmsg.CreatePartitionsRequest{Topics: []kmsg.CreatePartitionsRequestTopic{{Topic: "t", Count: partitions}}}
		must(0, kerr.ErrorForCode(ask[*kmsg.CreatePartitionsResponse](t, w, anyBroker, grow).Topics[0].ErrorCode))

		confirmed := map[int32]int64{}
		for step := range 10 * partitions {
			if step%7 == 0 {
				time.Sleep(time.Duration(step) * 25 * time.Millisecond)
			}
			if step%31 == 30 {
				w.setStoreFaults(objstore.Faults{FailBefore: 1})
				time.AfterFunc(3*time.Second, func() { w.setStoreFaults(calmStore) })
			}
			s.partition = int32(step % partitions)
			must(0, s.seek())
			confirmed[s.partition] = s.at

			restored := w.restoredOffsets(t)
			for partition, at := range confirmed {
				if got, has := restored[partition]; !has || got > at {
					t.Fatalf("after seek %d, a restore gives %v, and these were confirmed: %v", step, restored, confirmed)
				}
			}
		}
		time.Sleep(10 * time.Second)
		if restored := w.restoredOffsets(t); !maps.Equal(restored, confirmed) {
			t.Errorf("in the end a restore gives %v, and these were confirmed: %v", restored, confirmed)
		}
	})
}

// They commit one partition at a time, in these versions.
func TestEveryCommitOfKafkaJSAndKafkaGoIsInTheBucket(t *testing.T) {
	for _, version := range []int16{5, 2} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			script(t, calm, func(t *testing.T, w *world) {
				s := w.beginRewind(t)
				defer func() { _ = s.conn.Close() }()
				time.Sleep(5 * time.Second) // until that is over
				must(0, s.commit(version, s.at+1))
				w.setStoreFaults(objstore.Faults{FailBefore: 1})
				defer w.setStoreFaults(calmStore)
				if err := s.commit(version, s.at+2); !errors.Is(err, kerr.CoordinatorNotAvailable) {
					t.Errorf("a step that only the catalog has got %v", err)
				}
			})
		})
	}
}

package group

import (
	"errors"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/knownbug"
)

// shareOut makes a classic group of consumers, each with some partitions of "t".
func (w *world) shareOut(b *broker, shares ...[]int32) []membership.Caller {
	return w.shareAmong(b, make([]membership.Caller, len(shares)), shares...)
}

// shareAmong takes members into their next generation.
func (w *world) shareAmong(b *broker, members []membership.Caller, shares ...[]int32) []membership.Caller {
	return w.shareTopic(b, "t", members, shares...)
}

// shareTopic is shareAmong for members that now subscribe to that topic alone.
func (w *world) shareTopic(b *broker, name string, members []membership.Caller, shares ...[]int32) []membership.Caller {
	must(0, b.Renew(w.Context(), "g"))
	var wg sync.WaitGroup
	for i := range members {
		wg.Go(func() {
			join := joinAs(members[i].MemberID)
			join.ProtocolType = "consumer"
			join.Protocols[0].Metadata = (&kmsg.ConsumerMemberMetadata{Topics: []string{name}}).AppendTo(nil)
			joined := b.Join(w.Context(), "g", join)
			members[i] = membership.Caller{MemberID: joined.MemberID, Generation: joined.Generation}
		})
	}
	wg.Wait()
	assignments := map[string][]byte{}
	for i, m := range members {
		share := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: name, Partitions: shares[i]}}}
		assignments[m.MemberID] = share.AppendTo(nil)
	}
	for _, m := range members {
		wg.Go(func() { b.Sync(w.Context(), "g", membership.Sync{Caller: m, Assignments: assignments}) })
	}
	wg.Wait()
	return members
}

func TestAMemberThatARefusalWouldStopCannotCommitForAnothersPartition(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, []int32{1}, []int32{0})
		w.commit(b, members[1], 80)
		must(b.carryOut(w.Context(), "g", Commit{Caller: members[0], Offsets: offsetIn(0, 10), Connection: b.connect(), Arrived: time.Now()}))
		if must(b.Fetch(w.Context(), "g", []Partition{t0}))[0].At != 80 {
			verdict = errors.New("it has taken the owner's offset back")
		}
	})
	knownbug.Shows(t, verdict)
}

func (w *world) remake(name string) {
	must(0, w.topics.Sync(w.Context()))
	must(0, w.topics.Delete(w.Context(), w.topics.Current().ByName(name).ID))
	must(w.topics.Create(w.Context(), topic.Spec{Name: name, Partitions: 4}))
	time.Sleep(time.Second)
}

func TestAClassicMemberCommitsForATopicThatWasMadeAgainOnlyAfterARebalance(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member := w.shareOut(b, []int32{0})[0]
		must(w.topics.Create(w.Context(), topic.Spec{Name: "another", Partitions: 1}))
		w.remake("another")
		w.expectOutcome(b.Heartbeat(w.Context(), "g", member), nil)
		w.expectOutcome(w.try(b, member, 50), nil)

		w.remake("t")
		b.kill()
		b = w.start(sighted)
		w.expect(b, -1)
		time.Sleep(5 * time.Second) // until it has the group
		w.expectOutcome(b.Heartbeat(w.Context(), "g", member), kerr.RebalanceInProgress)
		w.expectOutcome(w.try(b, member, 100), kerr.RebalanceInProgress)
		w.expect(b, -1)

		must(b.Leave(w.Context(), "g", []membership.Caller{member}))
		w.expectOutcome(w.try(b, w.shareOut(b, []int32{0})[0], 3), nil)
	})
}

func TestAnIncrementalMemberCommitsForATopicThatWasMadeAgainOnlyOnceItIsGivenThat(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		conn, member := b.connect(), membership.Caller{MemberID: "a"}
		reply := must(b.ConsumerHeartbeat(w.Context(), "g", conn, membership.HeartbeatRequest{Caller: member, RebalanceTimeout: time.Minute, Topics: []string{"t"}}))
		member.Generation = reply.Epoch
		w.remake("t")
		w.expectOutcome(w.try(b, member, 100), kerr.UnknownTopicOrPartition)
		w.expect(b, -1)

		for range 3 {
			owned := membership.Partitions{}
			maps.Copy(owned, reply.Assigned)
			reply = must(b.ConsumerHeartbeat(w.Context(), "g", conn, membership.HeartbeatRequest{Caller: member, RebalanceTimeout: -1, Owned: owned, Retell: true}))
			member.Generation = reply.Epoch
		}
		w.expectOutcome(w.try(b, member, 3), nil)
	})
}

func TestAnIncrementalMemberThatIsOlderThanItsTopicCommitsAllThatItHasRead(t *testing.T) {
	for _, partitions := range []int32{1, 4} { // of one, a member is left with none
		simulate(t, func(w *world) {
			b := w.start(sighted)
			conn, replies := b.connect(), map[string]membership.HeartbeatResponse{}
			caller := func(id string) membership.Caller {
				return membership.Caller{MemberID: id, Generation: replies[id].Epoch}
			}
			beat := func(ids ...string) {
				for _, id := range ids {
					req := membership.HeartbeatRequest{Caller: caller(id), RebalanceTimeout: time.Minute, Topics: []string{"late"}, Owned: membership.Partitions{}, Retell: true}
					maps.Copy(req.Owned, replies[id].Assigned)
					replies[id] = must(b.ConsumerHeartbeat(w.Context(), "g", conn, req))
					time.Sleep(2 * time.Second)
				}
			}
			beat("a")
			must(w.topics.Create(w.Context(), topic.Spec{Name: "late", Partitions: partitions}))
			beat("a", "a", "a", "b", "a", "a", "b", "a", "b")
			late := w.topics.Current().ByName("late").ID
			if first, second := len(replies["a"].Assigned[late]), len(replies["b"].Assigned[late]); first+second != int(partitions) || first > second+1 {
				w.Fatalf("the members hold %d and %d partitions of %d", first, second, partitions)
			}

			var offsets []Offset
			for index := range partitions {
				offsets = append(offsets, Offset{Partition{"late", index}, groupstore.Offset{At: 10}})
			}
			for _, id := range []string{"a", "b"} {
				w.expectOutcome(errors.Join(must(b.Commit(w.Context(), "g", conn, caller(id), offsets))...), nil)
			}
		})
	}
}

func TestACooperativeMemberCommitsNoOldOffsetForARecreatedTopic(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member := w.shareOut(b, []int32{0})[0]
		w.remake("t")
		w.events = 200
		w.expectOutcome(w.try(b, member, 100), kerr.RebalanceInProgress)

		// As the leader, it gives itself the partition in each round.
		rejoin := func(holds ...int32) (topics int) {
			join := joinAs(member.MemberID)
			join.ProtocolType = "consumer"
			owned := []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: "t", Partitions: holds}}
			metadata := kmsg.ConsumerMemberMetadata{Version: 1, Topics: []string{"t"}, OwnedPartitions: owned}
			join.Protocols = []membership.Protocol{{Name: "cooperative-sticky", Metadata: metadata.AppendTo(nil)}, {Name: "p"}}
			member.Generation = b.Join(w.Context(), "g", join).Generation
			share := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "t", Partitions: []int32{0}}}}
			synced := b.Sync(w.Context(), "g", membership.Sync{Caller: member, Assignments: map[string][]byte{member.MemberID: share.AppendTo(nil)}})
			w.expectOutcome(synced.Err, nil)
			must(0, share.ReadFrom(synced.Assignment))
			return len(share.Topics)
		}
		for range 2 { // the first reply may be lost
			if rejoin(0) != 0 {
				w.Fatal("it keeps the partition, and so its position in the deleted topic")
			}
			w.expectOutcome(w.try(b, member, 100), kerr.RebalanceInProgress)
			w.expect(b, -1)
		}
		if rejoin() != 1 || rejoin(0) != 1 {
			w.Fatal("it has let go, and does not get the new topic for good")
		}
		w.expectOutcome(w.try(b, member, 3), nil)
	})
}

// librdkafka says what it holds only when that changes, and it never took a topic that it could not look up.
func TestAMemberThatNeverTookADeletedTopicGetsTheRecreatedOne(t *testing.T) {
	for _, took := range []bool{false, true} {
		simulate(t, func(w *world) {
			b := w.start(sighted)
			conn, member := b.connect(), membership.Caller{MemberID: "a"}
			reply := must(b.ConsumerHeartbeat(w.Context(), "g", conn, membership.HeartbeatRequest{Caller: member, RebalanceTimeout: time.Minute, Topics: []string{"t"}}))
			beat := func(owned membership.Partitions) {
				member.Generation = reply.Epoch
				reply = must(b.ConsumerHeartbeat(w.Context(), "g", conn, membership.HeartbeatRequest{Caller: member, RebalanceTimeout: -1, Owned: owned, Retell: true}))
			}
			if took {
				beat(reply.Assigned) // so it must let go first, and make its last commit
			}
			w.remake("t")
			beat(nil)
			beat(nil)
			if given := len(reply.Assigned) > 0; given == took {
				w.Errorf("it had taken the old topic: %v, and is given %v", took, reply.Assigned)
			}
		})
	}
}

func TestAStaticMemberThatRestartsBetweenTwoCooperativeRoundsBeginsTheSecond(t *testing.T) {
	for kept, rebalances := range map[int]bool{2: true, 4: false} {
		simulate(t, func(w *world) {
			b := w.start(sighted)
			all := []int32{0, 1, 2, 3}
			start := func(owned []int32) membership.Reply {
				join := joinAs("")
				join.ProtocolType, join.InstanceID = "consumer", "static"
				metadata := kmsg.ConsumerMemberMetadata{Version: 1, Topics: []string{"t"}, OwnedPartitions: []kmsg.ConsumerMemberMetadataOwnedPartition{{Topic: "t", Partitions: owned}}}
				join.Protocols[0].Metadata = metadata.AppendTo(nil)
				return b.Join(w.Context(), "g", join)
			}
			first := start(all)
			share := kmsg.ConsumerMemberAssignment{Topics: []kmsg.ConsumerMemberAssignmentTopic{{Topic: "t", Partitions: all[:kept]}}}
			caller := membership.Caller{MemberID: first.MemberID, Generation: first.Generation}
			w.expectOutcome(b.Sync(w.Context(), "g", membership.Sync{Caller: caller, Assignments: map[string][]byte{first.MemberID: share.AppendTo(nil)}}).Err, nil)
			if rebalanced := start(nil).Generation > first.Generation; rebalanced != rebalances {
				w.Errorf("it was to keep %d partitions of 4, and its restart has rebalanced the group: %v", kept, rebalanced)
			}
		})
	}
}

func TestAStandbyThatCommitsAllThatItHasReadIsNotRefused(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, nil, []int32{0})
		standby, owner := members[0], members[1]
		w.commit(b, owner, 80)
		// This one would not even move the offset.
		w.expectOutcome(w.try(b, standby, 80), nil)
		w.commit(b, owner, 90)
		w.expectOutcome(w.try(b, standby, 80), nil)
		w.expect(b, 90)
	})
}

func TestARepeatedCommitForALostPartitionIsConfirmedAndUndoesNothing(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, []int32{0}, nil)
		w.commit(b, members[0], 10)
		w.shareAmong(b, members, nil, []int32{0})
		w.commit(b, members[1], 80)
		w.expectOutcome(w.try(b, members[0], 10), nil)
		w.expect(b, 80)

		// Between two cooperative rounds it is nobody's.
		w.shareAmong(b, members, nil, nil)
		w.expectOutcome(w.try(b, members[0], 10), nil)
		w.expect(b, 80)

		w.shareAmong(b, members, nil, []int32{0})
		b.kill()
		b = w.start(sighted)
		w.commit(b, members[0], 10)
		w.expect(b, 80)

		// With the partition back, it is a rewind.
		w.shareAmong(b, members, []int32{0}, nil)
		w.commit(b, members[0], 10)
		w.expect(b, 10)
	})
}

func TestAnIncrementalMemberThatHasLetGoCommitsNoOldOffsetForARecreatedTopic(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		conn, member := b.connect(), membership.Caller{MemberID: "a"}
		reply := must(b.ConsumerHeartbeat(w.Context(), "g", conn, membership.HeartbeatRequest{Caller: member, RebalanceTimeout: time.Minute, Topics: []string{"t"}}))
		member.Generation = reply.Epoch
		old := w.topics.Current().ByName("t").ID
		w.remake("t")
		w.expectOutcome(w.try(b, member, 100), kerr.UnknownTopicOrPartition)

		for range 3 {
			owned := membership.Partitions{}
			maps.Copy(owned, reply.Assigned)
			reply = must(b.ConsumerHeartbeat(w.Context(), "g", conn, membership.HeartbeatRequest{Caller: member, RebalanceTimeout: -1, Owned: owned, Retell: true}))
			member.Generation = reply.Epoch
		}
		if len(reply.Assigned[old]) > 0 {
			w.Fatalf("it still holds the deleted topic: %v", reply.Assigned)
		}
		w.expectOutcome(w.try(b, member, 100), kerr.UnknownTopicOrPartition)
		w.expect(b, -1)

		w.events = 100 // and it has read them
		w.expectOutcome(w.try(b, member, 100), nil)
		w.expect(b, 100)
	})
}

// Its application has yet to read the new topic. One that had read it as far would send the same.
func TestAnApplicationCommitsNoOldOffsetForARecreatedTopicThatIsAsLong(t *testing.T) {
	var verdict error
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, []int32{0})
		w.commit(b, members[0], 100)
		w.remake("t")
		w.shareAmong(b, members, []int32{0})
		w.expectOutcome(w.try(b, members[0], 100), kerr.UnknownTopicOrPartition)
		w.events = 200
		if w.try(b, members[0], 100) == nil {
			verdict = errors.New("the group has offset 100 for a topic that it has not read")
		}
	})
	knownbug.Shows(t, verdict)
}

// It had read further than it had committed when it lost the partition.
func TestAStandbyWithAnOffsetThatItNeverCommittedIsNotRefusedForGood(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		members := w.shareOut(b, []int32{0}, nil)
		w.commit(b, members[0], 10)
		w.shareAmong(b, members, nil, []int32{0})
		w.commit(b, members[1], 80)
		w.expectOutcome(w.try(b, members[0], 12), nil)
		w.expect(b, 12)

		// From now on that is a repeat.
		w.commit(b, members[1], 90)
		w.expectOutcome(w.try(b, members[0], 12), nil)
		w.expect(b, 90)
	})
}

func TestARepeatedCommitForATopicThatNobodySubscribesToIsStored(t *testing.T) {
	simulate(t, func(w *world) {
		w.createTopic("side")
		b := w.start(sighted)
		members, side := w.shareOut(b, []int32{0}, nil), Partition{"side", 0}
		for i, at := range []int64{100, 50, 100, 200, 100} {
			each := must(b.Commit(w.Context(), "g", b.connect(), members[i%2], []Offset{{side, groupstore.Offset{At: at}}}))
			if got := must(b.Fetch(w.Context(), "g", []Partition{side}))[0].At; each[0] != nil || got != at {
				w.Fatalf("a commit of %d gives %v, and the offset is %d", at, each[0], got)
			}
		}
	})
}

func TestARepeatForALostPartitionUndoesNothingWhileItsTopicHasNoSubscriber(t *testing.T) {
	for _, newCoordinator := range []bool{false, true} {
		simulate(t, func(w *world) {
			w.createTopic("side")
			b := w.start(sighted)
			members := w.shareOut(b, []int32{0}, nil)
			w.commit(b, members[0], 10)
			w.shareAmong(b, members, nil, []int32{0})
			w.commit(b, members[1], 80)
			w.shareTopic(b, "side", members, nil, nil)
			w.commit(b, members[0], 10)
			w.expect(b, 80)
			if newCoordinator {
				b.kill()
				b = w.start(sighted)
			}
			w.commit(b, members[0], 10)
			w.expect(b, 80)

			// Once it has committed something else, that is no repeat.
			for _, at := range []int64{20, 10} {
				w.commit(b, members[0], at)
				w.expect(b, at)
			}
		})
	}
}

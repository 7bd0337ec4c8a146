package group

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/membership"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func offsetIn(partition int32, at int64) []Offset {
	return []Offset{{Partition{"t", partition}, groupstore.Offset{At: at}}}
}

// seek commits as a client does that seeks one partition after another.
func (w *world) seek(b *broker, conn Connection, who membership.Caller, partition int32, at int64) error {
	commit := Commit{Caller: who, Offsets: offsetIn(partition, at), Connection: conn, Arrived: time.Now(), SeeksOneByOne: true}
	_, err := b.carryOut(w.Context(), "g", commit)
	return err
}

// A logObject is what the catalog log has of the groups.
type logObject struct {
	*catalog.Memory
	heads []catalog.Item // with their first revisions
}

// copyOfGroups returns what the catalog log would have if it had just caught up.
func (w *world) copyOfGroups() logObject {
	view := must(w.catalog.Read(w.Context(), catalog.Latest, groupstore.Keys, groupstore.HeadKeys))
	copied := logObject{catalog.NewMemory(), view.Ranges[1]}
	for _, item := range view.Ranges[0] {
		must(copied.Commit(w.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(item.Key, item.Value)}}))
	}
	return copied
}

// expectRestored checks the offsets that a restore from a copy, and from the offset records that are stored by now, gives the partitions of "t".
func (w *world) expectRestored(copied logObject, want string) {
	w.Helper()
	era, _ := w.brokers[0].cfg.Cluster.CurrentEra()
	recorded, _, err := groupstore.ReadOffsetRecords(w.Context(), w.store, era, copied.heads)
	w.expectOutcome(err, nil)
	restored, topics := catalog.NewMemory(), w.topics.Current()
	endless := func(groupstore.Partition) (int64, bool) { return math.MaxInt64, true }
	must(groupstore.Carry(w.Context(), copied, restored, topics, "g", recorded.Groups["g"], 0, endless))
	offsets := must(groupstore.Read(w.Context(), restored, "g")).Offsets

	var got []string
	for index := range int32(4) {
		switch offset, has := offsets.Get(groupstore.Partition{Topic: topics.ByName("t").ID, Index: index}); {
		case !has:
			got = append(got, "none")
		case offset == groupstore.LogStart:
			got = append(got, "start")
		default:
			got = append(got, fmt.Sprint(offset.At))
		}
	}
	if strings.Join(got, " ") != want {
		w.Errorf("a restore gives %v, want %s", got, want)
	}
}

// readTo100 returns a member that has committed 100 in each partition.
func (w *world) readTo100(b *broker) (membership.Caller, Connection) {
	member, conn := w.form(b, "g", 1)[0], b.connect()
	for partition := range int32(4) {
		must(b.Commit(w.Context(), "g", conn, member, offsetIn(partition, 100)))
	}
	return member, conn
}

func TestTheRewindsOfARunNeedOnlyTheirOffsetRecordsAndARestoreHasThemAll(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		w.recordStore = w.store
		b := w.start(sighted)
		member, conn := w.readTo100(b)
		stall()
		bucket := w.copyOfGroups()
		for partition, want := range []string{"10 100 100 100", "10 11 100 100", "10 11 12 100", "10 11 12 13"} {
			w.expectOutcome(w.seek(b, conn, member, int32(partition), int64(10+partition)), nil)
			w.expectRestored(bucket, want)
		}
	})
}

func TestARestoreStartsATopicThatAnEarlierReleaseWasRewindingAtItsLogStart(t *testing.T) {
	simulate(t, func(w *world) {
		w.readTo100(w.start(sighted))
		bucket, topics := w.copyOfGroups(), w.topics.Current()
		stored := must(groupstore.Read(w.Context(), bucket, "g"))
		stored.SetSeeks(groupstore.Seeks{Running: true, Rewinding: topics.ByName("t").ID})
		must(stored.Save(topics, 0, func(write groupstore.Write) (catalog.Revision, error) {
			result, err := bucket.Commit(w.Context(), catalog.Txn{Then: write.Then})
			return result.Revision, err
		}))
		w.expectRestored(bucket, "start start start start")
	})
}

func TestNoRewindIsConfirmedBeforeTheBucketHasIt(t *testing.T) {
	for confirmed := range int32(4) {
		simulate(t, func(w *world) {
			stall, _ := w.record()
			b := w.start(sighted)
			member, conn := w.readTo100(b)
			for partition := range confirmed {
				w.expectOutcome(w.seek(b, conn, member, partition, 10), nil)
			}
			stall()
			for partition := confirmed; partition < 4; partition++ {
				w.expectOutcome(w.seek(b, conn, member, partition, 10), ErrNotDurable)
			}
		})
	}
}

func TestARunThatIsNotEndedLeavesNoMark(t *testing.T) {
	for name, after := range map[string]func(*world, *broker){
		"its client falls silent": func(*world, *broker) { time.Sleep(3 * SeekGap) },
		"its coordinator dies": func(w *world, b *broker) {
			b.kill()
			w.expect(w.start(sighted), 10)
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				b := w.start(sighted)
				member, conn := w.readTo100(b)
				for partition := range int32(3) {
					w.expectOutcome(w.seek(b, conn, member, partition, 10), nil)
				}
				after(w, b)
				w.expectRestored(w.copyOfGroups(), "10 10 10 100")
				if head := must(groupstore.Heads(w.Context(), w.catalog, "g"))["g"]; head.Seeks.Running {
					w.Error("the run would still keep its group at a drained broker")
				}
			})
		})
	}
}

func TestOtherClientsRewindsAllWaitForTheBucket(t *testing.T) {
	simulate(t, func(w *world) {
		stall, _ := w.record()
		b := w.start(sighted)
		member, conn := w.readTo100(b)
		for partition := range int32(3) {
			must(b.Commit(w.Context(), "g", conn, member, offsetIn(partition, 10)))
		}
		stall()
		_, err := b.Commit(w.Context(), "g", conn, member, offsetIn(3, 10))
		w.expectOutcome(err, ErrNotDurable)
	})
}

func TestAMemberMayGoBackAtOnceAfterEveryReconnectAndKeepsItsGeneration(t *testing.T) {
	simulate(t, func(w *world) {
		b := w.start(sighted)
		member, conn := w.readTo100(b)
		for range 3 {
			w.expectOutcome(w.tryOver(b, conn, member, 9), nil)
			conn = b.connect()
			w.expectOutcome(w.seek(b, conn, member, 0, 5), nil)
			w.expectOutcome(b.Heartbeat(w.Context(), "g", member), nil)
		}
	})
}

// afterARestart returns a member that has reconnected and committed 9, and the next process of its coordinator.
func (w *world) afterARestart() (*broker, membership.Caller) {
	a := w.start(sighted)
	member := w.form(a, "g", 1)[0]
	w.commit(a, member, 9)
	a.kill()
	b := w.start(sighted)
	w.expect(b, 9)
	return b, member
}

func TestSeekThatIsAMembersFirstWordToItsNextCoordinatorIsTaken(t *testing.T) {
	simulate(t, func(w *world) {
		b, member := w.afterARestart()
		w.expectOutcome(w.seek(b, b.connect(), member, 0, 5), nil)
		w.expect(b, 5)
	})
}

func TestKafkaJSCarriesOnInItsGenerationAtItsNextCoordinator(t *testing.T) {
	simulate(t, func(w *world) {
		b, member := w.afterARestart()
		w.expectOutcome(b.Heartbeat(w.Context(), "g", member), nil)
	})
}

// seekOverAnOlderConnection has the last of some members commit 9. The first
// then seeks over a connection that was open before the group moved.
func seekOverAnOlderConnection(t *testing.T, size int) {
	simulate(t, func(w *world) {
		a := w.start(sighted)
		members := w.form(a, "g", size)
		b := w.start(sighted)
		old := b.connect()
		w.commit(a, members[size-1], 9)
		a.kill()
		w.expect(b, 9)
		w.expectOutcome(w.seek(b, old, members[0], 0, 5), nil)
		w.expect(b, 5)
	})
}

func TestSeekOverAnOlderConnectionIsTakenThoughKafkaJSHasItsOwnAssignerAndClientID(t *testing.T) {
	seekOverAnOlderConnection(t, 1)
}

func TestSeekOverAnOlderConnectionIsTakenThoughAnotherMemberHadReconnected(t *testing.T) {
	seekOverAnOlderConnection(t, 2)
}

// KafkaJS would drop the seek, and report success.
func TestTheNextSeekOfARunOutlastsAStallOfTheCatalog(t *testing.T) {
	for name, stall := range map[string]func(w *world, b *broker) (asked *broker){
		"a monitor's read has failed, and dropped the group": func(w *world, b *broker) *broker {
			b.link.CutOff(true)
			time.AfterFunc(12*time.Second, func() { b.link.CutOff(false) })
			_, _ = b.FetchAll(w.Context(), "g")
			return b
		},
		"another broker has the group": func(w *world, _ *broker) *broker { return w.start(sighted) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(w *world) {
				first := w.start(sighted)
				member, _ := w.readTo100(first)
				b := stall(w, first)
				commit := Commit{Caller: member, Offsets: offsetIn(0, 10), Connection: b.connect(), Arrived: time.Now(), SeeksOneByOne: true, Positioning: true}
				_, err := b.carryOut(w.Context(), "g", commit)
				w.expectOutcome(err, nil)
				w.expect(first, 10)
			})
		})
	}
}

func TestARunOfSeeksOutlastsItsOnlyMembersRejoin(t *testing.T) {
	simulate(t, func(w *world) {
		w.record()
		b := w.start(sighted)
		seek := seekOfKafkaJS
		seek.Caller, seek.Connection = w.form(b, "g", 1)[0], b.connect()
		send := func(commit Commit, partition int32) error {
			commit.Offsets, commit.Arrived = offsetIn(partition, 9), time.Now()
			_, err := b.carryOut(w.Context(), "g", commit)
			return err
		}
		w.expectOutcome(send(seek, 0), nil)

		w.expectOutcome(b.Renew(w.Context(), "g"), nil)
		joined := b.Join(w.Context(), "g", joinAs(seek.MemberID))
		if joined.Generation == seek.Generation {
			t.Fatal("the generation has not changed")
		}
		w.expectOutcome(send(seek, 1), nil)

		// The old generation is good for nothing else.
		ordinary := seek
		ordinary.Positioning = false
		w.expectOutcome(send(ordinary, 2), kerr.IllegalGeneration)
		older := seek
		older.Generation--
		w.expectOutcome(send(older, 2), kerr.IllegalGeneration)
	})
}

package sim

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
)

// withoutLogObjects runs a test in which the catalog log stands still, once as the catalog is lost and once as it is
// rolled back to the beginning. The group "g" is at offset 1 then, and the topic "t" has "a".
func withoutLogObjects(t *testing.T, prepare func(*testing.T, *world), test func(t *testing.T, w *world, x *transactor, lose func())) {
	for _, name := range []string{"restored", "rolled back"} {
		t.Run(name, func(t *testing.T) {
			transactionScript(t, func(t *testing.T, w *world, x *transactor) {
				prepare(t, w)
				w.compactors()[0].process().kill()
				x.write("t", "a").stage(1).commit()
				time.Sleep(time.Minute)
				w.holdBackAllButEventsAndOffsetRecords()
				earlier := catalogtest.Copy(t, w.catalog)

				test(t, w, x, func() {
					if name == "restored" {
						w.loseAndRestoreCatalog()
					} else {
						w.end()
						w.catalog = earlier
						w.link = earlier
					}
					w.restartAll(w.nodes)
					time.Sleep(rejoinTime)
				})
			})
		})
	}
}

// holdBackAllButEventsAndOffsetRecords stops log objects, and the stamps by which the bucket would ask for a restore.
func (w *world) holdBackAllButEventsAndOffsetRecords() {
	for _, n := range w.nodes {
		p := n.process()
		p.store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) error {
			inFolder := func(folder string) bool { return strings.HasPrefix(c.Name, folder) }
			held := c.Op == objstore.OpPut && slices.ContainsFunc([]string{cataloglog.Folder, cluster.Folder, chain.Folder + "stamps/"}, inFolder)
			if held && !sleep(ctx, time.Hour) || p.dead.Load() {
				return errDead
			}
			return do()
		})
	}
}

func asItIs(*testing.T, *world) {}

func TestATransactionWaitsForNoLogObjectAndOutlivesTheCatalogWhole(t *testing.T) {
	withoutLogObjects(t, asItIs, func(t *testing.T, w *world, x *transactor, lose func()) {
		x.write("t", "b").stage(9).abort()
		open := w.newTransactor(t, "new", 15*time.Minute)
		x.write("t", "c").stage(2)
		open.write("t", "d")
		x.commit()
		lose()

		w.wantGroupOffset(t, 2, nil)
		w.wantEverywhere(t, "a c")
		open.stage(3).commit()
		w.wantGroupOffset(t, 3, nil)
		w.wantEverywhere(t, "a c d")
	})
}

func TestAnOpenTransactionKeepsItsOffsetsThroughTheLossOfTheCatalog(t *testing.T) {
	withoutLogObjects(t, asItIs, func(t *testing.T, w *world, x *transactor, lose func()) {
		x.write("t", "b").stage(2)
		lose()
		w.wantGroupOffset(t, -1, kerr.UnstableOffsetCommit)
		x.commit()
		w.wantGroupOffset(t, 2, nil)
		w.wantEverywhere(t, "a b")
	})
}

func TestATransactionsOffsetsWaitForTheBucketWhateverTheGroupsDurability(t *testing.T) {
	quick := func(t *testing.T, w *world) { w.setQuickCommits(t) }
	withoutLogObjects(t, quick, func(t *testing.T, w *world, x *transactor, lose func()) {
		x.write("t", "b", "c").stage(2).commit()
		x.stage(3)
		coordinator := w.find(t, 0)
		store := w.nodes[coordinator].process().store
		store.SetFaults(objstore.Faults{FailBefore: 1})
		x.want(x.stageOver(w.dialRaw(t, coordinator), 3), kerr.CoordinatorNotAvailable)
		store.SetFaults(calmStore)

		x.abort()
		lose()
		w.wantGroupOffset(t, 2, nil)
	})
}

// The later of two wins, as in Kafka. A commit from outside is routine only as the next step over its connection.
func TestPlainAndStagedOffsetsKeepTheirOrderThroughTheLossOfTheCatalog(t *testing.T) {
	for name, c := range map[string]struct {
		play func(x *transactor, plain func(int64))
		want int64
	}{
		"staged last":    {func(x *transactor, plain func(int64)) { plain(5); x.stage(3).commit() }, 3},
		"aborted last":   {func(x *transactor, plain func(int64)) { plain(5); x.stage(7).abort() }, 5},
		"plain last":     {func(x *transactor, plain func(int64)) { x.stage(7).commit(); plain(8) }, 8},
		"plain between":  {func(x *transactor, plain func(int64)) { x.stage(7); plain(5); x.commit() }, 5},
		"a plain repeat": {func(x *transactor, plain func(int64)) { x.stage(7); plain(1); x.commit() }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var plain func(int64)
			connect := func(t *testing.T, w *world) {
				conn := w.dialRaw(t, w.find(t, 0))
				plain = func(offset int64) {
					reply := askRaw[*kmsg.OffsetCommitResponse](conn, &kmsg.OffsetCommitRequest{Version: 2, Group: "g", Generation: -1, Topics: []kmsg.OffsetCommitRequestTopic{
						{Topic: "t", Partitions: []kmsg.OffsetCommitRequestTopicPartition{{Offset: offset}}},
					}})
					must(0, kerr.ErrorForCode(reply.Topics[0].Partitions[0].ErrorCode))
				}
				plain(1)
			}
			withoutLogObjects(t, connect, func(t *testing.T, w *world, x *transactor, lose func()) {
				x.write("t", strings.Fields("b c d e f g h")...).commit() // a restore gives no offset beyond the end
				c.play(x, plain)
				w.wantGroupOffset(t, c.want, nil)
				lose()
				w.wantGroupOffset(t, c.want, nil)
			})
		})
	}
}

func TestAMemberStagesNoOffsetOfADeletedTopicInTheRecreatedOne(t *testing.T) {
	script(t, calm, func(t *testing.T, w *world) {
		remove := w.create(topic.Spec{Name: "t", Partitions: 1})
		x := w.newTransactor(t, "x", time.Minute)
		member := x.newReader("member").awaitPartition().poll()
		member.stage(member.epoch, nil)
		x.commit()

		remove()
		w.create(topic.Spec{Name: "t", Partitions: 1})
		time.Sleep(time.Second)
		member.awaitPartition().poll().awaitPartition().poll()
		member.stage(member.epoch, kerr.UnknownTopicOrPartition)
	})
}

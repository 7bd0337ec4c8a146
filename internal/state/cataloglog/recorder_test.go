package cataloglog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cataloglog/logtest"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
	"github.com/tarnhq/tarn/test/knownbug"
)

var (
	sample = &LogObject{
		Cluster: cluster.Identity{ID: "0123456789abcdef", Epoch: 2, Bound: true, Restore: "89abcdef"},
		Level:   1, Revision: 9, Since: 5, TakenMs: 1_700_000_000_000,
		Items: []catalog.Item{{Key: "old", Revision: 5}, {Key: "new", Revision: 9, Value: []byte("value")}},
	}
	sampleCatalogLog = &LogObject{
		Cluster: sample.Cluster, Level: 2, Revision: 9, Since: 5, Follows: 7, TakenMs: sample.TakenMs,
		Items: sample.Items, Log: []catalog.Item{{Key: "entry", Revision: 4, Value: []byte("logged")}},
	}
	sampleAnchor  = claims.Anchor{Era: 2<<48 | 6, Horizon: 300, Heads: map[lane.Band]claims.Head{3: {Position: 300, Term: 200}, 70: {Position: 1, Term: 1}}}
	sampleEntries = &LogObject{
		Cluster: sample.Cluster, Level: 4, Revision: 9, Since: 7, Follows: 7, TakenMs: sample.TakenMs,
		Log: sampleCatalogLog.Log, Anchor: &sampleAnchor, OnlyEntries: true,
	}
	sampleEntriesCursor = entriesCursor{Anchor: sampleAnchor, newest: 9}
	sampleCursor        = cursor{level: 2, through: 11, newest: 9, previous: 7, listed: 2, owed: []string{"bad"}, sound: 6}
)

func TestWhatIsStoredCanStillBeRead(t *testing.T) {
	for name, want := range map[string]*LogObject{"image.golden": sample, "image-v2.golden": sampleCatalogLog, "image-v4.golden": sampleEntries} {
		if got := must(Decode(golden.File(t, name, want.Encode()))); !reflect.DeepEqual(got, want) {
			t.Errorf("%+v", got)
		}
	}
	if got := must(decodeCursor(golden.File(t, "cursor.golden", sampleCursor.encode()))); !reflect.DeepEqual(got, sampleCursor) {
		t.Errorf("%+v", got)
	}
	if got := must(decodeEntriesCursor(golden.File(t, "entries-cursor.golden", sampleEntriesCursor.encode()))); !reflect.DeepEqual(got, sampleEntriesCursor) {
		t.Errorf("%+v", got)
	}
	golden.Equal(t, "holder.golden", holderFormat.Marshal(holder{Node: "n", Through: 11, Stalls: 1}))
	golden.Equal(t, "through.golden", throughFormat.Marshal(catalog.Revision(11)))
}

func FuzzDecode(f *testing.F) {
	f.Add(sample.Encode())
	f.Add(sampleCatalogLog.Encode())
	f.Add(sampleEntries.Encode())
	f.Add(must(entriesCursorFormat.Open(sampleEntriesCursor.encode())))
	f.Add(EncodePart(sampleCatalogLog.Log))
	f.Add(must(cursorFormat.Open(sampleCursor.encode())))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Decode(data)
		_, _ = DecodePart(data)
		for version := range byte(4) {
			if obj, err := decodePayload(data, version+1); err == nil && !reflect.DeepEqual(must(decode(obj.Encode())), obj) {
				t.Errorf("%+v changes when it is stored", obj)
			}
		}
		if c, err := decodeEntriesCursor(entriesCursorFormat.Seal(data)); err == nil && !reflect.DeepEqual(must(decodeEntriesCursor(c.encode())), c) {
			t.Errorf("%+v changes when it is stored", c)
		}
		if c, err := decodeCursor(cursorFormat.Seal(data)); err == nil && !reflect.DeepEqual(must(decodeCursor(c.encode())), c) {
			t.Errorf("%+v changes when it is stored", c)
		}
	})
}

// recordedChange returns the last that a restore would have, or zero.
func (s *scene) recordedChange() catalog.Revision {
	if items := s.find().Root.In(catalog.Key(logtest.ChangedKey)); len(items) > 0 {
		return items[0].Revision
	}
	return 0
}

// Some of the Recorders stall between reading the catalog and storing what they read.
func TestRecordersThatTakeTurnsAndOverlapAlwaysLeaveAWholeLogObject(t *testing.T) {
	const steps = 400
	s, random := newScene(t), rand.New(rand.NewPCG(1, 2))
	nodes := []*node{s.node(false), s.node(false), s.node(false), s.node(false)}
	watched := catalog.Prefix("quotas/unheard-of/") // a new kind of key in a known family needs no mention
	var stalled []func()
	for step := range steps {
		key := fmt.Sprint(watched.Start, random.IntN(30))
		s.Write(s.Member, []catalog.Op{catalog.Put(key, logtest.Value(step)), catalog.Delete(catalog.Key(key))}[random.IntN(2)])
		id := lane.Band(random.IntN(3))
		if random.IntN(2) == 0 {
			s.Append(s.Member, id)
		}
		s.Tick(5)

		n := nodes[min(random.IntN(12), len(nodes)-1)]
		switch random.IntN(10) {
		case 0:
			must(0, n.backUp(s.Ctx, false))
		case 1:
			stored := must(n.readCursor(s.Ctx))
			if d := must(n.read(s.Ctx, stored.cursor)); d.news {
				stalled = append(stalled, func() {
					must(0, n.Recorder.store(s.Ctx, d.logObject))
					must(0, n.confirm(s.Ctx, d.next, stored.revision))
				})
			}
			if d := must(n.readEntries(s.Ctx)); len(d.logObject.Log) > 0 {
				stalled = append(stalled, func() {
					must(0, n.storeEntries(s.Ctx, d))
					must(0, n.confirmEntries(s.Ctx, d))
				})
			}
			continue
		case 2:
			if len(stalled) > 0 {
				stalled[0]()
				stalled = stalled[1:]
			}
		}
		must(0, n.Record(s.Ctx))
		found := s.find()
		got, want := found.Root.In(watched), must(s.Catalog.Read(s.Ctx, catalog.Latest, watched)).Ranges[0]
		if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) || len(found.Damaged) > 0 {
			t.Fatalf("step %d: found %v in place of %v; %v", step, got, want, found.Damaged)
		}
		if s.recorded(id) != s.Heads[id] {
			t.Fatalf("step %d: the bucket has %d of %d entries", step, s.recorded(id), s.Heads[id])
		}
	}
	all := must(list(s.Ctx, s.Store))
	if backups := slices.DeleteFunc(slices.Clone(all), func(s source) bool { return !s.isBackup() }); len(backups) != keptBackups || len(all) > 80 {
		t.Errorf("%d log objects are kept, and %d are backups", len(all), len(backups))
	}
}

func (s *scene) wantAllSound() {
	s.T.Helper()
	for f := range fetch(s.Ctx, s.Store, must(list(s.Ctx, s.Store))) {
		for item := range must(f.logObject, f.err).values() {
			if err := check(item); err != nil && len(item.Value) > 0 {
				s.T.Errorf("%s: %v", f.object, err)
			}
		}
	}
}

// One bad byte in a topic's value was once copied into every log object, and no restore worked.
func TestAValueThatRotsIsNotCopiedAndItsSoundCopyIsKept(t *testing.T) {
	s := newScene(t)
	n := s.node(true)
	must(0, n.backUp(s.Ctx, false))
	must(0, n.Record(s.Ctx))
	s.Rot(topic.Key("t").Start, true)
	for step := range 10 {
		s.Write(s.Member, catalog.Put("schemas/k", logtest.Value(step)))
		must(0, n.Record(s.Ctx))
		if err := n.backUp(s.Ctx, false); !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(err.Error(), topic.Key("t").Start) {
			t.Fatal(err)
		} else {
			must(0, n.handle(s.Ctx, err))
		}
	}
	if _, _, err := Save(s.Ctx, n.member, s.Store); !errors.Is(err, envelope.ErrCorrupt) {
		t.Error(err)
	}
	s.wantAllSound()
	found := s.find()
	if topics, _, err := found.Root.Tables(); err != nil || topics.ByName("t") == nil || !bytes.Equal(found.Root.In(catalog.Key("schemas/k"))[0].Value, logtest.Value(9)) {
		t.Errorf("%v", err)
	}
	if testutil.ToFloat64(n.damaged) == 0 {
		t.Error("nothing is alerted")
	}
}

func TestLogObjectsGoOnWhileNoBackupCanBeTaken(t *testing.T) {
	s := newScene(t)
	file := must(Take(s.Ctx, s.Catalog))
	must(must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet)).Create(s.Ctx, topic.Spec{Name: "late", Partitions: 1}))
	must(s.Catalog.Commit(s.Ctx, catalog.Txn{Parts: []catalog.Part{lane.Band(0).Append(0, [][]byte{[]byte("damaged")})}}))

	n := s.node(true)
	if err := n.backUp(s.Ctx, false); !errors.Is(err, envelope.ErrCorrupt) {
		t.Fatalf("a backup with a damaged entry: %v", err)
	}
	must(0, n.Record(s.Ctx))
	found := must(Find(s.Ctx, s.Store, s.Member.Identity().ID, file))
	if topics, _, err := found.Root.Tables(); err != nil || len(topics.All()) != 2 {
		t.Errorf("%v, %v", topics, err)
	}
}

func TestANewValueThatIsDamagedIsOwedUntilItCanBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		await := func(band lane.Band) error {
			time.Sleep(2 * slowEntriesEvery)
			if got := s.recorded(band); got != s.Heads[band] {
				return fmt.Errorf("the bucket has %d of %d entries", got, s.Heads[band])
			}
			return nil
		}
		s.Append(n.member, 0)
		must(0, await(0))

		// A damaged entry holds up its own band, and no other.
		bad := lane.Band(0).After(s.Heads[0]).Start
		s.Rot(bad, true)
		s.Append(n.member, 0)
		s.Append(n.member, 0)
		s.Append(n.member, 1)
		if await(0) == nil || await(1) != nil {
			t.Error("the wrong band is held up")
		}
		before := s.Store.Objects(Folder)
		if time.Sleep(2 * slowEntriesEvery); !slices.Equal(before, s.Store.Objects(Folder)) {
			t.Error("the damaged entry is news again and again")
		}
		s.Rot(bad, false)
		if must(0, await(0)); s.recorded(0) != s.Heads[0] {
			t.Errorf("%d entries", s.recorded(0))
		}

		// A restore would go back to before this value, so nothing may be swept.
		s.Rot("schemas/k", true)
		s.Write(n.member, catalog.Put("schemas/k", logtest.Value(1)))
		if err := n.Record(s.Ctx); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("the sweep may go on: %v", err)
		}
		if found := s.find(); !slices.Equal(found.Undone, []string{"schemas/k"}) || len(found.Damaged) == 0 {
			t.Error(found.Undone, found.Damaged)
		}
		s.wantAllSound()
		// It would keep the entries of all topics whose own values it has.
		s.Append(n.member, 0)
		must(0, await(0))
		s.Rot("schemas/k", false)
		must(0, n.Record(s.Ctx))
		if found := s.find(); len(found.Root.In(catalog.Key("schemas/k"))) != 1 || len(found.Damaged) > 0 {
			t.Error(found.Root.Items, found.Damaged)
		}
	})
}

// acknowledgedBesideDamage returns the topics whose events would be, of one that is older than
// a damaged value, the one whose value that is, and one that is newer.
func acknowledgedBesideDamage(t *testing.T) (acknowledged []string) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		must(0, n.Record(s.Ctx))
		s.Rot(topic.Key("spoilt").Start, true)
		topics := must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet))
		for _, name := range []string{"spoilt", "later"} {
			must(topics.Create(s.Ctx, topic.Spec{Name: name, Partitions: 1}))
		}
		s.Append(n.member, 0)

		for _, name := range []string{"t", "spoilt", "later"} {
			change := topic.Change{Name: name, Revision: topics.Current().Revision(topics.Current().ByName(name))}
			ctx, cancel := context.WithTimeout(s.Ctx, 5*time.Second)
			if n.AwaitTopic(ctx, change) == nil {
				acknowledged = append(acknowledged, name)
			}
			cancel()
		}
	})
	return acknowledged
}

func TestEventsAreAcknowledgedBesideADamagedValueOnlyIfARestoreWouldKeepTheirTopic(t *testing.T) {
	if got := acknowledgedBesideDamage(t); !slices.Equal(got, []string{"t", "later"}) {
		t.Error(got)
	}
}

// A restore can carry topics over only if it has a whole log object to go back to.
func TestNothingIsConfirmedWhileEveryLogObjectLacksAValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Write(s.Member, catalog.Put("access/user/u", logtest.Value(1)))
		s.Rot("access/user/u", true)
		n := s.node(true)
		s.run(n)
		s.Append(n.member, 0)
		await := func() error {
			ctx, cancel := context.WithTimeout(s.Ctx, 5*time.Second)
			defer cancel()
			return n.AwaitTopic(ctx, topic.Change{Name: "t", Revision: must(catalog.Get(s.Ctx, s.Catalog, topic.Key("t").Start)).Revision})
		}
		if err := await(); err == nil {
			_, err = Find(s.Ctx, s.Store, s.Member.Identity().ID)
			t.Errorf("it is acknowledged, and a restore says: %v", err)
		}
		if err := n.AwaitSeen(s.Ctx); !errors.Is(err, errNoWholeLogObject) {
			t.Errorf("a new topic or schema would be confirmed: %v", err)
		}
		s.Rot("access/user/u", false)
		must(0, n.Record(s.Ctx))
		must(0, await())
	})
}

func TestAFirstLogObjectThatMisreadsAValueHoldsEventsUpOnlyUntilItIsReadWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Write(s.Member, catalog.Put("access/user/u", logtest.Value(1)))
		s.Rot("access/user/u", true)
		n := s.node(true)
		s.run(n)
		s.Append(n.member, 0)
		time.Sleep(time.Minute)

		s.Rot("access/user/u", false)
		ctx, cancel := context.WithTimeout(s.Ctx, 5*time.Second)
		defer cancel()
		must(0, n.AwaitTopic(ctx, topic.Change{Name: "t", Revision: must(catalog.Get(s.Ctx, s.Catalog, topic.Key("t").Start)).Revision}))
	})
}

// beginAfreshBesideDamage loses the cursor while a user's value is damaged, and returns
// why an event is not acknowledged then. The first of values is recorded, and the last is the damaged one.
func beginAfreshBesideDamage(s *scene, values ...int) error {
	n := s.node(true)
	for i, v := range values {
		s.Write(s.Member, catalog.Put("access/user/u", logtest.Value(v)))
		if i == 0 {
			must(0, n.Record(s.Ctx))
		}
	}
	s.Rot("access/user/u", true)
	s.Write(s.Member, catalog.Delete(catalog.Key(cursorKey)))
	s.run(n)
	s.Append(n.member, 0)

	ctx, cancel := context.WithTimeout(s.Ctx, 5*time.Second)
	defer cancel()
	return n.AwaitTopic(ctx, topic.Change{Name: "t", Revision: must(catalog.Get(s.Ctx, s.Catalog, topic.Key("t").Start)).Revision})
}

func TestAValueThatOlderLogObjectsHaveStopsNoTopicWhenTheCatalogLogBeginsAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		if err := beginAfreshBesideDamage(s, 1); err != nil {
			t.Fatal(err)
		}
		found := s.find()
		if user := found.Root.In(catalog.Key("access/user/u")); len(user) != 1 || !slices.Equal(user[0].Value, logtest.Value(1)) {
			t.Errorf("a restore has %v", user)
		}
		if found.Settled != nil || found.Root.Level != level.Newest {
			t.Errorf("a restore goes back: %v", found.Damaged)
		}
	})
}

func TestAValueThatABackupHasStopsNoTopicWhenTheCursorIsDamagedToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Write(s.Member, catalog.Put("access/user/u", logtest.Value(1)))
		n := s.node(true)
		must(0, n.backUp(s.Ctx, false))
		s.Rot("access/user/u", true)
		s.Write(s.Member, catalog.Put(cursorKey, []byte("damaged")))
		must(0, n.Record(s.Ctx))
	})
}

func TestAnEarlierValueDoesNotPassForADamagedOneWhenTheCatalogLogBeginsAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		_ = beginAfreshBesideDamage(s, 1, 2) // whether events wait is the next test's matter
		s.StoreNewestSegments()
		if err := s.node(false).Record(s.Ctx); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("the value counts as backed up: %v", err)
		}
	})
}

func TestAValueThatNoLogObjectHasStopsNoTopicWhenTheCatalogLogBeginsAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		if err := beginAfreshBesideDamage(s, 1, 2); err != nil {
			t.Fatal(err)
		}
		if found := s.find(); len(found.Root.In(topic.Key("t"))) != 1 {
			t.Errorf("a restore lacks the topic: %v", found.Damaged)
		}
	})
}

func TestAValueThatIsDamagedBeforeTheEpochsFirstLogObjectStopsNoTopic(t *testing.T) {
	var verdict error
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.Write(s.Member, catalog.Put("access/user/u", logtest.Value(1)))
		verdict = beginAfreshBesideDamage(s)
	})
	knownbug.Shows(t, verdict)
}

func TestADamagedRootIsOwedThoughItHoldsUpNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		must(0, n.Record(s.Ctx))
		root := index.RootKey(topic.ID{1})
		s.Rot(root, true)
		s.Write(n.member, catalog.Put(root, logtest.Value(1)))
		must(0, n.AwaitSeen(s.Ctx))
		if !n.Owes(s.Ctx, root) || n.Owes(s.Ctx, index.RootKey(topic.ID{2})) {
			t.Errorf("%v are owed", n.known.Load().owed)
		}
		s.Rot(root, false)
		time.Sleep(time.Minute)
		if n.Owes(s.Ctx, root) {
			t.Error("it is still owed once it is sound")
		}
	})
}

func TestAWaitForSomeKeysEndsOnceTheyAreSoundEvenIfItIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n, idle := s.node(true), s.node(false)
		s.run(n)
		s.run(idle)
		// Otherwise they would not hear from the catalog, and would roll forward before each read.
		go func() { _ = n.member.Run(s.Ctx) }()
		go func() { _ = idle.member.Run(s.Ctx) }()
		must(0, n.Record(s.Ctx))
		root := index.RootKey(topic.ID{1})
		s.Rot(root, true)
		s.Write(n.member, catalog.Put(root, logtest.Value(1)))
		written := must(catalog.Get(s.Ctx, s.Catalog, root)).Revision
		time.Sleep(time.Minute)

		if idle.Holds(written, tableKeys.Contains) {
			t.Error("the hints cover a damaged value")
		}
		late, cancel := context.WithCancel(s.Ctx)
		cancel()
		must(0, idle.AwaitKeys(late, written, topic.Keys.Contains))
		if idle.AwaitKeys(late, written, tableKeys.Contains) == nil {
			t.Error("the bucket is said to hold a damaged value")
		}
		s.Rot(root, false)
		soon, cancel := context.WithTimeout(s.Ctx, 5*time.Second)
		defer cancel()
		must(0, idle.AwaitKeys(soon, written, tableKeys.Contains))
	})
}

func TestAWaitBehindTheHintsEndsThoughTheCursorIsLostAndNothingIsWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		waiter, holder := s.node(false), s.node(true)
		s.run(waiter)
		time.Sleep(time.Second)
		stop := s.run(holder)
		time.Sleep(20 * time.Second)
		root := index.RootKey(topic.ID{1})
		s.Write(holder.member, catalog.Put(root, logtest.Value(1)))
		written := must(catalog.Get(s.Ctx, s.Catalog, root)).Revision
		time.Sleep(20 * time.Second)
		stop()
		s.Write(s.Member, catalog.Delete(catalog.Key(cursorKey)))

		soon, cancel := context.WithTimeout(s.Ctx, 30*time.Second)
		defer cancel()
		if err := waiter.AwaitKeys(soon, written, tableKeys.Contains); err != nil {
			t.Errorf("nobody stored another cursor: %v", err)
		}
	})
}

// A cursor of level 2 comes with no hint that it owes anything.
func TestAValueThatIsOwedAtAnUpgradeIsNotTakenToBeInTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n, idle := s.node(true), s.node(false)
		must(0, n.Record(s.Ctx))
		root := index.RootKey(topic.ID{1})
		s.Rot(root, true)
		s.Write(n.member, catalog.Put(root, logtest.Value(1)))
		written := must(catalog.Get(s.Ctx, s.Catalog, root)).Revision
		if stored := must(n.step(s.Ctx)); !slices.Contains(stored.owed, root) {
			t.Fatalf("%v are owed", stored.owed)
		}
		s.makeCursorOfLevelTwo()
		must(0, idle.turn.mirror.Sync(s.Ctx))

		if idle.Holds(written, tableKeys.Contains) {
			t.Error("until the next cursor is stored, the hints cover a damaged value")
		}
	})
}

func TestAnIdleClusterWritesNothingAndKeepsOnlyItsBackups(t *testing.T) {
	for _, compactor := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			broker, other := s.node(false), s.node(compactor)
			s.run(broker)
			s.run(other)
			pass := func(d time.Duration) {
				for range d / time.Second {
					time.Sleep(time.Second)
					s.Write(broker.member, catalog.Put("pulse/k", nil))
					if compactor {
						s.Tick(45)
						must(0, other.Record(s.Ctx))
					}
				}
			}
			for range 20 {
				s.Append(broker.member, 0)
				pass(time.Second)
			}
			pass(2 * defaultBackupEvery)
			before, stored := s.Names(), must(catalog.Get(s.Ctx, s.Catalog, cursorKey))
			pass(3 * defaultBackupEvery)
			if !slices.Equal(before, s.Names()) || stored.Revision != must(catalog.Get(s.Ctx, s.Catalog, cursorKey)).Revision {
				t.Errorf("the bucket had %v, and now has %v", before, s.Names())
			}
			if all := must(list(s.Ctx, s.Store)); compactor && len(all) != keptBackups {
				t.Errorf("%v", all)
			}
		})
	}
}

// Without compactors the horizon stands still. A restore must then still know which of
// the old segments were committed.
func TestEntriesAreKeptUntilTheHorizonHasPassedTheirSegments(t *testing.T) {
	s := newScene(t)
	n := s.node(true)
	s.Append(s.Member, 0)
	must(0, n.Record(s.Ctx))
	for _, horizonMoves := range []bool{false, true} {
		for range keptBackups + 1 {
			if horizonMoves {
				s.Tick(0)
			}
			must(0, n.backUp(s.Ctx, false))
		}
		if kept := len(must(list(s.Ctx, s.Store))) > keptBackups; kept == horizonMoves {
			t.Errorf("kept is %v", kept)
		}
	}
}

func TestTheCatalogLogIsNeverASecondBehindWhateverBecomesOfTheHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		compactor, writer, bystander := s.node(true), s.node(false), s.node(false)
		for _, n := range []*node{compactor, writer, bystander} {
			n.store.SetFaults(objstore.Faults{MinDelay: 80 * time.Millisecond, MaxDelay: 160 * time.Millisecond})
			s.run(n)
		}
		const step = 100 * time.Millisecond
		var changes []catalog.Revision
		load := func(what string, holder *node) {
			for range 100 {
				changes = append(changes, s.Change(writer.member))
				time.Sleep(step)
				if old := len(changes) - int(time.Second/step); old >= 0 && s.recordedChange() < changes[old] {
					t.Fatalf("%s: the bucket has revision %d, and a second ago there was %d", what, s.recordedChange(), changes[old])
				}
			}
			if held, _ := holder.turn.held(); !held {
				t.Errorf("%s: another node has the turn", what)
			}
		}
		load("all is well", compactor)
		compactor.catalog.CutOff(true)
		load("the compactor is cut off", writer)
		compactor.catalog.CutOff(false)
		load("it is back", compactor)
		compactor.store.SetFaults(objstore.Faults{FailBefore: 1})
		for range 100 {
			s.Change(writer.member)
			ctx, cancel := context.WithTimeout(s.Ctx, time.Second)
			must(0, writer.AwaitSeen(ctx))
			cancel()
		}
	})
}

func TestANodeThatStopsOrStartsRecordsWhatIsLeft(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		first := s.node(false)
		stop := s.run(first)
		time.Sleep(time.Second + keysEvery/4)
		last := s.Change(first.member)
		if stop(); s.recordedChange() != last {
			t.Error("a node that stopped left its last commit out")
		}
		s.Append(s.Member, 0) // by one that is killed
		last = s.Change(s.Member)
		s.StoreNewestSegments()
		s.run(s.node(false))
		if time.Sleep(time.Second); s.recordedChange() != last {
			t.Error("a node that started left a dead one's commit out")
		}
		if time.Sleep(entriesTimeout); s.recorded(0) != s.Heads[0] {
			t.Error("a node that started left a dead one's entry out")
		}
	})
}

func TestABacklogOfManyBandsIsReadInPages(t *testing.T) {
	const bands = maxParallelPages*catalog.MaxOps + 10
	s := newScene(t)
	n := s.node(false)
	for _, longest := range []lane.Band{3, bands - 3} { // the second time, the bands are known
		for band := range lane.Band(bands) {
			s.Append(s.Member, band)
		}
		for range 2 * pageEntries {
			s.Append(s.Member, longest)
		}
		must(0, n.Record(s.Ctx))
		got := must(n.readEntries(s.Ctx)).after.Heads
		isAt := func(head claims.Head, p lane.Position) bool { return head.Position == p }
		if !maps.EqualFunc(got, s.Heads, isAt) || s.recorded(longest) != s.Heads[longest] {
			t.Errorf("the catalog log has got to %v, not to %v", got, s.Heads)
		}
	}
}

func TestTheCursorForgetsABandThatIsDropped(t *testing.T) {
	s := newScene(t)
	s.Append(s.Member, 0)
	s.Append(s.Member, 1)
	must(0, s.node(false).Record(s.Ctx))
	s.Write(s.Member, catalog.Delete(lane.Band(0).After(0)))
	s.Append(s.Member, 1)
	s.StoreNewestSegments()
	n := s.node(false)
	must(0, n.Record(s.Ctx))
	if got := must(n.readEntries(s.Ctx)).after.Heads; !maps.Equal(got, map[lane.Band]claims.Head{1: {Position: 3, Term: 1}}) {
		t.Error(got)
	}
}

// Such a key seems to be as old as the one that it was, and no log object has its value.
func TestAKeyWhoseNameRotsCostsOnlyTheLogObjectsThatListIt(t *testing.T) {
	for _, key := range []string{topic.Key("t").Start, cluster.IdentityKey} {
		s := newScene(t)
		n := s.node(true)
		for step := range 5 {
			s.Write(s.Member, catalog.Put("schemas/k", logtest.Value(step)))
			must(0, n.Record(s.Ctx))
		}
		newest := must(list(s.Ctx, s.Store))[0]
		obj := must(newest.read(s.Ctx, s.Store))
		obj.Items[slices.IndexFunc(obj.Items, func(item catalog.Item) bool { return item.Key == key })].Key += "?"
		must(0, s.Store.Delete(s.Ctx, newest.object))
		must(0, s.Store.Put(s.Ctx, newest.object, obj.Encode()))

		if found := s.find(); found.Root.Revision != obj.Follows || len(found.Damaged) == 0 {
			t.Errorf("revision %d, and not %d: %v", found.Root.Revision, obj.Follows, found.Damaged)
		}
	}
}

// While one node waits for its PUT another takes the turn, so none fails twice in a row.
func TestACatalogLogThatTimesOutIsLoggedOnlyIfThatGoesOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		var timeouts atomic.Int32
		var warnings lineCounter
		nodes := []*node{s.node(false), s.node(false)}
		for _, n := range nodes {
			n.cfg.Logger = slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn}))
			n.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
				if call.Op != objstore.OpPut || !strings.HasPrefix(call.Name, Folder) || timeouts.Add(-1) < 0 {
					return do()
				}
				_ = backoff.Sleep(ctx, 9*time.Second)
				return context.DeadlineExceeded
			})
			s.run(n)
		}
		appendWith := func(failures int32) {
			time.Sleep(time.Minute)
			timeouts.Store(failures)
			for id, n := range nodes {
				s.Append(n.member, lane.Band(id))
				s.Change(n.member)
			}
			time.Sleep(30 * time.Second)
		}

		appendWith(1)
		appendWith(1)
		if warnings.Load() > 0 {
			t.Fatal("two timeouts, over a minute apart, were logged")
		}
		appendWith(1000)
		if warnings.Load() == 0 {
			t.Error("half a minute without a catalog log was not logged")
		}
	})
}

type lineCounter struct{ atomic.Int32 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

// makeCursorOfLevelTwo leaves the catalog log's keys as an upgrade from that level finds them.
func (s *scene) makeCursorOfLevelTwo() {
	older := must(decodeCursor(must(catalog.Get(s.Ctx, s.Catalog, cursorKey)).Value))
	older.level = 2
	s.Write(s.Member, catalog.Put(cursorKey, older.encode()), catalog.Delete(catalog.Key(keyHints+owingHint)))
}

func TestAChangeIsAwaitedThoughAnotherNodeMadeIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		defer s.run(n)()
		time.Sleep(time.Minute)
		must(must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet)).Create(s.Ctx, topic.Spec{Name: "new", Partitions: 1}))
		must(topic.Open(s.Ctx, n.member.Catalog(), n.member, quiet))

		must(0, n.AwaitSeen(s.Ctx))
		topics, _, err := must(Find(s.Ctx, s.Store, s.Member.Identity().ID)).Root.Tables()
		if must(topics, err).ByName("new") == nil {
			t.Error("a restore would lose the topic")
		}
	})
}

// The catalog is then as the cursor last saw it, but a restore goes by the backup.
func TestTheDeletionOfAGroupThatOnlyABackupHasSeenIsRecorded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		must(0, n.Record(s.Ctx))
		send := func(write groupstore.Write) (catalog.Revision, error) {
			result, err := n.member.Commit(s.Ctx, cluster.NoObjects, catalog.Txn{Parts: []catalog.Part{write.Part}})
			return result.Revision, err
		}
		topics := must(topic.Open(s.Ctx, s.Catalog, s.Member, quiet)).Current()
		group := must(groupstore.Read(s.Ctx, s.Catalog, "g"))
		must(0, group.Offsets.Set(groupstore.Partition{Topic: topics.ByName("t").ID}, groupstore.Offset{At: 4}))
		must(group.Save(topics, 1, send))
		must(0, n.backUp(s.Ctx, false))
		must(0, group.Delete(send))

		defer s.run(n)()
		must(0, n.AwaitSeen(s.Ctx))
		if left := s.find().Root.In(catalog.Prefix("groups/head/")); len(left) > 0 {
			t.Errorf("a restore would bring back %s", left[0].Key)
		}
	})
}

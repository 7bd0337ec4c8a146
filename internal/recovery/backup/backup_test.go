package backup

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
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/claims"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/catalogtest"
	"github.com/tarnhq/tarn/test/golden"
	"github.com/tarnhq/tarn/test/knownbug"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var (
	sample = &Image{
		Cluster: cluster.Identity{ID: "0123456789abcdef", Epoch: 2, Bound: true, Restore: "89abcdef"},
		Level:   1, Revision: 9, Since: 5, TakenMs: 1_700_000_000_000,
		Items: []catalog.Item{{Key: "old", Revision: 5}, {Key: "new", Revision: 9, Value: []byte("value")}},
	}
	sampleTranscript = &Image{
		Cluster: sample.Cluster, Level: 2, Revision: 9, Since: 5, Follows: 7, TakenMs: sample.TakenMs,
		Items: sample.Items, Log: []catalog.Item{{Key: "entry", Revision: 4, Value: []byte("logged")}},
	}
	sampleAnchor  = claims.Anchor{Era: 2<<48 | 6, Horizon: 300, Heads: map[lane.Band]claims.Head{3: {Position: 300, Term: 200}, 70: {Position: 1, Term: 1}}}
	sampleEntries = &Image{
		Cluster: sample.Cluster, Level: 4, Revision: 9, Since: 7, Follows: 7, TakenMs: sample.TakenMs,
		Log: sampleTranscript.Log, Anchor: &sampleAnchor, OnlyEntries: true,
	}
	sampleEntriesCursor = entriesCursor{Anchor: sampleAnchor, newest: 9}
	sampleCursor        = cursor{level: 2, through: 11, newest: 9, previous: 7, listed: 2, owed: []string{"bad"}, sound: 6}
)

func TestWhatIsStoredCanStillBeRead(t *testing.T) {
	for name, want := range map[string]*Image{"image.golden": sample, "image-v2.golden": sampleTranscript, "image-v4.golden": sampleEntries} {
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
	f.Add(sampleTranscript.Encode())
	f.Add(sampleEntries.Encode())
	f.Add(must(entriesCursorFormat.Open(sampleEntriesCursor.encode())))
	f.Add(encodePart(sampleTranscript.Log))
	f.Add(must(cursorFormat.Open(sampleCursor.encode())))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Decode(data)
		_, _ = decodePart(data)
		for version := range byte(4) {
			if im, err := decodePayload(data, version+1); err == nil && !reflect.DeepEqual(must(decode(im.Encode())), im) {
				t.Errorf("%+v changes when it is stored", im)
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

// A scene is a catalog and a bucket, whose nodes only record.
type scene struct {
	t       testing.TB
	ctx     context.Context
	catalog *catalog.Memory
	store   *objstore.Memory
	member  *cluster.Cluster
	heads   map[lane.Band]lane.Position
	newest  map[lane.Band]*lane.BandEntry

	mu     sync.Mutex
	rotten map[string]bool // keys whose values are damaged when a node reads them
}

func newScene(t testing.TB) *scene {
	s := &scene{t: t, ctx: t.Context(), catalog: catalog.NewMemory(), store: objstore.NewMemory(), heads: map[lane.Band]lane.Position{}, newest: map[lane.Band]*lane.BandEntry{}, rotten: map[string]bool{}}
	s.member = must(cluster.Join(s.ctx, s.catalog, s.store))
	must(must(topic.Open(s.ctx, s.catalog, s.member, quiet)).Create(s.ctx, topic.Spec{Name: "t", Partitions: 3 * lane.BandLanes * lane.Slots}))
	return s
}

var quiet = slog.New(slog.DiscardHandler)

type node struct {
	*Recorder
	member  *cluster.Cluster
	catalog *catalog.Faulty
	store   *objstore.Faulty
}

func (s *scene) node(preferred bool) *node {
	n := &node{catalog: catalog.NewFaulty(rotting{s.catalog, s}, 1, catalog.Faults{}), store: objstore.NewFaulty(s.store, 1)}
	s.t.Cleanup(n.catalog.Close)
	n.member = must(cluster.Join(s.ctx, n.catalog, n.store))
	n.Recorder = must(Open(s.ctx, Config{Catalog: n.member.Catalog(), Store: n.store, Cluster: n.member, Preferred: func() bool { return preferred }, Logger: quiet}))
	return n
}

// run starts a node, and returns how to stop it.
func (s *scene) run(n *node) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := n.Run(ctx); err != nil {
			s.t.Error(err)
		}
	})
	stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(stop)
	return stop
}

type rotting struct {
	catalog.Catalog
	s *scene
}

func (r rotting) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	view, err := r.Catalog.Read(ctx, at, ranges...)
	r.s.mu.Lock()
	defer r.s.mu.Unlock()
	for _, items := range view.Ranges {
		for i, item := range items {
			if r.s.rotten[item.Key] && len(item.Value) > 0 {
				items[i].Value = slices.Clone(item.Value)
				items[i].Value[len(item.Value)/2] ^= 1
			}
		}
	}
	return view, err
}

func (s *scene) rot(key string, rotten bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rotten[key] = rotten
}

func value(v any) []byte { return envelope.Format{Tag: "XX", Version: 9}.Seal(fmt.Append(nil, v)) }

func (s *scene) write(through *cluster.Cluster, ops ...catalog.Op) {
	must(through.Commit(s.ctx, cluster.NoObjects, catalog.Txn{Then: ops}))
}

// append adds an entry with one event to a band, and returns its key.
func (s *scene) append(through *cluster.Cluster, band lane.Band) string {
	return s.appendBatches(through, band, []lane.Batch{{Producer: record.NoProducer, Count: 1}})
}

// appendBatches commits the band's first entry together with an opener.
func (s *scene) appendBatches(through *cluster.Cluster, band lane.Band, batches []lane.Batch) string {
	var encoded [][]byte
	previous := s.newest[band]
	if previous == nil {
		previous = band.Opener(nil, 0, 0)
		encoded = append(encoded, previous.Encode())
	}
	state := lane.NewState(band.FirstLane())
	state.Head = previous.Position
	state.Ends = previous.Ends(state.Lane)
	name := segment.Name(s.member.NewName())
	entries, _ := state.Sequence([]lane.Offer{{Block: segment.Ref{Segment: name}, Batches: batches}}, nil, 0)
	claim := must(previous.Claim(0, name, 0, entries))
	must(through.Commit(s.ctx, cluster.NoObjects, catalog.Txn{Parts: []catalog.Part{band.Append(s.heads[band], append(encoded, claim.Encode()))}}))
	s.newest[band] = claim
	s.heads[band] = claim.Position
	return band.Key(claim.Position)
}

// change writes a key, as a group's commit does, and returns its revision.
func (s *scene) change(through *cluster.Cluster) catalog.Revision {
	return must(through.Commit(s.ctx, cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(changedKey, value(time.Now()))}})).Revision
}

const changedKey = "quotas/changed"

// recordedChange returns the last that a restore would have, or zero.
func (s *scene) recordedChange() catalog.Revision {
	if items := s.find().Root.In(catalog.Key(changedKey)); len(items) > 0 {
		return items[0].Revision
	}
	return 0
}

func (s *scene) find() Found { return must(Find(s.ctx, s.store, s.member.Identity().ID)) }

// recorded counts the entries of a band that the bucket has.
func (s *scene) recorded(id lane.Band) lane.Position {
	return lane.Position(len(must(Search(s.ctx, s.store, s.member.Identity(), id.After(0)))))
}

func (s *scene) names() (names []string) {
	for _, object := range s.store.Objects("") {
		names = append(names, object.Name)
	}
	return names
}

// tick moves the fence as the sweep does, with the horizon some way behind.
func (s *scene) tick(trail cluster.Generation) {
	fence := must(s.member.Fence(s.ctx))
	must(s.member.Advance(s.ctx, fence, max(fence.Generation, trail)-trail))
	must(0, s.member.Sync(s.ctx))
}

// Some of the Recorders stall between reading the catalog and storing what they read.
func TestRecordersThatTakeTurnsAndOverlapAlwaysLeaveAWholeImage(t *testing.T) {
	const steps = 400
	s, random := newScene(t), rand.New(rand.NewPCG(1, 2))
	nodes := []*node{s.node(false), s.node(false), s.node(false), s.node(false)}
	watched := catalog.Prefix("quotas/unheard-of/") // a new kind of key in a known family needs no mention
	var stalled []func()
	for step := range steps {
		key := fmt.Sprint(watched.Start, random.IntN(30))
		s.write(s.member, []catalog.Op{catalog.Put(key, value(step)), catalog.Delete(catalog.Key(key))}[random.IntN(2)])
		id := lane.Band(random.IntN(3))
		if random.IntN(2) == 0 {
			s.append(s.member, id)
		}
		s.tick(5)

		n := nodes[min(random.IntN(12), len(nodes)-1)]
		switch random.IntN(10) {
		case 0:
			must(0, n.backUp(s.ctx, false))
		case 1:
			stored := must(n.readCursor(s.ctx))
			if d := must(n.read(s.ctx, stored.cursor)); d.news {
				stalled = append(stalled, func() {
					must(0, n.Recorder.store(s.ctx, d.image))
					must(0, n.confirm(s.ctx, d.next, stored.revision))
				})
			}
			if d := must(n.readEntries(s.ctx)); len(d.image.Log) > 0 {
				stalled = append(stalled, func() {
					must(0, n.storeEntries(s.ctx, d))
					must(0, n.confirmEntries(s.ctx, d))
				})
			}
			continue
		case 2:
			if len(stalled) > 0 {
				stalled[0]()
				stalled = stalled[1:]
			}
		}
		must(0, n.Record(s.ctx))
		found := s.find()
		got, want := found.Root.In(watched), must(s.catalog.Read(s.ctx, catalog.Latest, watched)).Ranges[0]
		if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) || len(found.Damaged) > 0 {
			t.Fatalf("step %d: found %v in place of %v; %v", step, got, want, found.Damaged)
		}
		if s.recorded(id) != s.heads[id] {
			t.Fatalf("step %d: the bucket has %d of %d entries", step, s.recorded(id), s.heads[id])
		}
	}
	all := must(list(s.ctx, s.store))
	if backups := slices.DeleteFunc(slices.Clone(all), func(s source) bool { return !s.isBackup() }); len(backups) != keptBackups || len(all) > 80 {
		t.Errorf("%d images are kept, and %d are backups", len(all), len(backups))
	}
}

func (s *scene) wantAllSound() {
	s.t.Helper()
	for f := range fetch(s.ctx, s.store, must(list(s.ctx, s.store))) {
		for item := range must(f.image, f.err).values() {
			if err := check(item); err != nil && len(item.Value) > 0 {
				s.t.Errorf("%s: %v", f.object, err)
			}
		}
	}
}

// One bad byte in a topic's value was once copied into every image, and no restore worked.
func TestAValueThatRotsIsNotCopiedAndItsSoundCopyIsKept(t *testing.T) {
	s := newScene(t)
	n := s.node(true)
	must(0, n.backUp(s.ctx, false))
	must(0, n.Record(s.ctx))
	s.rot(topic.Key("t").Start, true)
	for step := range 10 {
		s.write(s.member, catalog.Put("schemas/k", value(step)))
		must(0, n.Record(s.ctx))
		if err := n.backUp(s.ctx, false); !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(err.Error(), topic.Key("t").Start) {
			t.Fatal(err)
		} else {
			must(0, n.handle(s.ctx, err))
		}
	}
	if _, _, err := Save(s.ctx, n.member, s.store); !errors.Is(err, envelope.ErrCorrupt) {
		t.Error(err)
	}
	s.wantAllSound()
	found := s.find()
	if topics, _, err := found.Root.Tables(); err != nil || topics.ByName("t") == nil || !bytes.Equal(found.Root.In(catalog.Key("schemas/k"))[0].Value, value(9)) {
		t.Errorf("%v", err)
	}
	if testutil.ToFloat64(n.damaged) == 0 {
		t.Error("nothing is alerted")
	}
}

func TestImagesGoOnWhileNoBackupCanBeTaken(t *testing.T) {
	s := newScene(t)
	file := must(Take(s.ctx, s.catalog))
	must(must(topic.Open(s.ctx, s.catalog, s.member, quiet)).Create(s.ctx, topic.Spec{Name: "late", Partitions: 1}))
	must(s.catalog.Commit(s.ctx, catalog.Txn{Parts: []catalog.Part{lane.Band(0).Append(0, [][]byte{[]byte("damaged")})}}))

	n := s.node(true)
	if err := n.backUp(s.ctx, false); !errors.Is(err, envelope.ErrCorrupt) {
		t.Fatalf("a backup with a damaged entry: %v", err)
	}
	must(0, n.Record(s.ctx))
	found := must(Find(s.ctx, s.store, s.member.Identity().ID, file))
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
			if got := s.recorded(band); got != s.heads[band] {
				return fmt.Errorf("the bucket has %d of %d entries", got, s.heads[band])
			}
			return nil
		}
		s.append(n.member, 0)
		must(0, await(0))

		// A damaged entry holds up its own band, and no other.
		bad := lane.Band(0).After(s.heads[0]).Start
		s.rot(bad, true)
		s.append(n.member, 0)
		s.append(n.member, 0)
		s.append(n.member, 1)
		if await(0) == nil || await(1) != nil {
			t.Error("the wrong band is held up")
		}
		before := s.store.Objects(Folder)
		if time.Sleep(2 * slowEntriesEvery); !slices.Equal(before, s.store.Objects(Folder)) {
			t.Error("the damaged entry is news again and again")
		}
		s.rot(bad, false)
		if must(0, await(0)); s.recorded(0) != s.heads[0] {
			t.Errorf("%d entries", s.recorded(0))
		}

		// A restore would go back to before this value, so nothing may be swept.
		s.rot("schemas/k", true)
		s.write(n.member, catalog.Put("schemas/k", value(1)))
		if err := n.Record(s.ctx); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("the sweep may go on: %v", err)
		}
		if found := s.find(); !slices.Equal(found.Undone, []string{"schemas/k"}) || len(found.Damaged) == 0 {
			t.Error(found.Undone, found.Damaged)
		}
		s.wantAllSound()
		// It would keep the entries of all topics whose own values it has.
		s.append(n.member, 0)
		must(0, await(0))
		s.rot("schemas/k", false)
		must(0, n.Record(s.ctx))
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
		must(0, n.Record(s.ctx))
		s.rot(topic.Key("spoilt").Start, true)
		topics := must(topic.Open(s.ctx, s.catalog, s.member, quiet))
		for _, name := range []string{"spoilt", "later"} {
			must(topics.Create(s.ctx, topic.Spec{Name: name, Partitions: 1}))
		}
		s.append(n.member, 0)

		for _, name := range []string{"t", "spoilt", "later"} {
			change := topic.Change{Name: name, Revision: topics.Current().Revision(topics.Current().ByName(name))}
			ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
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

// A restore can carry topics over only if it has a whole image to go back to.
func TestNothingIsConfirmedWhileEveryImageLacksAValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.write(s.member, catalog.Put("access/user/u", value(1)))
		s.rot("access/user/u", true)
		n := s.node(true)
		s.run(n)
		s.append(n.member, 0)
		await := func() error {
			ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
			defer cancel()
			return n.AwaitTopic(ctx, topic.Change{Name: "t", Revision: must(catalog.Get(s.ctx, s.catalog, topic.Key("t").Start)).Revision})
		}
		if err := await(); err == nil {
			_, err = Find(s.ctx, s.store, s.member.Identity().ID)
			t.Errorf("it is acknowledged, and a restore says: %v", err)
		}
		if err := n.AwaitSeen(s.ctx); !errors.Is(err, errNoWholeImage) {
			t.Errorf("a new topic or schema would be confirmed: %v", err)
		}
		s.rot("access/user/u", false)
		must(0, n.Record(s.ctx))
		must(0, await())
	})
}

func TestAFirstImageThatMisreadsAValueHoldsEventsUpOnlyUntilItIsReadWell(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.write(s.member, catalog.Put("access/user/u", value(1)))
		s.rot("access/user/u", true)
		n := s.node(true)
		s.run(n)
		s.append(n.member, 0)
		time.Sleep(time.Minute)

		s.rot("access/user/u", false)
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
		defer cancel()
		must(0, n.AwaitTopic(ctx, topic.Change{Name: "t", Revision: must(catalog.Get(s.ctx, s.catalog, topic.Key("t").Start)).Revision}))
	})
}

// beginAfreshBesideDamage loses the cursor while a user's value is damaged, and returns
// why an event is not acknowledged then. The first of values is recorded, and the last is the damaged one.
func beginAfreshBesideDamage(s *scene, values ...int) error {
	n := s.node(true)
	for i, v := range values {
		s.write(s.member, catalog.Put("access/user/u", value(v)))
		if i == 0 {
			must(0, n.Record(s.ctx))
		}
	}
	s.rot("access/user/u", true)
	s.write(s.member, catalog.Delete(catalog.Key(cursorKey)))
	s.run(n)
	s.append(n.member, 0)

	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	return n.AwaitTopic(ctx, topic.Change{Name: "t", Revision: must(catalog.Get(s.ctx, s.catalog, topic.Key("t").Start)).Revision})
}

func TestAValueThatOlderImagesHaveStopsNoTopicWhenTheTranscriptBeginsAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		if err := beginAfreshBesideDamage(s, 1); err != nil {
			t.Fatal(err)
		}
		found := s.find()
		if user := found.Root.In(catalog.Key("access/user/u")); len(user) != 1 || !slices.Equal(user[0].Value, value(1)) {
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
		s.write(s.member, catalog.Put("access/user/u", value(1)))
		n := s.node(true)
		must(0, n.backUp(s.ctx, false))
		s.rot("access/user/u", true)
		s.write(s.member, catalog.Put(cursorKey, []byte("damaged")))
		must(0, n.Record(s.ctx))
	})
}

func TestAnEarlierValueDoesNotPassForADamagedOneWhenTheTranscriptBeginsAfresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		_ = beginAfreshBesideDamage(s, 1, 2) // whether events wait is the next test's matter
		s.storeNewestSegments()
		if err := s.node(false).Record(s.ctx); !errors.Is(err, envelope.ErrCorrupt) {
			t.Errorf("the value counts as backed up: %v", err)
		}
	})
}

func TestAValueThatNoImageHasStopsNoTopicWhenTheTranscriptBeginsAfresh(t *testing.T) {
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

func TestAValueThatIsDamagedBeforeTheEpochsFirstImageStopsNoTopic(t *testing.T) {
	var verdict error
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		s.write(s.member, catalog.Put("access/user/u", value(1)))
		verdict = beginAfreshBesideDamage(s)
	})
	knownbug.Shows(t, verdict)
}

func TestADamagedRootIsOwedThoughItHoldsUpNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(true)
		s.run(n)
		must(0, n.Record(s.ctx))
		root := index.RootKey(topic.ID{1})
		s.rot(root, true)
		s.write(n.member, catalog.Put(root, value(1)))
		must(0, n.AwaitSeen(s.ctx))
		if !n.Owes(s.ctx, root) || n.Owes(s.ctx, index.RootKey(topic.ID{2})) {
			t.Errorf("%v are owed", n.known.Load().owed)
		}
		s.rot(root, false)
		time.Sleep(time.Minute)
		if n.Owes(s.ctx, root) {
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
		go func() { _ = n.member.Run(s.ctx) }()
		go func() { _ = idle.member.Run(s.ctx) }()
		must(0, n.Record(s.ctx))
		root := index.RootKey(topic.ID{1})
		s.rot(root, true)
		s.write(n.member, catalog.Put(root, value(1)))
		written := must(catalog.Get(s.ctx, s.catalog, root)).Revision
		time.Sleep(time.Minute)

		if idle.Holds(written, tableKeys.Contains) {
			t.Error("the hints vouch for a damaged value")
		}
		late, cancel := context.WithCancel(s.ctx)
		cancel()
		must(0, idle.AwaitKeys(late, written, topic.Keys.Contains))
		if idle.AwaitKeys(late, written, tableKeys.Contains) == nil {
			t.Error("the bucket is said to hold a damaged value")
		}
		s.rot(root, false)
		soon, cancel := context.WithTimeout(s.ctx, 5*time.Second)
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
		s.write(holder.member, catalog.Put(root, value(1)))
		written := must(catalog.Get(s.ctx, s.catalog, root)).Revision
		time.Sleep(20 * time.Second)
		stop()
		s.write(s.member, catalog.Delete(catalog.Key(cursorKey)))

		soon, cancel := context.WithTimeout(s.ctx, 30*time.Second)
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
		must(0, n.Record(s.ctx))
		root := index.RootKey(topic.ID{1})
		s.rot(root, true)
		s.write(n.member, catalog.Put(root, value(1)))
		written := must(catalog.Get(s.ctx, s.catalog, root)).Revision
		if stored := must(n.step(s.ctx)); !slices.Contains(stored.owed, root) {
			t.Fatalf("%v are owed", stored.owed)
		}
		s.makeCursorOfLevelTwo()
		must(0, idle.turn.mirror.Sync(s.ctx))

		if idle.Holds(written, tableKeys.Contains) {
			t.Error("until the next cursor is stored, the hints vouch for a damaged value")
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
					s.write(broker.member, catalog.Put("pulse/k", nil))
					if compactor {
						s.tick(45)
						must(0, other.Record(s.ctx))
					}
				}
			}
			for range 20 {
				s.append(broker.member, 0)
				pass(time.Second)
			}
			pass(2 * defaultBackupEvery)
			before, stored := s.names(), must(catalog.Get(s.ctx, s.catalog, cursorKey))
			pass(3 * defaultBackupEvery)
			if !slices.Equal(before, s.names()) || stored.Revision != must(catalog.Get(s.ctx, s.catalog, cursorKey)).Revision {
				t.Errorf("the bucket had %v, and now has %v", before, s.names())
			}
			if all := must(list(s.ctx, s.store)); compactor && len(all) != keptBackups {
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
	s.append(s.member, 0)
	must(0, n.Record(s.ctx))
	for _, horizonMoves := range []bool{false, true} {
		for range keptBackups + 1 {
			if horizonMoves {
				s.tick(0)
			}
			must(0, n.backUp(s.ctx, false))
		}
		if kept := len(must(list(s.ctx, s.store))) > keptBackups; kept == horizonMoves {
			t.Errorf("kept is %v", kept)
		}
	}
}

func TestTheTranscriptIsNeverASecondBehindWhateverBecomesOfTheHolder(t *testing.T) {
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
				changes = append(changes, s.change(writer.member))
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
			s.change(writer.member)
			ctx, cancel := context.WithTimeout(s.ctx, time.Second)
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
		last := s.change(first.member)
		if stop(); s.recordedChange() != last {
			t.Error("a node that stopped left its last commit out")
		}
		s.append(s.member, 0) // by one that is killed
		last = s.change(s.member)
		s.storeNewestSegments()
		s.run(s.node(false))
		if time.Sleep(time.Second); s.recordedChange() != last {
			t.Error("a node that started left a dead one's commit out")
		}
		if time.Sleep(entriesPatience); s.recorded(0) != s.heads[0] {
			t.Error("a node that started left a dead one's entry out")
		}
	})
}

// Marks are rarer than Images, and a neighbour in the same etcd raises its revision.
func TestANodeDoesNotStartOnACatalogThatIsOlderThanTheTranscript(t *testing.T) {
	s := newScene(t)
	n := s.node(false)
	must(0, n.Record(s.ctx))
	old := catalogtest.Copy(t, s.catalog)
	s.append(s.member, 0)
	must(0, n.Record(s.ctx))
	catalogtest.BusyNeighbour(t, old)

	if _, err := Visit(s.ctx, catalogtest.Copy(t, old), s.store); !errors.Is(err, cluster.ErrMismatch) {
		t.Errorf("a tool: %v", err)
	}
	member := must(cluster.Join(s.ctx, old, s.store))
	if _, err := Open(s.ctx, Config{Catalog: member.Catalog(), Store: s.store, Cluster: member, Logger: quiet}); !errors.Is(err, cluster.ErrMismatch) {
		t.Error(err)
	}
}

func TestABacklogOfManyBandsIsReadInPages(t *testing.T) {
	const bands = maxParallelPages*catalog.MaxOps + 10
	s := newScene(t)
	n := s.node(false)
	for _, longest := range []lane.Band{3, bands - 3} { // the second time, the bands are known
		for band := range lane.Band(bands) {
			s.append(s.member, band)
		}
		for range 2 * pageEntries {
			s.append(s.member, longest)
		}
		must(0, n.Record(s.ctx))
		got := must(n.readEntries(s.ctx)).after.Heads
		isAt := func(head claims.Head, p lane.Position) bool { return head.Position == p }
		if !maps.EqualFunc(got, s.heads, isAt) || s.recorded(longest) != s.heads[longest] {
			t.Errorf("the transcript has got to %v, not to %v", got, s.heads)
		}
	}
}

func TestTheCursorForgetsABandThatIsDropped(t *testing.T) {
	s := newScene(t)
	s.append(s.member, 0)
	s.append(s.member, 1)
	must(0, s.node(false).Record(s.ctx))
	s.write(s.member, catalog.Delete(lane.Band(0).After(0)))
	s.append(s.member, 1)
	s.storeNewestSegments()
	n := s.node(false)
	must(0, n.Record(s.ctx))
	if got := must(n.readEntries(s.ctx)).after.Heads; !maps.Equal(got, map[lane.Band]claims.Head{1: {Position: 3, Term: 1}}) {
		t.Error(got)
	}
}

// Such a key seems to be as old as the one that it was, and no image has its value.
func TestAKeyWhoseNameRotsCostsOnlyTheImagesThatListIt(t *testing.T) {
	for _, key := range []string{topic.Key("t").Start, cluster.IdentityKey} {
		s := newScene(t)
		n := s.node(true)
		for step := range 5 {
			s.write(s.member, catalog.Put("schemas/k", value(step)))
			must(0, n.Record(s.ctx))
		}
		newest := must(list(s.ctx, s.store))[0]
		im := must(newest.read(s.ctx, s.store))
		im.Items[slices.IndexFunc(im.Items, func(item catalog.Item) bool { return item.Key == key })].Key += "?"
		must(0, s.store.Delete(s.ctx, newest.object))
		must(0, s.store.Put(s.ctx, newest.object, im.Encode()))

		if found := s.find(); found.Root.Revision != im.Follows || len(found.Damaged) == 0 {
			t.Errorf("revision %d, and not %d: %v", found.Root.Revision, im.Follows, found.Damaged)
		}
	}
}

// While one node waits for its PUT another takes the turn, so none fails twice in a row.
func TestATranscriptThatTimesOutIsLoggedOnlyIfThatGoesOn(t *testing.T) {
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
				s.append(n.member, lane.Band(id))
				s.change(n.member)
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
			t.Error("half a minute without a transcript was not logged")
		}
	})
}

type lineCounter struct{ atomic.Int32 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

// makeCursorOfLevelTwo leaves the transcript's keys as an upgrade from that level finds them.
func (s *scene) makeCursorOfLevelTwo() {
	older := must(decodeCursor(must(catalog.Get(s.ctx, s.catalog, cursorKey)).Value))
	older.level = 2
	s.write(s.member, catalog.Put(cursorKey, older.encode()), catalog.Delete(catalog.Key(keyHints+owingHint)))
}

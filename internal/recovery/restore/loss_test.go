package restore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/read"
	"github.com/tarnhq/tarn/internal/table/gc"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/tier"
)

// A place is where an event is.
type place struct {
	topic     string
	partition int32
	offset    record.Offset
}

// A stream is what consumers find in a cluster.
type stream struct {
	events map[place]string
	ends   map[place]record.Offset // by place without an offset
	// salvaged are the side topic's values, each under "topic/partition/value".
	salvaged map[string]bool
}

func consume(t *testing.T, cat *catalog.Memory, store objstore.Store) stream {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	topics := must(topic.Open(ctx, cat, must(cluster.Join(ctx, cat, store)), quiet))
	reader := read.New(read.Config{Catalog: cat, Store: store, Topics: topics, Logger: quiet})
	var running sync.WaitGroup
	running.Go(func() { reader.Run(ctx) })
	defer running.Wait()
	defer cancel()

	s := stream{events: map[place]string{}, ends: map[place]record.Offset{}, salvaged: map[string]bool{}}
	for _, of := range topics.Current().All() {
		for partition := range of.Partitions {
			seeks := []read.Seek{{Topic: of, Partition: partition, Timestamp: read.Latest}, {Topic: of, Partition: partition, Timestamp: read.Earliest}}
			reader.ListOffsets(ctx, seeks)
			end := must(seeks[0].Offset, seeks[0].Err)
			s.ends[place{of.Name, partition, 0}] = end
			for next := must(seeks[1].Offset, seeks[1].Err); next < end; {
				wants := []read.PartitionFetch{{Topic: of, Partition: partition, Offset: next, MaxBytes: 1 << 20}}
				reader.Fetch(ctx, wants, read.Limits{MinBytes: 1, MaxBytes: 1 << 20, MaxWait: time.Millisecond})
				for _, batch := range must(wants[0].Batches, wants[0].Err) {
					s.add(of.Name, partition, batch)
					next = batch.End() + batch.Shift
				}
			}
		}
	}
	return s
}

func (s *stream) add(name string, partition int32, batch read.Shifted) {
	const atAttributes, control = 22, 0x20
	if batch.Built[atAttributes]&control != 0 {
		return // it takes a consumer past a hole
	}
	must(0, record.Scan(batch.Built, func(offset record.Offset, r *record.Record) error {
		if !strings.HasPrefix(name, SalvagePrefix) {
			s.events[place{name, partition, offset + batch.Shift}] = string(r.Value)
			return nil
		}
		headers := map[string]string{}
		for key, value := range r.Headers.All() {
			headers[string(key)] = string(value)
		}
		if headers[StatusHeader] != Unconfirmed {
			return fmt.Errorf("a salvaged event has the headers %v", headers)
		}
		s.salvaged[path.Join(headers[TopicHeader], headers[PartitionHeader], string(r.Value))] = true
		return nil
	}))
}

// lost checks a restored stream against the one before, and returns the places whose
// events are gone. No offset may have another event, or be free for one.
func (s *stream) lost(t *testing.T, before map[place]string) (lost []place) {
	t.Helper()
	for at, value := range before {
		got, kept := s.events[at]
		if end, exists := s.ends[place{at.topic, at.partition, 0}]; exists && end <= at.offset {
			t.Fatalf("%v will be given out again: the partition ends at %d", at, end)
		}
		if !kept {
			lost = append(lost, at)
		} else if got != value {
			t.Fatalf("%v had %s, and now has %s", at, value, got)
		}
	}
	return lost
}

func (s *stream) wantSalvaged(t *testing.T, before map[place]string, lost []place) {
	t.Helper()
	for _, at := range lost {
		if !s.salvaged[path.Join(at.topic, fmt.Sprint(at.partition), before[at])] {
			t.Fatalf("%v is neither back nor salvaged", at)
		}
	}
}

func (w *world) consume() stream { return consume(w.t, w.Catalog, w.Store) }

func (w *world) record() { w.Must(w.recorder.Record(w.ctx)) }

// restoreDespiteDamage is restore for a bucket that may be damaged.
func (w *world) restoreDespiteDamage() string {
	cat := catalog.NewMemory()
	account := must(Run(w.ctx, w.config(cat)))
	w.Must(Accept(w.ctx, cat, w.Store, token(account)))
	w.MoveTo(cat)
	return account
}

func (w *world) logObjects() (names []string) {
	for _, object := range w.Store.Objects(cataloglog.Folder) {
		names = append(names, object.Name)
	}
	return names
}

func (w *world) replace(object string, edit func([]byte) []byte) {
	data := edit(must(w.Store.Get(w.ctx, object, objstore.Whole)))
	w.Must(w.Store.Delete(w.ctx, object))
	w.Must(w.Store.Put(w.ctx, object, data))
}

func flip(data []byte) []byte {
	if len(data) > 0 {
		data[len(data)/2] ^= 1
	}
	return data
}

func TestARestoreThatLosesNothingLeavesNoHoleAndNoSideTopic(t *testing.T) {
	w := newWorld(t)
	for range 3 { // their entries are in no backup, but their segments are still there
		w.Produce(w.a)
		w.record()
		w.fold(w.a)
		w.Checkpoint(0)
		w.backUp()
	}
	before := w.consume()
	w.restore()
	if after := w.consume(); !reflect.DeepEqual(before, after) {
		t.Errorf("there was %v, and there is %v", before, after)
	}
}

// history makes log objects of all kinds, with a topic that is created and one that grows.
func (w *world) history() {
	for step := range 8 {
		w.Produce(w.a, w.b)
		switch step {
		case 1:
			w.backUp()
		case 2:
			w.Produce(w.Create("late", 1))
		case 3:
			w.fold(w.a)
		case 4:
			w.Checkpoint(0)
		}
		w.commitOffset("g", int64(step))
		w.record()
	}
}

func (w *world) commitOffset(name string, at int64) {
	group := must(groupstore.Read(w.ctx, w.Catalog, name))
	w.Must(group.Offsets.Set(groupstore.Partition{Topic: w.a.ID}, groupstore.Offset{At: at}))
	must(group.Save(w.Topics.Current(), 1, func(write groupstore.Write) (catalog.Revision, error) {
		result, err := w.Catalog.Commit(w.ctx, catalog.Txn{Parts: []catalog.Part{write.Part}})
		return result.Revision, err
	}))
}

func (w *world) offsetOf(name string) int64 {
	offset, _ := must(groupstore.Read(w.ctx, w.Catalog, name)).Offsets.Get(groupstore.Partition{Topic: w.a.ID})
	return offset.At
}

// logObjectsByRecord returns each backup by itself, and each log object of keys with the copies of its log object of entries.
func (w *world) logObjectsByRecord() (records [][]string) {
	var objects []string
	all := w.logObjects()
	for i, name := range all {
		objects = append(objects, name)
		copyFollows := i+1 < len(all) && cataloglog.StemOf(all[i+1]) == cataloglog.StemOf(name)
		if !strings.HasSuffix(name, ".entries") && !copyFollows {
			records = append(records, objects)
			objects = nil
		}
	}
	return records
}

func TestARestoreFallsBackPastBadLogObjectsAndNeverReusesAnOffset(t *testing.T) {
	tier.Slow(t)
	spoil := func(data []byte) []byte {
		obj := must(cataloglog.Decode(data))
		for _, item := range slices.Concat(obj.Items, obj.Log) {
			flip(item.Value)
		}
		return obj.Encode()
	}
	harms := map[string]func(w *world, object string){
		"flipped":      func(w *world, object string) { w.replace(object, flip) },
		"missing":      func(w *world, object string) { w.Must(w.Store.Delete(w.ctx, object)) },
		"badly valued": func(w *world, object string) { w.replace(object, spoil) },
	}
	const logObjects = 10
	for name, harm := range harms {
		for count := 1; count <= 3; count++ {
			for first := range logObjects - count + 1 {
				w := newWorld(t)
				w.history()
				before, all := w.consume(), w.logObjectsByRecord()
				if len(all) != logObjects {
					t.Fatal(all)
				}
				bad := slices.Concat(all[first : first+count]...)
				for _, object := range bad {
					harm(w, object)
				}
				if first == 0 && count == 3 { // all that have the first topics
					if _, err := Run(w.ctx, w.config(catalog.NewMemory())); !errors.Is(err, cataloglog.ErrNoBackup) || w.Cluster.Verify(w.ctx) != nil {
						t.Errorf("%s: %v", name, err)
					}
					continue
				}
				account := w.restoreDespiteDamage()
				t.Logf("%s: %v", name, bad)
				after, newest := w.consume(), first+count == logObjects
				lost := after.lost(t, before.events)

				if _, exists := after.ends[place{topic: "late"}]; !exists {
					if !strings.Contains(account, "ACCEPTING DELETES") || !strings.Contains(account, "topics/name/late") {
						t.Fatal(account)
					}
					lost = slices.DeleteFunc(lost, func(at place) bool { return at.topic == "late" })
				}
				after.wantSalvaged(t, before.events, lost)
				if count == 1 && !newest && (len(lost) > 0 || w.offsetOf("g") != 7) {
					t.Fatalf("one log object cost %v, and the group is at %d", lost, w.offsetOf("g"))
				}
				// Nothing shows that the newest log objects were ever there.
				if unseen := name == "missing" && newest; len(lost) > 0 && !unseen && !strings.Contains(account, "DAMAGE") {
					t.Fatal(account)
				}
			}
		}
	}
}

func TestProducersOfEventsThatOnlyATableFileTellsOfAreHeld(t *testing.T) {
	w := newWorld(t)
	known := w.logObjects()
	for range 3 {
		w.Produce(w.a)
	}
	w.fold(w.a)
	w.Pass(2)
	w.Must(gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.recorder.Record, RecordHorizon: w.recorder.RecordHorizon, Logger: quiet}).SweepLog(w.ctx))
	before := w.consume()
	w.Must(w.Store.Delete(w.ctx, slices.DeleteFunc(w.logObjects(), func(name string) bool { return slices.Contains(known, name) })...))
	if left := w.Store.Objects(segment.Folder); len(left) > 0 {
		t.Fatal(left)
	}

	if account := w.restore(); !strings.Contains(account, "PRODUCERS ARE HELD") {
		t.Errorf("a retry of those events would be stored twice:\n%s", account)
	}
	if after := w.consume(); len(after.lost(t, before.events)) != 0 {
		t.Error(after)
	}
}

func TestAStraySegmentThatCannotBeCountedLeavesALongHole(t *testing.T) {
	flipBlockAndTrailer := func(data []byte) []byte {
		data[20] ^= 1
		data[len(data)-20] ^= 1
		return data
	}
	for _, from := range []level.Level{3, level.Newest} {
		for _, harm := range []func([]byte) []byte{flipBlockAndTrailer, func(data []byte) []byte { return data[:5] }, func([]byte) []byte { return nil }} {
			w := newWorld(t)
			name := w.Produce(w.a, w.b)
			before := w.consume()
			w.replace(name, harm)
			cat, account := restoreAndMigrate(w.ctx, w.Store, from)
			if !strings.Contains(account, name+" may hold lost events") {
				t.Error(account)
			}
			after := consume(t, cat, w.Store)
			after.lost(t, before.events)
		}
	}
}

func TestAKeyOfAnUnknownKindIsRestoredAndAHintIsNot(t *testing.T) {
	w := newWorld(t)
	value := envelope.Format{Tag: "XX", Version: 1}.Seal(nil)
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put("quotas/new", value), catalog.Put("routes/k", value)}}))
	w.record()
	w.restore()
	if !bytes.Equal(must(catalog.Get(w.ctx, w.Catalog, "quotas/new")).Value, value) || must(catalog.Get(w.ctx, w.Catalog, "routes/k")).Revision != 0 {
		t.Error("the wrong keys are back")
	}
}

func TestAGroupIsAsOfTheCatalogLogThoughItsLogHasStartedAfresh(t *testing.T) {
	w := newWorld(t)
	const commits = 600
	w.Skip(w.a, commits, hole.LostObject)
	for at := range int64(commits) {
		w.commitOffset("g", at)
		if at%50 == 49 {
			w.record()
		}
	}
	if must(groupstore.Read(w.ctx, w.Catalog, "g")).Head.First == 0 {
		t.Fatal("the log has not started afresh")
	}
	if w.restore(); w.offsetOf("g") != commits-1 {
		t.Error(w.offsetOf("g"))
	}
}

// An operator who has read the account may want to restore again, in another way.
func TestAnEpochThatIsNotAcceptedLeavesNoLogObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, cat := newWorld(t), catalog.NewMemory()
		must(Run(w.ctx, w.config(cat)))
		w.MoveTo(cat)
		before, recorder := w.logObjects(), w.newRecorder()
		running, stop := context.WithTimeout(w.ctx, time.Minute)
		defer stop()
		w.Must(recorder.Run(running))
		if err := recorder.Record(w.ctx); !errors.Is(err, cluster.ErrReadOnly) || !slices.Equal(before, w.logObjects()) {
			t.Error(err, w.logObjects())
		}
	})
}

// The store leaves every segment out of its listings, or denies each object once.
func TestOneWrongAnswerOfTheStoreLosesNothing(t *testing.T) {
	for _, unlisted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.Produce(w.a)
			w.record()
			before, cat := w.consume(), catalog.NewMemory()
			cfg := w.config(cat)
			cfg.Store = &mistaken{Store: w.Store, unlisted: unlisted}
			w.adopt(cat, must(Run(w.ctx, cfg)))
			if after := w.consume(); len(after.lost(t, before.events)) > 0 {
				t.Errorf("%d events became %d", len(before.events), len(after.events))
			}
		})
	}
}

type mistaken struct {
	objstore.Store
	unlisted bool
	denied   sync.Map
}

func (m *mistaken) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	if _, again := m.denied.LoadOrStore(name, true); !again && !m.unlisted {
		return nil, objstore.ErrNotFound
	}
	m.denied.Delete(name)
	return m.Store.Get(ctx, name, r)
}

func (m *mistaken) List(ctx context.Context, prefix string) iter.Seq2[objstore.Object, error] {
	return func(yield func(objstore.Object, error) bool) {
		for object, err := range m.Store.List(ctx, prefix) {
			hidden := m.unlisted && strings.HasPrefix(object.Name, segment.Folder)
			if !hidden && !yield(object, err) {
				return
			}
		}
	}
}

func TestASpillThatIsLostWithTheCatalogIsReadFromItsCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		var spills []lane.Spill
		for range 3 {
			w.Produce(w.a, w.b)
			spills = w.Checkpoint(0).Spills
		}
		w.Pass(100)
		idle, cancel := context.WithTimeout(w.ctx, 10*time.Minute)
		defer cancel()
		w.Must(cataloglog.NewRecorder(cataloglog.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Preferred: func() bool { return true }, Logger: quiet}).Run(idle))
		if slices.ContainsFunc(w.logObjects(), func(name string) bool { return strings.HasSuffix(name, ".transcript") }) {
			t.Fatalf("the catalog log is still there: %v", w.logObjects())
		}
		w.Must(w.Store.Delete(w.ctx, spills[len(spills)-1].Object))

		w.restore()
		w.wantEvents(w.a, 4)
		w.wantEvents(w.b, 4)
	})
}

// Heartbeats write nothing, so a group whose members had nothing to commit was last written long ago.
func TestARestoredGroupHasAllItsRetentionBeforeIt(t *testing.T) {
	w := newWorld(t)
	w.commitOffset("g", 0)
	w.record()
	w.restore()
	now := must(cluster.Join(w.ctx, w.Catalog, w.Store)).Clock().UnixMilli()
	if active := must(groupstore.Read(w.ctx, w.Catalog, "g")).Head.ActiveMs; active != now {
		t.Errorf("the group has been idle for %d ms", now-active)
	}
}

// restoreWithEventsOnlyInFiles loses the log objects and the segments of some folded events. It returns
// the events from before, and the table files.
func (w *world) restoreWithEventsOnlyInFiles() (before stream, files []objstore.Object) {
	known := w.logObjects()
	w.Produce(w.a)
	w.fold(w.a)
	w.Pass(2)
	w.Must(gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.recorder.Record, RecordHorizon: w.recorder.RecordHorizon, Logger: quiet}).SweepLog(w.ctx))
	before, files = w.consume(), w.Store.Objects(path.Dir(index.FileName(w.a.ID, "")))
	w.Must(w.Store.Delete(w.ctx, slices.DeleteFunc(w.logObjects(), func(name string) bool { return slices.Contains(known, name) })...))
	w.restore()
	return before, files
}

func TestTableFilesFromBeforeARestoreAreKeptUntilTheyAreReleased(t *testing.T) {
	w := newWorld(t)
	// The table takes only one of two rivals.
	w.Must(w.Store.Put(w.ctx, index.FileName(w.a.ID, w.Cluster.NewName()), must(w.Store.Get(w.ctx, w.filesOf(w.a)[0], objstore.Whole))))
	_, files := w.restoreWithEventsOnlyInFiles()
	w.restore() // a second one must not forget them
	sweepAndCount := func() int {
		sweeper := gc.New(gc.Config{Catalog: w.Catalog, Store: w.Store, Cluster: w.Cluster, Record: w.newRecorder().Record, Bucket: tabletest.Bucket, Grace: time.Second, Logger: quiet})
		for range 3 {
			w.Pass(100)
			w.Must(sweeper.SweepTables(w.ctx))
		}
		return len(w.Store.Objects(path.Dir(files[0].Name)))
	}
	if left := sweepAndCount(); left != len(files) {
		t.Errorf("%d of %d files are left", left, len(files))
	}
	w.Must(Release(w.ctx, w.Catalog, w.Store))
	if sweepAndCount() == len(files) {
		t.Error("the release frees no file")
	}
}

func TestEventsThatOnlyTableFilesHaveComeBack(t *testing.T) {
	w := newWorld(t)
	before, _ := w.restoreWithEventsOnlyInFiles()
	w.wantAllBack(before)
}

func TestAnAccountTellsOfNoLossThatDidNotHappen(t *testing.T) {
	for name, c := range map[string]struct {
		lose       func(*world)
		from       level.Level
		says, omit []string
	}{
		"an event that only its segment tells of": {
			from: level.Newest,
			lose: func(w *world) { w.Produce(w.a) },
			says: []string{"NO ACKNOWLEDGED EVENT"},
			omit: []string{"skipped", SalvagePrefix, "Repeat any", "Withdraw again", "forgotten", "held"},
		},
		"an event that was never acknowledged": {
			from: 3,
			lose: func(w *world) { w.Produce(w.a) },
			says: []string{"NO ACKNOWLEDGED EVENT", "never acknowledged, though", "may double them"},
			omit: []string{"even if it was acknowledged", "Repeat any", "Withdraw again", "forgotten", "held"},
		},
		"an event of a topic that does not wait": {
			from: 3,
			lose: func(w *world) {
				w.Must(w.Topics.Configure(w.ctx, w.a.ID, func(c topic.Config) error { maps.Copy(c, hasty); return nil }))
				w.record()
				w.Produce(w.a)
			},
			says: []string{"even if it was acknowledged", "Only topics with ack.after.transcript=false"},
			omit: []string{"NO ACKNOWLEDGED EVENT", "Repeat any", "forgotten"},
		},
		"a damaged log object": {
			from: level.Newest,
			lose: func(w *world) {
				w.Produce(w.a)
				w.Create("c", 1)
				w.record()
				all := w.logObjects()
				for _, name := range all {
					if cataloglog.StemOf(name) == cataloglog.StemOf(all[len(all)-1]) {
						w.replace(name, flip)
					}
				}
			},
			says: []string{"No event that the bucket still tells of", "Repeat any", "Withdraw again"},
			omit: []string{"NO ACKNOWLEDGED EVENT", "No confirmed change"},
		},
	} {
		w := newWorld(t)
		c.lose(w)
		_, account := restoreAndMigrate(w.ctx, w.Store, c.from)
		for _, words := range slices.Concat(c.says, c.omit) {
			if strings.Contains(account, words) != slices.Contains(c.says, words) {
				t.Errorf("%s: the account is wrong about %q:\n%s", name, words, account)
			}
		}
	}
}

// Up to level 3 such a file had events that were never acknowledged.
func TestAFileThatIsAheadOfTheCatalogLogCostsNoProducerItsState(t *testing.T) {
	for _, l := range []level.Level{3, level.Newest} {
		w := newWorld(t)
		w.Produce(w.a)
		w.record()
		w.Produce(w.a)
		w.Propose(w.a)
		if account := w.restoreFromLevel(l); strings.Contains(account, "its producers are forgotten") || strings.Contains(account, "HELD") {
			t.Error(account)
		}
	}
}

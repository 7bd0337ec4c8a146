package migrate

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/lane/lanetest"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/expire"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/catalogtest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A scene is a stopped cluster with what each step is for. The clusters that earlier
// releases have really written are in test/upgrade.
type scene struct {
	*tabletest.World
	t    *testing.T
	from level.Level

	// trimmed has a row below its log start offset. behind has a spill and unfolded events.
	trimmed, behind *topic.Topic
	end             record.Offset // of behind
}

func newScene(t *testing.T, from level.Level, lastly ...func(*scene)) *scene {
	s := &scene{World: tabletest.New(t, 0), t: t, from: from, end: 6}
	s.trimmed = s.Create("trimmed", lane.Slots)
	s.behind = s.Create("behind", 1)
	for range 2 {
		s.Produce(s.trimmed)
	}
	s.Propose(s.trimmed)
	s.Commit(s.trimmed)
	s.raiseStart(s.trimmed, 1)

	id, _ := s.behind.Place(0)
	for range 3 {
		s.Produce(s.behind)
		s.Produce(s.behind)
		s.Checkpoint(id)
	}
	for _, do := range lastly {
		do(s)
	}
	if from <= lastWithoutBands {
		s.Must(lanetest.SplitBands(t.Context(), s.Catalog))
	}
	s.lowerLevel()
	return s
}

// raiseStart leaves no copy in the root, unless the level's release would have.
func (s *scene) raiseStart(t *topic.Topic, start record.Offset) {
	ctx, root := s.t.Context(), s.Table(t).Root
	edit := index.NewReader(s.Store, 1<<20).Edit(t, root, s.Cluster.NewName)
	s.Must(edit.RaiseStart(ctx, 0, start))
	if s.from >= 3 {
		s.Must(edit.CopyStarts(ctx))
	}
	must(s.Catalog.Commit(ctx, root.Swap(t.ID, must(edit.Write(ctx)), nil)))
}

// lowerLevel writes the identity and the mark as the release of s.from did.
func (s *scene) lowerLevel() {
	ctx, id := s.t.Context(), s.Cluster.Identity().ID
	identity := envelope.Format{Tag: "ID", Version: 1}.Seal(fmt.Appendf(nil, `{"ID":%q,"Epoch":0,"Bound":true}`, id))
	suffix := ""
	if s.from > level.Oldest {
		identity = envelope.Format{Tag: "ID", Version: 2}.Seal(fmt.Appendf(nil, `{"ID":%q,"Epoch":0,"Bound":true,"Level":%d}`, id, s.from))
		suffix = fmt.Sprint("..", s.from)
	}
	result := must(s.Catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.IdentityKey, identity)}}))
	for _, mark := range s.Store.Objects(cluster.Folder) {
		s.Must(s.Store.Delete(ctx, mark.Name))
	}
	s.Must(s.Store.Put(ctx, fmt.Sprintf("%s%s-0000-%016x%s", cluster.Folder, id, result.Revision, suffix), nil))
}

func (s *scene) config() Config { return s.configWith(s.Catalog, s.Store) }

func (s *scene) configWith(cat catalog.Catalog, store objstore.Store) Config {
	return Config{Cluster: must(backup.VisitAnyLevel(s.t.Context(), cat, store)), Store: store, Logger: s.Logger}
}

func (s *scene) migrate() {
	s.t.Helper()
	s.Must(Run(s.t.Context(), s.config()))
	s.MoveTo(s.Catalog)
}

const lastWithoutBands level.Level = 3

func fromEachLevel(t *testing.T, test func(*scene)) { fromEachLevelUpTo(t, level.Newest-1, test) }

func fromEachLevelUpTo(t *testing.T, last level.Level, test func(*scene)) {
	for from := level.Oldest; from <= last; from++ {
		t.Run(fmt.Sprint("from level ", from), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { test(newScene(t, from)) })
		})
	}
}

// wantRowsKept holds whenever a node can join. From level 2 on, rows below
// the log start offsets are those that DeleteRecords has ordered out.
func (s *scene) wantRowsKept() {
	s.t.Helper()
	s.MoveTo(s.Catalog)
	trimmed := s.Topics.Current().ByID(s.trimmed.ID)
	if kept := !expire.FollowsStarts(trimmed); kept != (s.from == level.Oldest) {
		s.t.Errorf("the table keeps the rows that have left the stream: %v", kept)
	}
	if trimmed.Config.TableRetention() != trimmed.Config.Retention() {
		s.t.Errorf("its retention has changed: %v", trimmed.Config)
	}
	if behind := s.Topics.Current().ByID(s.behind.ID); behind.Config.HasTableRetention() {
		s.t.Error("a table without such rows has got a retention")
	}
}

// wantEveryEntryInTheBucket holds whenever a node can join.
func (s *scene) wantEveryEntryInTheBucket() {
	s.t.Helper()
	ctx := s.t.Context()
	found := must(cataloglog.Find(ctx, s.Store, s.Cluster.Identity().ID))
	id, _ := s.behind.Place(0)
	var end record.Offset
	_, _, err := found.Entries(ctx, cataloglog.EntryVisitor{
		OfBand: func(e *lane.BandEntry) { end = max(end, e.Ends(id)[0]) },
		OfLane: func(*lane.Entry) {},
		HasAll: func() bool { return false },
	})
	s.Must(err)
	if found.Level != level.Newest || end != s.end {
		s.t.Errorf("a restore finds level %d, and offsets up to %d", found.Level, end)
	}
}

func (s *scene) wantStartsInTheRoot() {
	s.t.Helper()
	withoutBucket := index.NewReader(objstore.NewMemory(), 1<<20)
	starts, err := withoutBucket.SpareStarts(s.t.Context(), s.Table(s.trimmed).Root)
	if err != nil || starts.At(0) != 1 {
		s.t.Errorf("the root has the starts %v (%v)", starts, err)
	}
}

func (s *scene) wantEverySpillCopied() {
	s.t.Helper()
	ctx := s.t.Context()
	id, _ := s.behind.Place(0)
	checkpoint, _, err := lane.Log{Catalog: s.Catalog, Store: s.Store}.Read(ctx, id)
	s.Must(err)
	if len(checkpoint.Spills) == 0 {
		s.t.Fatal("the scene has no spill")
	}
	for _, spill := range checkpoint.Spills {
		spare := cataloglog.CopyOf(spill)
		copied, err := s.Store.Get(ctx, spare.Object, spare.Range)
		if err != nil || !bytes.Equal(copied, must(s.Store.Get(ctx, spill.Object, spill.Range))) {
			s.t.Errorf("%s has no copy (%v)", spill.Object, err)
		}
	}
}

func (s *scene) wantMigrated() {
	s.t.Helper()
	s.wantRowsKept()
	s.wantEveryEntryInTheBucket()
	s.wantStartsInTheRoot()
	s.wantEverySpillCopied()
	if status := must(ReadStatus(s.t.Context(), s.config())); status.Stage != cluster.Done || status.From != s.from || status.Level != level.Newest {
		s.t.Errorf("the status is %+v", status)
	}
}

func TestRowsOutliveTheUpgradeThoughAnEarlierReleaseRemovedTheTablesRetention(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		var log bytes.Buffer
		s.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))
		s.migrate()
		s.wantRowsKept()
		if told := strings.Contains(log.String(), "topic=trimmed table.retention.ms="); told != (s.from == level.Oldest) {
			s.t.Errorf("the operator was told: %q", log.String())
		}
	})
}

func TestAfterTheUpgradeDeletedEventsOutliveTheLossOfBothCopiesOfTheStarts(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		s.migrate()
		s.wantStartsInTheRoot()
	})
}

func TestAfterTheUpgradeEverySpillOfAnEarlierReleaseHasACopy(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		s.migrate()
		s.wantEverySpillCopied()
	})
}

func TestAfterTheUpgradeACatalogFromBeforeItIsRefused(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		old := catalogtest.Copy(s.t, s.Catalog)
		s.migrate()
		// Whoever shares an etcd raises its revision, which was all that level 1 compared.
		for range 100 {
			must(old.Commit(s.t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put("neighbour", nil)}}))
		}
		if _, err := backup.VisitAnyLevel(s.t.Context(), old, s.Store); !errors.Is(err, cluster.ErrMismatch) {
			s.t.Errorf("upgrading it again gave %v", err)
		}
	})
}

func TestTheBackupIsOfTheEarlierLevelAndComesBeforeTheFence(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		ctx := s.t.Context()
		link := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{})
		var backedUp level.Level
		link.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
			if txn.Writes(catalog.Key(cluster.IdentityKey)) {
				backedUp = must(cataloglog.Find(ctx, s.Store, s.Cluster.Identity().ID)).Level
			}
			return send()
		})
		s.Must(Run(ctx, s.configWith(link, s.Store)))
		if backedUp != s.from {
			s.t.Errorf("at the fence the bucket had a backup of level %d", backedUp)
		}
	})
}

// killedAt runs a migration that dies just after its nth write, and reports whether it got that far.
func (s *scene) killedAt(n int64) (killed bool) {
	ctx, kill := context.WithCancel(s.t.Context())
	defer kill()
	var writes atomic.Int64
	errKilled := errors.New("killed")
	write := func(do func() error) error {
		count := writes.Add(1)
		if count > n {
			return errKilled
		}
		err := do()
		if count == n {
			kill()
			return errKilled
		}
		return err
	}

	link, store := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{}), objstore.NewFaulty(s.Store, 1)
	link.SetHook(func(_ context.Context, _ catalog.Txn, send func() (catalog.Result, error)) (result catalog.Result, _ error) {
		err := write(func() (err error) {
			result, err = send()
			return err
		})
		return result, err
	})
	store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
		if call.Op == objstore.OpPut || call.Op == objstore.OpDelete {
			return write(do)
		}
		return do()
	})
	err := Run(ctx, s.configWith(link, store))
	if writes.Load() < n {
		s.Must(err)
	}
	return writes.Load() >= n
}

func TestAMigrationThatIsKilledAfterAnyWriteCanBeRunAgain(t *testing.T) {
	for from := level.Oldest; from < level.Newest; from++ {
		stages := map[cluster.Stage]bool{}
		for n, killed := int64(1), true; killed && !t.Failed(); n++ {
			synctest.Test(t, func(t *testing.T) {
				s := newScene(t, from)
				killed = s.killedAt(n)
				stage := must(ReadStatus(t.Context(), s.config())).Stage
				stages[stage] = true

				_, err := cluster.Join(t.Context(), s.Catalog, s.Store)
				if mustWait := stage == NotBegun || stage == cluster.Paused; mustWait != errors.Is(err, cluster.ErrNeedsUpgrade) {
					t.Fatalf("from level %d, after write %d, at the stage %q, a node got %v", from, n, stage, err)
				}
				if err == nil {
					s.wantRowsKept()
					s.wantEveryEntryInTheBucket()
				}
				s.migrate()
				s.wantMigrated()
			})
		}
		if len(stages) != 4 {
			t.Errorf("from level %d, the kills left only the stages %v", from, stages)
		}
	}
}

func TestMigrationsMayOverlapAndLoseTheirReplies(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		var tools sync.WaitGroup
		for seed := range uint64(4) {
			cfg := s.configWith(catalog.NewFaulty(s.Catalog, seed, catalog.Faults{LoseReply: 0.1}), s.Store)
			tools.Go(func() {
				if err := Run(s.t.Context(), cfg); err != nil {
					s.t.Error(err)
				}
			})
		}
		tools.Wait()
		s.wantMigrated()
	})
}

// With so many lost replies a run may give up, and its operator then runs it again.
func TestEightMigrationsThatLoseHalfOfTheirRepliesAllEnd(t *testing.T) {
	const maxRuns = 100
	fromEachLevel(t, func(s *scene) {
		var tools sync.WaitGroup
		for seed := range uint64(8) {
			link := catalog.NewFaulty(s.Catalog, seed, catalog.Faults{})
			cfg := s.configWith(link, s.Store)
			link.SetFaults(catalog.Faults{LoseReply: 0.5})
			tools.Go(func() {
				err := Run(s.t.Context(), cfg)
				for runs := 1; err != nil && !isFinal(err) && runs < maxRuns; runs++ {
					err = Run(s.t.Context(), cfg)
				}
				if err != nil {
					s.t.Error(err)
				}
			})
		}
		tools.Wait()
		s.wantMigrated()
	})
}

func (s *scene) revision() catalog.Revision {
	return must(s.Catalog.Read(s.t.Context(), catalog.Latest, cluster.Keys)).Revision
}

func TestAnUpgradeThatIsDoneChangesNothingMore(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		s.migrate()
		revision, objects := s.revision(), s.Store.Objects("")
		s.migrate()
		if s.revision() != revision || !reflect.DeepEqual(s.Store.Objects(""), objects) {
			s.t.Error("the second run has written")
		}
	})
}

func TestADamagedValueRefusesTheUpgradeWhileTheEarlierReleaseCanStillRepairIt(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		ctx, key := s.t.Context(), index.RootKey(s.trimmed.ID)
		value := slices.Clone(must(catalog.Get(ctx, s.Catalog, key)).Value)
		value[len(value)/2] ^= 1
		must(s.Catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(key, value)}}))

		err := Run(ctx, s.config())
		if !errors.Is(err, envelope.ErrCorrupt) || !strings.Contains(err.Error(), key) {
			s.t.Errorf("got %v", err)
		}
		if p := must(cluster.ReadProgress(ctx, s.Catalog)); p.Level != s.from {
			s.t.Errorf("the cluster is at level %d", p.Level)
		}
	})
}

func TestADamagedIndexKeepsItsRowsAndDoesNotProlongThePause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t, level.Oldest)
		s.Must(s.Store.Delete(t.Context(), s.Table(s.trimmed).Root.Starts))
		if err := Run(t.Context(), s.config()); err == nil || !strings.Contains(err.Error(), "run `tarn repair`") {
			t.Errorf("got %v", err)
		}
		s.wantRowsKept()
	})
}

func TestTheStatusNamesTheTablesThatLackEventsFromBeforeTheUpgrade(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		s.migrate()
		time.Sleep(time.Second)
		s.Produce(s.trimmed)
		status := must(ReadStatus(s.t.Context(), s.config()))
		if !slices.Equal(status.CatchingUp, []string{"behind"}) || !strings.Contains(status.Text(), "tables: behind.") {
			s.t.Errorf("the status is %+v:\n%s", status, status.Text())
		}
		s.Propose(s.behind)
		s.Commit(s.behind)
		if status := must(ReadStatus(s.t.Context(), s.config())); len(status.CatchingUp) > 0 {
			s.t.Errorf("after the fold the status is %+v", status)
		}
	})
}

// The announcements are spelled out, so that this also pins their formats.
func TestTheStatusSaysWhatEachRunningNodeReads(t *testing.T) {
	s := newScene(t, level.Oldest)
	broker := envelope.Format{Tag: "BR", Version: 1}.Seal
	must(s.Catalog.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{
		catalog.Put("routes/broker/0000000007", broker([]byte(`{"ID":7,"Host":"h","Port":1}`))),
		catalog.Put("routes/broker/0000000008", broker([]byte(`{"ID":8,"Host":"h","Port":2,"MaxLevel":3}`))),
		catalog.Put("compactors/c", nil),
		catalog.Put("compactors/d", envelope.Format{Tag: "CO", Version: 1}.Seal([]byte(`{"max_level":2}`))),
	}}))
	revision := s.revision()
	status := must(ReadStatus(t.Context(), s.config()))
	want := []Node{{"broker", "7 at h:1", 1}, {"broker", "8 at h:2", 3}, {"compactor", "c", 1}, {"compactor", "d", 2}}
	if !slices.Equal(status.Nodes, want) || status.Stage != NotBegun || s.revision() != revision {
		t.Errorf("the status is %+v", status)
	}
}

// runWithDamageInThePause spoils a lane's newest entry, and calls then, as the level is raised.
func (s *scene) runWithDamageInThePause(then func()) (sound catalog.Item, _ error) {
	ctx := s.t.Context()
	id, _ := s.behind.Place(0)
	entries := must(s.Catalog.Read(ctx, catalog.Latest, id.After(0))).Ranges[0]
	newest := entries[len(entries)-1]
	link := catalog.NewFaulty(s.Catalog, 1, catalog.Faults{})
	link.SetHook(func(_ context.Context, txn catalog.Txn, send func() (catalog.Result, error)) (catalog.Result, error) {
		if txn.Writes(catalog.Key(cluster.IdentityKey)) {
			must(s.Catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(newest.Key, []byte("?"))}}))
			then()
		}
		return send()
	})
	return newest, Run(ctx, s.configWith(link, s.Store))
}

// Its offsets would otherwise be given out again.
func TestAnEntryThatIsDamagedInThePauseStopsTheUpgradeUntilItIsBack(t *testing.T) {
	fromEachLevelUpTo(t, lastWithoutBands, func(s *scene) {
		ctx := s.t.Context()
		newest, err := s.runWithDamageInThePause(func() {
			for _, logObject := range s.Store.Objects(cataloglog.Folder) {
				s.Must(s.Store.Delete(ctx, logObject.Name))
			}
		})
		if err == nil || !strings.Contains(err.Error(), newest.Key) {
			s.t.Fatalf("got %v", err)
		}
		must(s.Catalog.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(newest.Key, newest.Value)}}))
		s.migrate()
		s.wantMigrated()
	})
}

// Level 1's backups leave out the entries' producers.
func TestAnEntryThatIsDamagedInThePauseIsTakenFromTheBackup(t *testing.T) {
	for from := level.Oldest + 1; from <= lastWithoutBands; from++ {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t, from, func(s *scene) { s.Produce(s.behind) })
			s.end++
			_, err := s.runWithDamageInThePause(func() {})
			s.Must(err)
			s.MoveTo(s.Catalog)
			s.wantMigrated()
		})
	}
}

// pause leaves what a migration does that is killed once it has raised the level.
func (s *scene) pause(u cluster.Upgrade) { s.Must(s.config().Cluster.BeginUpgrade(s.t.Context(), u)) }

func TestADamagedRecordOfAnUpgradeLosesNoEvent(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		ctx := s.t.Context()
		s.pause(cluster.Upgrade{From: s.from, Stage: cluster.Paused})
		for _, key := range []string{"cluster/upgrade", "cluster/upgrade-copy"} {
			s.Catalog.FlipBit(key, 50)
			if _, err := cluster.Join(ctx, s.Catalog, s.Store); err == nil {
				s.t.Fatalf("with %s damaged, a node joined in the pause", key)
			}
		}
		if err := Run(ctx, s.config()); !errors.Is(err, envelope.ErrCorrupt) {
			s.t.Fatalf("with no record to go by, the upgrade ended with %v", err)
		}
		s.Catalog.FlipBit("cluster/upgrade-copy", 50)
		s.migrate()
		s.wantMigrated()
	})
}

func TestAnUpgradeTakesOverFromOneThatTheLastReleaseLeftUnfinished(t *testing.T) {
	fromEachLevelUpTo(t, lastWithoutBands, func(s *scene) {
		from := s.from
		s.pause(cluster.Upgrade{From: from, Stage: cluster.Paused, KeepID: true})
		s.from = level.Newest - 1
		s.lowerLevel()
		s.from = from

		s.migrate()
		s.wantMigrated()
		if u := must(cluster.ReadProgress(s.t.Context(), s.Catalog)).Upgrade; !u.KeepID || u.From != from {
			s.t.Errorf("the record is %+v", u)
		}
	})
}

// unconditional ignores the condition of a PUT, which travels in the context.
type unconditional struct{ objstore.Store }

func (s unconditional) Put(_ context.Context, name string, data []byte) error {
	return s.Store.Put(context.Background(), name, data)
}

func TestAStoreWithoutConditionalWritesIsRefusedBeforeThePause(t *testing.T) {
	fromEachLevel(t, func(s *scene) {
		err := Run(s.t.Context(), s.configWith(s.Catalog, unconditional{s.Store}))
		if now := must(cluster.ReadProgress(s.t.Context(), s.Catalog)).Level; !errors.Is(err, objstore.ErrUnconditional) || now != s.from {
			s.t.Errorf("the cluster is at level %d, after: %v", now, err)
		}
	})
}

package restore

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// recordWithout writes a log object while the values of some keys are damaged. They are sound afterwards.
func (w *world) recordWithout(keys ...string) {
	var spoil, undo []catalog.Op
	for _, key := range keys {
		spoil = append(spoil, catalog.Put(key, []byte("?")))
		if item := must(catalog.Get(w.ctx, w.Catalog, key)); item.Revision != 0 {
			undo = append(undo, catalog.Put(key, item.Value))
		} else {
			undo = append(undo, catalog.Delete(catalog.Key(key)))
		}
	}
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: spoil}))
	if err := w.recorder.Record(w.ctx); !errors.Is(err, envelope.ErrCorrupt) {
		w.t.Fatal(err)
	}
	must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: undo}))
}

const strayDamage = "access/user/spoilt"

func TestTopicsThatAreCreatedBesideADamagedValueComeBackWithTheirEvents(t *testing.T) {
	for name, damaged := range map[string]func(small *topic.Topic) string{
		"a user":         func(*topic.Topic) string { return strayDamage },
		"an older topic": func(*topic.Topic) string { return topic.Key("a").Start },
		"the free cell":  func(*topic.Topic) string { return topic.SentinelKey },
		"its own layout": func(small *topic.Topic) string { return index.LayoutKey(small.ID) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			small, large := w.Create("small", 2), w.Create("large", lane.Slots+1)
			w.Produce(w.b, small, large)
			w.fold(small, large)
			w.Produce(w.b, small, large)
			w.commitOffset("g", 1)
			w.recordWithout(damaged(small))
			before := w.consume()

			account := w.restoreDespiteDamage()
			if after := w.consume(); len(after.lost(t, before.events)) > 0 || strings.Contains(account, "topics/name/small") {
				t.Fatalf("%v are lost: %s", after.lost(t, before.events), account)
			}
			if w.offsetOf("g") != 1 {
				t.Error("the group has gone back")
			}
			w.wantEvents(w.b, 3)
			w.wantEvents(large, 2)
			// The next topic gets cells of its own.
			w.wantEvents(w.Create("next", 2), 0)
		})
	}
}

func TestATopicThatHasGrownBesideADamagedValueComesBackWithAllItsEvents(t *testing.T) {
	w := newWorld(t)
	w.Must(w.Topics.Grow(w.ctx, w.a.ID, lane.Slots+3))
	grown := w.Topics.Current().ByID(w.a.ID)
	w.Produce(grown)
	w.fold(grown)
	w.Produce(grown, w.b)
	w.recordWithout(strayDamage)
	before := w.consume()

	w.restoreDespiteDamage()
	if after := w.consume(); !reflect.DeepEqual(before, after) {
		t.Errorf("there was %v, and there is %v", before, after)
	}
	w.fold(grown)
	if after := w.consume(); !reflect.DeepEqual(before, after) {
		t.Errorf("there was %v, and after a fold there is %v", before, after)
	}
}

func TestTheEventsOfANewTopicThatIsLostAreSalvagedThoughALaterOneComesBack(t *testing.T) {
	w := newWorld(t)
	lost := w.Create("lost", 1)
	kept := w.Create("kept", 1)
	value := w.Produce(lost)
	w.Produce(kept)
	w.recordWithout(topic.Key("lost").Start)
	before := w.consume()

	account := w.restoreDespiteDamage()
	after := w.consume()
	if gone := after.lost(t, before.events); !slices.Equal(gone, []place{{"lost", 0, 0}}) || !after.salvaged[value] || !strings.Contains(account, "topics/name/lost") {
		t.Errorf("%v are lost, and %v are salvaged: %s", gone, after.salvaged, account)
	}
}

func TestANewTopicComesBackAsItWasBeforeItsValueWasDamaged(t *testing.T) {
	w := newWorld(t)
	w.Must(w.Topics.Delete(w.ctx, w.a.ID))
	again := w.Create("a", 1)
	w.Produce(again)
	w.recordWithout(strayDamage)
	w.Must(w.Topics.Grow(w.ctx, again.ID, 2))
	w.recordWithout(strayDamage, topic.Key("a").Start)

	w.restoreDespiteDamage()
	if got := w.Topics.Current().ByName("a"); !reflect.DeepEqual(got, again) {
		t.Fatalf("it is %+v, and was %+v", got, again)
	}
	w.wantEvents(again, 1)
}

func (w *world) schemas() *schema.Registry {
	return schema.New(schema.Config{Catalog: w.Catalog, Cluster: w.Cluster, Topics: w.Topics, Logger: quiet})
}

func TestSchemasThatAreRegisteredBesideADamagedValueComeBackUnlessTheyNeedIt(t *testing.T) {
	const ofPart = "schemas/id/0000000002"
	for damaged, wantLost := range map[string][]string{
		strayDamage:            nil,
		"schemas/head":         nil,
		"schemas/subject/part": {"part"},
		ofPart:                 {"part", "whole"},
	} {
		t.Run(damaged, func(t *testing.T) {
			w := newWorld(t)
			newest := map[string]schema.Registered{}
			register := func(subject, text string, references ...schema.Reference) {
				newest[subject] = must(w.schemas().Register(w.ctx, subject, schema.Draft{Text: text, References: references}))
			}
			register("old", `"int"`)
			w.record()
			register("part", `{"type":"record","name":"Part","fields":[]}`)
			register("whole", `{"type":"array","items":"Part"}`, schema.Reference{Name: "Part", Subject: "part", Version: 1})
			register("old", `"long"`)
			register("new", `"string"`)
			before := must(w.schemas().Latest(w.ctx))
			w.recordWithout(damaged)

			w.restoreDespiteDamage()
			after := must(w.schemas().Latest(w.ctx))
			w.Must(after.Damage())
			for subject, want := range newest {
				got, err := after.Version(subject, want.Version, schema.Live)
				isBack := err == nil && got.ID == want.ID && after.ByID(got.ID).Text == want.Text
				// A registration is confirmed unless it depends on the value.
				if lost := slices.Contains(wantLost, subject); isBack == lost || before.DependsOn(subject, []string{damaged}) != lost {
					t.Errorf("subject %s: %+v, %v", subject, got, err)
				}
			}
			if register("next", `"bytes"`); newest["next"].ID <= newest["new"].ID {
				t.Errorf("id %d is given out again", newest["next"].ID)
			}
		})
	}
}

// After a pause of the catalog log, only the newest tables and checkpoints tell of some entries.
func TestEntriesThatWereTrimmedBeforeAnyLogObjectHadThemOutliveADamagedValue(t *testing.T) {
	for _, damaged := range []string{strayDamage, topic.Key("b").Start} {
		w := newWorld(t)
		for range 3 {
			w.Produce(w.a, w.b)
			w.fold(w.a)
			w.Produce(w.a, w.b)
			w.Checkpoint(0)
		}
		w.recordWithout(damaged)
		before := w.consume()

		w.restoreDespiteDamage()
		if after := w.consume(); len(after.lost(t, before.events)) > 0 {
			t.Errorf("without %s, %v are lost", damaged, after.lost(t, before.events))
		}
	}
}

// trim writes a band's checkpoints as a broker does, so the entries that its tables have leave the catalog.
func (w *world) trim(band lane.Band) {
	log := lane.Log{Catalog: w.Catalog, Store: w.Store}
	stored := must(log.ReadBand(w.ctx, band))
	folded := must(index.ReadBandFolded(w.ctx, w.Catalog, w.Topics.Current(), band))
	var lanes [lane.BandLanes]lane.Staged
	for i, id := range band.Lanes() {
		base, entries := stored.Lane(id)
		lanes[i] = lane.Staged{Image: must(log.Restore(w.ctx, id, base, entries)).Image(base), Folded: folded[i]}
	}
	_, txn, err := log.StageBand(w.ctx, stored, &lanes, w.Cluster.NewName)
	w.Must(err)
	must(w.Catalog.Commit(w.ctx, txn))
}

// changesOfA each write a key that topic a's table depends on, and return it.
var changesOfA = map[string]func(*world) string{
	"partitions": func(w *world) string {
		w.Must(w.Topics.Grow(w.ctx, w.a.ID, 3))
		return topic.Key("a").Start
	},
	"columns": func(w *world) string {
		table := w.Table(w.a)
		layout := must(evolve.Evolve(table.Layout, []shred.Schema{{ID: 1, Type: shred.JSON, Text: `{"properties":{"tip":{"type":"integer"}}}`}}))
		must(w.Catalog.Commit(w.ctx, table.SetLayout(layout)))
		return index.LayoutKey(w.a.ID)
	},
	"root": func(w *world) string { return index.RootKey(w.a.ID) },
}

// loseChangeAfterAPause restores without a value that was written while the catalog log stood still.
// It returns an error if that costs events.
func loseChangeAfterAPause(w *world, change func(*world) string) error {
	key := change(w)
	a := w.Topics.Current().ByID(w.a.ID)
	for range 3 {
		w.Produce(a, w.b)
		w.Produce(a)
		w.fold(a, w.b)
		w.trim(0)
	}
	w.recordWithout(key)
	before := w.consume()

	w.restoreDespiteDamage()
	after := w.consume()
	if lost := after.lost(w.t, before.events); len(lost) > 0 {
		return fmt.Errorf("%v are lost", lost)
	}
	w.wantAllBack(before)
	return nil
}

func TestATableThatGoesBackGetsTheEntriesThatNoLogObjectHas(t *testing.T) {
	for name, change := range changesOfA {
		if err := loseChangeAfterAPause(newWorld(t), change); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAResetThatIsConfirmedWhileItsGroupIsDamagedOutlivesTheCatalog(t *testing.T) {
	for _, repaired := range []bool{false, true} {
		w := newWorld(t)
		w.commitOffset("g", 1)
		w.record()
		w.commitOffset("g", 0)
		view := must(w.Catalog.Read(w.ctx, catalog.Latest, groupstore.Keys))
		head := view.Ranges[0][slices.IndexFunc(view.Ranges[0], func(item catalog.Item) bool {
			_, isHead := groupstore.LogOf(item.Key)
			return isHead
		})]
		must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(head.Key, []byte("?"))}}))
		w.record()
		if repaired {
			must(w.Catalog.Commit(w.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(head.Key, head.Value)}}))
			w.record()
		}
		w.Must(w.recorder.AwaitChange(w.ctx, view.Revision))
		confirmed := w.recorder.Holds(view.Revision, groupstore.KeysOf("g")) // what a coordinator waits for

		w.restoreDespiteDamage()
		if at := w.offsetOf("g"); confirmed != repaired || confirmed && at != 0 {
			t.Errorf("repaired: %v, confirmed: %v, and the group is at %d", repaired, confirmed, at)
		}
	}
}

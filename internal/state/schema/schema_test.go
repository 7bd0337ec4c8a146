package schema

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	kafka "github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newConfig() Config { return join(catalog.NewMemory(), objstore.NewMemory()) }

// join returns the Config of one more node.
func join(cat catalog.Catalog, store objstore.Store) Config {
	log := slog.New(slog.DiscardHandler)
	member := must(cluster.Join(ctx, cat, store))
	return Config{Catalog: cat, Cluster: member, Store: store, Topics: must(topic.Open(ctx, cat, member, log)), Logger: log}
}

// record returns a schema of int fields. A name that ends in "?" has a default.
func record(names ...string) Draft {
	fields := ""
	for i, name := range names {
		if i > 0 {
			fields += ","
		}
		if last := len(name) - 1; name[last] == '?' {
			fields += fmt.Sprintf(`{"name":%q,"type":"int","default":0}`, name[:last])
		} else {
			fields += fmt.Sprintf(`{"name":%q,"type":"int"}`, name)
		}
	}
	return Draft{Text: `{"type":"record","name":"R","fields":[` + fields + `]}`}
}

func wantError[T any](t *testing.T, want error) func(T, error) {
	return func(_ T, err error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func columnNames(l shred.Layout) (names []string) {
	for _, c := range l.Typed {
		names = append(names, c.Name)
	}
	return names
}

func TestEachLevelPicksItsDirectionAndItsVersions(t *testing.T) {
	for _, c := range []struct {
		history []Draft
		next    Draft
		takenAt []Level
	}{
		{[]Draft{record("a")}, record("a", "b?"), levels},
		{[]Draft{record("a")}, record("b"), []Level{None}},
		{[]Draft{record("a")}, record("a", "b"), []Level{None, Forward, ForwardTransitive}},
		{[]Draft{record("a", "b")}, record("a"), []Level{None, Backward, BackwardTransitive}},
		{[]Draft{record("a"), record("a", "b?")}, record("a", "b"), []Level{None, Backward, Forward, Full, ForwardTransitive}},
		{[]Draft{record("a", "b"), record("a", "b?")}, record("a"), []Level{None, Backward, Forward, Full, BackwardTransitive}},
	} {
		for _, level := range levels {
			r := New(newConfig())
			must(r.SetLevel(ctx, Global, level))
			for _, d := range c.history {
				must(r.Register(ctx, "s", d))
			}
			reasons := must(r.Check(ctx, "s", AllVersions, c.next))
			_, err := r.Register(ctx, "s", c.next)
			if want := slices.Contains(c.takenAt, level); want != (err == nil) || want != (len(reasons) == 0) || !want && !errors.Is(err, ErrIncompatible) {
				t.Errorf("%s after %v at %s: %v, %q", c.next.Text, c.history, level, err, reasons)
			}
		}
	}
}

func TestAnIdAndItsReferencesOutliveEveryDeletion(t *testing.T) {
	r := New(newConfig())
	must(r.Register(ctx, "part", record("a")))
	whole := must(r.Register(ctx, "whole", Draft{Text: `["null","R"]`, References: []Reference{{Name: "R", Subject: "part", Version: Latest}}}))
	wantError[[]int](t, ErrReferenced)(r.DeleteSubject(ctx, "part", false))
	for _, subject := range []string{"whole", "part"} {
		must(r.DeleteSubject(ctx, subject, false))
		must(r.DeleteSubject(ctx, subject, true))
	}
	if again := must(r.Register(ctx, "part", record("b"))); again.ID <= whole.ID || again.Version != 2 {
		t.Errorf("id %d, version %d: both must be new", again.ID, again.Version)
	}
	if again := must(r.Register(ctx, "whole", record("c"))); again.Version != 1 {
		t.Errorf("a subject that nothing refers to goes on with version %d", again.Version)
	}
	s := must(New(r.cfg).Latest(ctx))
	must(s.Parse(s.ByID(whole.ID)))
	if ref := s.ByID(whole.ID).References[0]; must(s.Version(ref.Subject, ref.Version, Purged)).ID != ref.ID {
		t.Error("the reference leads to another schema")
	}
}

func TestATableLearnsOfASchemaThatWasDeletedBeforeAnyFold(t *testing.T) {
	r := New(newConfig())
	orders := must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1}))
	must(r.Register(ctx, "orders-value", record("city")))
	must(r.DeleteSubject(ctx, "orders-value", false))
	must(r.DeleteSubject(ctx, "orders-value", true))
	layout := must(r.Evolve("orders", shred.Layout{}, nil))
	if got := columnNames(layout); !slices.Equal(got, []string{"city"}) {
		t.Errorf("columns %v", got)
	}
	if again := must(r.Evolve("orders", layout, nil)); again.Version != layout.Version {
		t.Error("the layout changes with nothing new")
	}

	must(0, r.cfg.Topics.Delete(ctx, orders.ID))
	must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1}))
	must(r.Register(ctx, "orders-value", record("City")))
	must(0, r.Sync(ctx))
	if got := columnNames(must(r.Evolve("orders", shred.Layout{}, nil))); !slices.Equal(got, []string{"City"}) {
		t.Errorf("a new topic of the same name has the columns %v", got)
	}
}

func TestASchemaThatATableCannotTakeIsRegisteredAndHoldsUpNoOther(t *testing.T) {
	r := New(newConfig())
	must(r.Register(ctx, "orders-value", record("a")))
	must(r.Register(ctx, "orders-value", record("a", "City?")))
	must(r.Register(ctx, "orders-value", record("a", "z?")))
	orders := must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1}))
	stored := must(evolve.Evolve(shred.Layout{}, []shred.Schema{{ID: 99, Text: record("city", "zone").Text}}))
	must(r.cfg.Cluster.Commit(ctx, cluster.NoObjects, must(index.ReadTable(ctx, r.cfg.Catalog, orders.ID)).SetLayout(stored)))

	must(r.Register(ctx, "orders-value", record("a", "Zone?")))
	must(r.Register(ctx, "orders-key", record("_kafka_offset")))
	layout := must(r.Evolve("orders", stored, nil))
	if got := columnNames(layout); !slices.Equal(got, []string{"city", "zone", "a", "z"}) || must(r.Evolve("orders", layout, nil)).Version != layout.Version {
		t.Errorf("the version that does not fit should hold up no other: %v", got)
	}

	// The upgrade gives the table _kafka_extra, and so a place for every field.
	layout.Extra = true
	if layout = must(r.Evolve("orders", layout, nil)); len(layout.Plans) != 5 {
		t.Errorf("%d of 5 schemas have plans", len(layout.Plans))
	}
}

func TestATableTakesTheSchemasThatItsEventsNameAndFit(t *testing.T) {
	for _, secured := range []bool{false, true} {
		cfg := newConfig()
		cfg.Secured = secured
		r := New(cfg)
		must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1}))
		must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "pay-roll", Partitions: 1}))

		survey := new(shred.Survey)
		writer := must(tablefile.NewWriter(shred.Layout{Extra: true}))
		writer.Survey(survey)
		for offset, use := range []struct {
			subject, field string
			body           []byte
		}{
			{"shop.Order", "by_record", []byte{2}},
			{"orders-shop.Refund", "by_topic_and_record", []byte{2}},
			{"shop.Unrelated", "not_fitting", []byte{2, 2, 2}},
			{"pay-roll-value", "of_another_topic", []byte{2}},
			{"pay-roll-hr.Salary", "of_its_record", []byte{2}},
		} {
			id := must(r.Register(ctx, use.subject, record(use.field))).ID
			value := append([]byte{0, 0, 0, 0, byte(id)}, use.body...)
			must(0, writer.Add(0, kafka.Offset(offset), 0, &kafka.Record{Value: value}))
		}

		must(0, r.Sync(ctx))
		want := []string{"by_record", "by_topic_and_record"}
		if got := columnNames(must(r.Evolve("orders", shred.Layout{Extra: true}, survey.Schemas()))); !slices.Equal(got, want) {
			t.Errorf("secured: %t, columns %v", secured, got)
		}
	}
}

func TestMetadataAndBuiltInImportsAreTaken(t *testing.T) {
	r := New(newConfig())
	owned := record("a")
	owned.Metadata = &Metadata{Properties: map[string]string{"owner": "billing"}}
	priced := Draft{Type: shred.Protobuf, Text: `syntax = "proto3"; import "google/type/money.proto"; import "confluent/meta.proto";
		message M { google.type.Money price = 1 [(confluent.field_meta).tags = "PII"]; }`}
	must(r.Register(ctx, "b-value", priced))
	first := must(r.Register(ctx, "a-value", owned))
	if bare := must(r.Register(ctx, "a-value", record("a"))); bare.ID != first.ID || bare.Metadata == nil {
		t.Errorf("a serializer that knows only the text got %+v", bare.Schema)
	}
	owned.Metadata = &Metadata{Properties: map[string]string{"owner": "sales"}}
	if second := must(r.Register(ctx, "a-value", owned)); second.Version != 2 || second.ID == first.ID {
		t.Errorf("other metadata gave version %d, id %d", second.Version, second.ID)
	}
}

func TestAnImportKeepsIdsAndNeverTakesOneOver(t *testing.T) {
	r := New(newConfig())
	at := func(d Draft, id ID, version int) Draft { d.ID, d.Version = id, version; return d }
	wantError[Registered](t, ErrNotPermitted)(r.Register(ctx, "s", at(record("a"), 40, 7)))
	must(r.SetMode(ctx, Global, Import, false))
	for range 2 {
		if got := must(r.Register(ctx, "s", at(record("a"), 40, 7))); got.ID != 40 || got.Version != 7 {
			t.Errorf("id %d, version %d", got.ID, got.Version)
		}
	}
	wantError[Registered](t, ErrNotPermitted)(r.Register(ctx, "other", at(record("b"), 40, 1)))
	wantError[Registered](t, ErrNotPermitted)(r.Register(ctx, "s", at(record("b"), 41, 7)))
	must(r.SetMode(ctx, Global, ReadOnly, false))
	must(r.Register(ctx, "s", record("a")))
	wantError[Registered](t, ErrNotPermitted)(r.Register(ctx, "s", record("a", "b?")))
	wantError[[]int](t, ErrNotPermitted)(r.DeleteSubject(ctx, "s", false))
	wantError[Mode](t, ErrNotPermitted)(r.SetMode(ctx, Global, Import, false))
	must(r.SetMode(ctx, Global, ReadWrite, false))
	if got := must(r.Register(ctx, "s", record("a", "b?"))); got.ID != 41 || got.Version != 8 {
		t.Errorf("id %d, version %d", got.ID, got.Version)
	}
}

func TestAnEventCannotBringAnotherTopicsFieldsIntoItsTable(t *testing.T) {
	cfg := newConfig()
	cfg.Secured = true
	r := New(cfg)
	for _, name := range []string{"pay", "pay-roll", "salaries"} {
		must(r.cfg.Topics.Create(ctx, topic.Spec{Name: name, Partitions: 1}))
	}
	must(r.Register(ctx, "salaries-value", Draft{Text: `{"type":"record","name":"Secret","fields":[{"name":"bonus","type":"int"}]}`}))
	wrapper := Draft{
		Text:       `{"type":"record","name":"Wrapper","fields":[{"name":"wrapped","type":"Secret"}]}`,
		References: []Reference{{Name: "Secret", Subject: "salaries-value", Version: 1}},
	}
	for subject, draft := range map[string]Draft{"salaries": record("of_a_topic"), "pay-roll": record("of_a_longer_name"), "hr.Wrapper": wrapper} {
		id := must(r.Register(ctx, subject, draft)).ID
		survey := new(shred.Survey)
		writer := must(tablefile.NewWriter(shred.Layout{Extra: true}))
		writer.Survey(survey)
		must(0, writer.Add(0, 0, 0, &kafka.Record{Value: []byte{0, 0, 0, 0, byte(id), 2}}))
		must(0, r.Sync(ctx))
		if got := columnNames(must(r.Evolve("pay", shred.Layout{Extra: true}, survey.Schemas()))); len(got) > 0 {
			t.Errorf("%s gave the columns %v", subject, got)
		}
	}
}

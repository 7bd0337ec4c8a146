package schema

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	kafka "github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/test/tier"
)

func registryWithOrders() *Registry {
	r := New(newConfig())
	must(r.cfg.Topics.Create(ctx, topic.Spec{Name: "orders", Partitions: 1}))
	return r
}

// foldOrders returns the layout that a fold of one value leaves, and the value's typed columns as engines see them.
func foldOrders(r *Registry, layout shred.Layout, value []byte) (_ shred.Layout, filled []string) {
	must(0, r.Sync(ctx))
	survey := new(shred.Survey)
	var info tablefile.Info
	for range 2 {
		layout = must(r.Evolve("orders", layout, survey.Schemas()))
		writer := must(tablefile.NewWriter(layout))
		writer.Survey(survey)
		must(0, writer.Add(0, 0, 0, &kafka.Record{Value: value}))
		var err error
		_, info, err = writer.Finish()
		must(0, err)
	}
	shown, _ := layout.Shown(shred.Naming{})
	for _, leaf := range must(column.NewTree(append(layout.Own(), shown...))).Leaves {
		if leaf.ID >= column.FirstTypedID && column.Filled(info.Stats, leaf.ID) > 0 {
			filled = append(filled, leaf.Name)
		}
	}
	return layout, filled
}

func TestTheMessageThatIsProducedGetsItsColumnsWhereverItIsInItsFile(t *testing.T) {
	const (
		item   = `message Item { string id = 1; }`
		order  = `message Order { int64 id = 1; repeated Item items = 2; }`
		refund = `message Refund { bool id = 1; }`
		batch  = `message Batch { bool id = 1; repeated Order orders = 2; }`
		list   = `message List { repeated Order orders = 1; }`
	)
	for _, file := range []struct {
		messages string
		index    byte // of Order
	}{
		{item + order, 1}, {order + item + list, 0}, {refund + item + order, 2}, {item + order + list, 1}, {item + order + batch, 1},
		{order + item, 0}, {batch + order + item, 1}, {batch + item + order, 2},
	} {
		r := registryWithOrders()
		id := must(r.Register(ctx, "orders-value", Draft{Type: shred.Protobuf, Text: `syntax = "proto3";` + file.messages})).ID
		value := []byte{0, 0, 0, 0, byte(id), 2, 2 * file.index, 8, 7}
		layout, filled := foldOrders(r, shred.Layout{Extra: true}, value)
		if !slices.Equal(filled, []string{"id"}) {
			t.Errorf("%s: Order{id: 7} is in %v", file.messages, filled)
		}

		value[6] = 100
		if again, _ := foldOrders(r, layout, value); again.Version != layout.Version {
			t.Errorf("%s: a value that names no message changed the layout", file.messages)
		}
	}
}

func TestALaterVersionOfTheFirstMessageDoesNotWaitForItsParts(t *testing.T) {
	const file = `syntax = "proto3"; message Order { int64 id = 1; repeated Item items = 2; %s } message Item { string id = 1; }`
	r := registryWithOrders()
	id := must(r.Register(ctx, "orders-value", Draft{Type: shred.Protobuf, Text: fmt.Sprintf(file, "")})).ID
	value := []byte{0, 0, 0, 0, byte(id), 0, 8, 7}
	layout, _ := foldOrders(r, shred.Layout{Extra: true}, value)

	must(r.Register(ctx, "orders-value", Draft{Type: shred.Protobuf, Text: fmt.Sprintf(file, "int64 tip = 3;")}))
	layout, _ = foldOrders(r, layout, value)
	if last := layout.Typed[len(layout.Typed)-1]; last.Name != "tip" {
		t.Errorf("got the columns %+v", layout.Typed)
	}
}

// producesOnlyOrders reports where Order{id: 7} goes, if that is not id. The table has had an earlier version of Order, beside a Batch with an id.
func producesOnlyOrders(earlier string, extra bool) error {
	const file = `syntax = "proto3"; message Batch { string id = 1; repeated Order orders = 2; } message Order { %s }`
	r := registryWithOrders()
	order := func(fields string) []byte {
		id := must(r.Register(ctx, "orders-value", Draft{Type: shred.Protobuf, Text: fmt.Sprintf(file, fields)})).ID
		return []byte{0, 0, 0, 0, byte(id), 2, 2, 8, 7}
	}
	layout, _ := foldOrders(r, shred.Layout{Extra: extra}, order(earlier))
	layout.Extra = true
	_, filled := foldOrders(r, layout, order("int64 id = 1;"))
	// Only where the Batch has got a column does the Order's id need a second one.
	if !slices.Contains(filled, "id") || extra && len(filled) != 1 {
		return fmt.Errorf("Order{id: 7} is in %v", filled)
	}
	return nil
}

func TestAMessageThatIsNeverProducedTakesNoColumn(t *testing.T) {
	if err := producesOnlyOrders("", true); err != nil {
		t.Error(err)
	}
}

// At format level 1 no value could add a plan, so the Batch has got the column id.
func TestAMessageThatGotAColumnAtLevelOneKeepsNoValueFromItsName(t *testing.T) {
	if err := producesOnlyOrders("int64 id = 1;", false); err != nil {
		t.Error(err)
	}
}

// renamed returns a version whose only field has its nth name.
func renamed(n int) Draft {
	return Draft{Text: fmt.Sprintf(`{"type":"record","name":"R","fields":[{"name":"n%d","aliases":["n%d"],"type":"int"}]}`, n, n-1)}
}

// withTerms has the field n, and so many others with defaults that do not compress.
func withTerms(count int) Draft {
	fields := `{"name":"n","type":"int"}`
	for i := range count {
		noise := make([]byte, 3000)
		_, _ = rand.NewChaCha8([32]byte{byte(i)}).Read(noise) // it never fails
		fields += fmt.Sprintf(`,{"name":"terms%d","type":"string","default":%q}`, i, base64.StdEncoding.EncodeToString(noise))
	}
	return Draft{Text: `{"type":"record","name":"R","fields":[` + fields + `]}`}
}

func TestASchemaGetsItsColumnsThoughThereIsNoRoomForItsDefaults(t *testing.T) {
	r := registryWithOrders()
	layout := shred.Layout{Extra: true}
	for _, count := range []int{0, 10, 60} {
		id := must(r.Register(ctx, "orders-value", withTerms(count))).ID
		var filled []string
		layout, filled = foldOrders(r, layout, append([]byte{0, 0, 0, 0, byte(id), 14}, strings.Repeat("\x02a", count)...))
		if len(filled) != 1+count || fillBytes(layout) > maxFillBytes {
			t.Fatalf("version %d fills %d columns, want %d; the fills take %d bytes", id, len(filled), 1+count, fillBytes(layout))
		}
	}

	// The first version keeps the defaults that it had, and no other name is shown.
	_, filled := foldOrders(r, layout, []byte{0, 0, 0, 0, 1, 14})
	shown, unavailable := layout.Shown(shred.Naming{})
	for _, c := range shown {
		if !strings.HasSuffix(c.Name, column.IncompleteSuffix) && !slices.Contains(filled, c.Name) {
			t.Errorf("%s is null in a row of the first version", c.Name)
		}
	}
	if len(filled) != 11 || len(unavailable) != 50 {
		t.Errorf("the first version fills %d columns, and %d names are unavailable", len(filled), len(unavailable))
	}
}

// Each of 60 fields has been renamed once. Later versions change nothing but a comment.
func TestRenamedFieldsStayInBothColumnsThroughManyVersions(t *testing.T) {
	tier.Slow(t)
	const fields, versions = 60, 80
	r := registryWithOrders()
	layout := shred.Layout{Extra: true}
	for v := range versions {
		var declared []string
		for i := range fields {
			declared = append(declared, fmt.Sprintf(`{"name":"f%d_%d","aliases":["f%[1]d_%[3]d"],"type":"int"}`, i, min(v, 1)+1, min(v, 1)))
		}
		text := fmt.Sprintf(`{"type":"record","name":"R","doc":"%d","fields":[%s]}`, v, strings.Join(declared, ","))
		id := must(r.Register(ctx, "orders-value", Draft{Type: shred.Avro, Text: text})).ID
		var filled []string
		layout, filled = foldOrders(r, layout, append([]byte{0, 0, 0, 0, byte(id)}, strings.Repeat("\x0e", fields)...))
		if want := fields * min(v+1, 2); len(filled) != want || len(layout.Plans) != v+1 {
			t.Fatalf("version %d fills %d columns, want %d; there are %d plans", v+1, len(filled), want, len(layout.Plans))
		}
	}
}

func TestAFieldsNewestNameHasAllItsValuesAfterHundredsOfRenames(t *testing.T) {
	r := registryWithOrders()
	layout := shred.Layout{Extra: true}
	for i := 1; i <= 250; i++ {
		must(r.Register(ctx, "orders-value", renamed(i)))
		if i%50 != 0 {
			continue
		}
		for _, id := range []int{1, i} {
			var filled []string
			layout, filled = foldOrders(r, layout, []byte{0, 0, 0, 0, byte(id), 14})
			_, unavailable := layout.Shown(shred.Naming{})
			// A streaming read may still go by the name before.
			if !slices.Contains(filled, fmt.Sprint("n", i)) || !slices.Contains(filled, fmt.Sprint("n", i-1, "_int")) || len(unavailable) != i-1 {
				t.Fatalf("with %d names, version %d fills %v, and %d names are unavailable", i, id, filled, len(unavailable))
			}
		}
	}
}

func TestEveryFieldOfAWideRecordCanBeRenamedTwice(t *testing.T) {
	const fields = 900
	r := registryWithOrders()
	layout := shred.Layout{Extra: true}
	for v := 1; v <= 3; v++ {
		var declared []string
		for i := range fields {
			declared = append(declared, fmt.Sprintf(`{"name":"f%d_%d","aliases":["f%[1]d_%[3]d"],"type":"int"}`, i, v, v-1))
		}
		must(r.Register(ctx, "orders-value", Draft{Text: `{"type":"record","name":"R","fields":[` + strings.Join(declared, ",") + `]}`}))
		var filled []string
		layout, filled = foldOrders(r, layout, append([]byte{0, 0, 0, 0, 1}, strings.Repeat("\x0e", fields)...))
		if len(filled) != v*fields {
			t.Fatalf("after version %d, the first fills %d columns", v, len(filled))
		}
	}
}

func TestAVersionThatWasRolledBackTakesNoColumn(t *testing.T) {
	for kind, c := range map[shred.Type]struct{ first, second, value, columns string }{
		shred.Avro: {record("price").Text, `{"type":"record","name":"R","fields":[{"name":"price","type":"double"}]}`, "\x00\x00\x00\x00\x01\x0e", "price"},
		shred.JSON: {`{"properties":{"price":{"type":"string"}}}`, `{"properties":{"price":{}}}`, `{"price":"7"}`, "price price_json"},
	} {
		r := registryWithOrders()
		first := must(r.Register(ctx, "orders-value", Draft{Type: kind, Text: c.first}))
		must(r.Register(ctx, "orders-value", Draft{Type: kind, Text: c.second}))
		must(r.DeleteVersion(ctx, "orders-value", 2, false))
		layout, filled := foldOrders(r, shred.Layout{}, []byte(c.value))
		if !slices.Equal(filled, strings.Fields(c.columns)) || kind == shred.JSON && layout.PlainJSON != int(first.ID) {
			t.Errorf("%s: the price is in %v, and plain JSON follows schema %d", kind, filled, layout.PlainJSON)
		}
	}
}

func TestASchemaThatNeedsTwoVersionsUnderOneName(t *testing.T) {
	for kind, texts := range map[shred.Type]struct{ first, second, line, order string }{
		shred.Protobuf: {
			`syntax = "proto3"; message Money { int64 units = 1; }`,
			`syntax = "proto3"; message Money { int64 units = 1; string currency = 2; }`,
			`syntax = "proto3"; import "money"; message Line { Money price = 1; }`,
			`syntax = "proto3"; import "money"; import "line"; message Order { Money total = 1; Line line = 2; }`,
		},
		shred.JSON: {
			`{"properties":{"units":{}},"additionalProperties":false}`,
			`{"properties":{"units":{},"currency":{}},"additionalProperties":false}`,
			`{"properties":{"price":{"$ref":"money"}}}`,
			`{"properties":{"total":{"$ref":"money"},"line":{"$ref":"line"}}}`,
		},
	} {
		r := registryWithOrders()
		ref := func(name string, version int) Reference {
			return Reference{Name: name, Subject: name, Version: version}
		}
		must(r.Register(ctx, "money", Draft{Type: kind, Text: texts.first}))
		must(r.Register(ctx, "money", Draft{Type: kind, Text: texts.second}))
		must(r.Register(ctx, "line", Draft{Type: kind, Text: texts.line, References: []Reference{ref("money", 1)}}))
		order := Draft{Type: kind, Text: texts.order, References: []Reference{ref("money", 2), ref("line", 1)}}
		wantError[Registered](t, evolve.ErrInvalid)(r.Register(ctx, "orders-value", order))

		// One that the first release took is typed by the later version.
		set := must(r.Latest(ctx))
		layout := must(evolve.Evolve(shred.Layout{}, []shred.Schema{set.forTable(9, must(set.resolve(order, Live)).Schema)}))
		if total := layout.Typed[0]; len(total.Children) != 2 {
			t.Errorf("%s: got the column %+v", kind, total)
		}

		must(r.SetLevel(ctx, "line", None))
		must(r.Register(ctx, "line", Draft{Type: kind, Text: texts.line, References: []Reference{ref("money", 2)}}))
		order.References[1].Version = 2
		must(r.Register(ctx, "orders-value", order))
	}
}

func TestAnotherSubjectsSpellingOfASchemaBecomesColumnsToo(t *testing.T) {
	r := registryWithOrders()
	const rest = `"title":"Order","properties":{"city":{"type":"string"}}}`
	must(r.Register(ctx, "other", Draft{Type: shred.JSON, Text: `{"title":"Draft",` + rest}))
	must(r.Register(ctx, "orders-value", Draft{Type: shred.JSON, Text: `{` + rest}))
	if _, filled := foldOrders(r, shred.Layout{}, []byte(`{"city":"Oslo"}`)); !slices.Equal(filled, []string{"city"}) {
		t.Errorf("the city is in %v", filled)
	}
}

func TestAFieldOfATopicsValuesCannotPassForOneOfTarnsColumns(t *testing.T) {
	wantError[Registered](t, evolve.ErrInvalid)(registryWithOrders().Register(ctx, "orders-value", record("_kafka_offset")))
}

// The second version drops fee and adds tip. Both have a default.
func TestDefaultsGoToOlderRowsWhicheverSubjectsHaveTheVersions(t *testing.T) {
	const own, other = "orders-value", "orders-R"
	for _, subjects := range [][2]string{{own, other}, {other, own}, {other, other}, {own, own}} {
		r := registryWithOrders()
		older, newer := []byte("\x00\x00\x00\x00\x01\x02\x02"), []byte("\x00\x00\x00\x00\x02\x02\x02")
		must(r.Register(ctx, subjects[0], record("id", "fee?")))
		layout, _ := foldOrders(r, shred.Layout{Extra: true}, older)
		must(r.Register(ctx, subjects[1], record("id", "tip?")))
		layout, inNewer := foldOrders(r, layout, newer)
		_, inOlder := foldOrders(r, layout, older)
		if !slices.Equal(inOlder, []string{"id", "fee", "tip"}) || !slices.Equal(inNewer, []string{"id", "tip"}) {
			t.Errorf("under %v, the older row fills %v, and the newer one %v", subjects, inOlder, inNewer)
		}
	}
}

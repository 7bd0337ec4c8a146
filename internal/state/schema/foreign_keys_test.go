package schema

import (
	"encoding/binary"
	"slices"
	"testing"

	kafka "github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// foldEvents returns the layout that some events leave the table orders with.
func foldEvents(r *Registry, layout shred.Layout, events ...kafka.Record) shred.Layout {
	must(0, r.Sync(ctx))
	layout = must(r.Evolve("orders", layout, nil))
	survey := new(shred.Survey)
	writer := must(tablefile.NewWriter(layout))
	writer.Survey(survey)
	for i := range events {
		must(0, writer.Add(0, kafka.Offset(i), 0, &events[i]))
	}
	return must(r.Evolve("orders", layout, survey.Schemas()))
}

func TestATableNotesTheSchemasThatOnlyItsKeysName(t *testing.T) {
	r := registryWithOrders()
	own, other := must(r.Register(ctx, "orders-key", record("id"))).ID, must(r.Register(ctx, "tips-key", record("tip"))).ID
	events := []kafka.Record{{Key: framed(own, 2)}, {Key: framed(other, 2)}, {Key: framed(99, 2)}}
	layout := foldEvents(r, shred.Layout{Extra: true}, events...)
	if !slices.Equal(layout.ForeignKeys, []shred.SchemaName{{ID: int(other)}}) || len(layout.Foreign)+len(layout.Plans) > 0 {
		t.Errorf("it notes %v for keys and %v for values, and has %d plans", layout.ForeignKeys, layout.Foreign, len(layout.Plans))
	}
	if again := foldEvents(r, layout, events...); again.Version != layout.Version {
		t.Error("the same keys change the layout again")
	}
}

func TestKeysThatAreNumbersDoNotCrowdOutAValuesSchema(t *testing.T) {
	r := registryWithOrders()
	var events []kafka.Record
	for n := range uint64(1000) {
		events = append(events, kafka.Record{Key: binary.BigEndian.AppendUint64(nil, (n+100)<<24)})
	}
	events = append(events, kafka.Record{Value: framed(must(r.Register(ctx, "shop.Order", record("cents"))).ID, 2)})
	if layout := foldEvents(r, shred.Layout{Extra: true}, events...); !slices.Contains(columnNames(layout), "cents") {
		t.Errorf("the columns are %v", columnNames(layout))
	}
}

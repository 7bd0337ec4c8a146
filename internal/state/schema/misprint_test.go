package schema

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/idl"
	kafka "github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// order returns a descriptor in which a nested type hides an outer one, and what an earlier release kept for it.
func order(more string) (descriptor, misprint Draft) {
	const source = `syntax = "proto3"; package shop;
		message Order { message Money { string currency = 1; } %s total = 1; %s } message Money { int64 cents = 1; }`
	text := must(must(idl.Parse(shred.Protobuf, fmt.Sprintf(source, "shop.Money", more), nil)).Serialized())
	return Draft{Type: shred.Protobuf, Text: text}, Draft{Type: shred.Protobuf, Text: fmt.Sprintf(source, "Money", more)}
}

// registerAsEarlier stores a schema as the releases did that verified none.
func registerAsEarlier(r *Registry, subject string, d Draft) Version {
	return must(change(ctx, r, func(s *Set) (Version, edit, error) {
		c := must(s.resolve(d, Live))
		c.Verified = false
		return s.register(ctx, subject, d, c)
	}))
}

func TestAProducerGoesOnThoughItsDescriptorWasMisprinted(t *testing.T) {
	r := New(newConfig())
	first, firstMisprint := order("")
	second, secondMisprint := order("int32 tip = 2;")
	registerAsEarlier(r, "orders-value", firstMisprint)
	registerAsEarlier(r, "orders-value", secondMisprint)
	for i, d := range []Draft{first, second} {
		if got, err := must(r.Latest(ctx)).Find("orders-value", d, Live); err != nil || got.Number != i+1 {
			t.Errorf("looking up descriptor %d gave %+v, %v", i+1, got, err)
		}
		for range 2 {
			if got, err := r.Register(ctx, "orders-value", d); err != nil || got.Version != i+3 {
				t.Errorf("registering descriptor %d gave %+v, %v", i+1, got, err)
			}
		}
		if got, err := must(r.Latest(ctx)).Find("orders-value", d, Live); err != nil || got.Number != i+3 {
			t.Errorf("once it is registered, looking up descriptor %d gave %+v, %v", i+1, got, err)
		}
	}
}

// Its reference leads to the new version, in which a field has another type than in the misprint.
func TestAProducerGoesOnThoughADescriptorThatItImportsWasMisprinted(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	batch := func(version int) Draft {
		return Draft{
			Type: shred.Protobuf, Text: `syntax = "proto3"; import "order.proto"; message Batch { repeated shop.Order orders = 1; }`,
			References: []Reference{{Name: "order.proto", Subject: "order.proto", Version: version}},
		}
	}
	registerAsEarlier(r, "batches-value", batch(registerAsEarlier(r, "order.proto", misprint).Number))
	mended := must(r.Register(ctx, "order.proto", descriptor))
	if _, err := r.Register(ctx, "batches-value", batch(mended.Version)); err != nil || mended.Version != 2 {
		t.Errorf("after version %d of its import: %v", mended.Version, err)
	}
}

func TestADescriptorIsNotGivenTheIDOfItsMisprint(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	stored := registerAsEarlier(r, "orders-value", misprint)
	if got, err := r.Register(ctx, "orders-value", descriptor); err != nil || got.ID == stored.ID {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAVersionThatWasMeantSoIsNoMisprint(t *testing.T) {
	r := New(newConfig())
	descriptor, nested := order("")
	must(r.Register(ctx, "orders-value", nested))
	wantError[Registered](t, ErrIncompatible)(r.Register(ctx, "orders-value", descriptor))
	wantError[Version](t, ErrNoSchema)(must(r.Latest(ctx)).Find("orders-value", descriptor, Live))
}

func TestADescriptorIsStoredRightlyOnceItsMisprintIsDeleted(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	stored := registerAsEarlier(r, "orders-value", misprint)
	must(r.DeleteVersion(ctx, "orders-value", stored.Number, false))
	if got, err := r.Register(ctx, "orders-value", descriptor); err != nil || got.ID == stored.ID {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAReadOnlySubjectGivesADescriptorTheIDOfItsMisprint(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	stored := registerAsEarlier(r, "orders-value", misprint)
	must(r.SetMode(ctx, "orders-value", ReadOnly, false))
	if got, err := r.Register(ctx, "orders-value", descriptor); err != nil || got.Version != stored.Number {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAChangedDescriptorMayFollowTheMisprintOfTheOneBefore(t *testing.T) {
	r := New(newConfig())
	must(r.SetLevel(ctx, Global, FullTransitive))
	_, misprint := order("")
	registerAsEarlier(r, "orders-value", misprint)
	for _, more := range []string{"int32 tip = 2;", "int32 tip = 2; int32 fee = 3;"} {
		changed, _ := order(more)
		if _, err := r.Register(ctx, "orders-value", changed); err != nil {
			t.Error(err)
		}
	}
}

func TestTheRowsOfAMisprintHaveAnError(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	old := registerAsEarlier(r, "orders-value", misprint)
	before, _ := foldOrders(r, shred.Layout{Extra: true}, nil)
	meant := must(r.Register(ctx, "orders-value", descriptor))
	for id, want := range map[ID]int64{old.ID: 1, meant.ID: 0} {
		value := []byte{0, 0, 0, 0, byte(id), 0}
		layout, _ := foldOrders(r, before, value)
		writer := must(tablefile.NewWriter(layout))
		must(0, writer.Add(0, 0, 0, &kafka.Record{Value: value}))
		_, info, err := writer.Finish()
		if got := column.Filled(info.Stats, column.ErrorID); err != nil || got != want || layout.Refilled() <= before.Version {
			t.Errorf("schema %d gives %d errors, after the refill %d (%v)", id, got, layout.Refilled(), err)
		}
	}
}

package schema

import (
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/test/knownbug"
)

// order returns a descriptor in which a nested type hides an outer one, and what an earlier release kept for it.
func order(more string) (descriptor, misprint Draft) {
	const source = `syntax = "proto3"; package shop;
		message Order { message Money { string currency = 1; } %s total = 1; %s } message Money { int64 cents = 1; }`
	text := must(must(idl.Parse(shred.Protobuf, fmt.Sprintf(source, "shop.Money", more), nil)).Serialized())
	return Draft{Type: shred.Protobuf, Text: text}, Draft{Type: shred.Protobuf, Text: fmt.Sprintf(source, "Money", more)}
}

func TestAProducerGoesOnThoughItsDescriptorWasMisprinted(t *testing.T) {
	for _, level := range []Level{Backward, FullTransitive} {
		r := New(newConfig())
		must(r.SetLevel(ctx, "orders-value", level))
		first, firstMisprint := order("")
		second, secondMisprint := order("int32 tip = 2;")
		stored := must(r.Register(ctx, "orders-value", firstMisprint))
		must(r.Register(ctx, "orders-value", secondMisprint))
		find := func(d Draft) int {
			v, _ := must(r.Latest(ctx)).Find("orders-value", d, Live)
			return v.Number
		}

		if got := find(first); got != stored.Version {
			t.Errorf("%s: a producer that only looks its schema up finds version %d", level, got)
		}
		for i, d := range []Draft{first, second} {
			if got, err := r.Register(ctx, "orders-value", d); err != nil || got.Version != 3+i || find(d) != 3+i {
				t.Errorf("%s: registering descriptor %d gave %+v, %v", level, i+1, got, err)
			}
		}
		if got := find(firstMisprint); got != stored.Version {
			t.Errorf("%s: an earlier release would find version %d", level, got)
		}
	}
}

func TestAReadOnlySubjectGivesADescriptorTheIDOfItsMisprint(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	stored := must(r.Register(ctx, "orders-value", misprint))
	must(r.SetMode(ctx, "orders-value", ReadOnly, false))
	if got, err := r.Register(ctx, "orders-value", descriptor); err != nil || got.Version != stored.Version {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestAChangedDescriptorMayFollowTheMisprintOfTheOneBefore(t *testing.T) {
	r := New(newConfig())
	_, misprint := order("")
	must(r.Register(ctx, "orders-value", misprint))
	changed, _ := order("int32 tip = 2;")
	_, err := r.Register(ctx, "orders-value", changed)
	knownbug.Shows(t, err)
}

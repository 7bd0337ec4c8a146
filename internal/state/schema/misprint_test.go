package schema

import (
	"errors"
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

// A new version would change the references of all schemas that import it.
func TestAProducerGoesOnThoughItsDescriptorWasMisprinted(t *testing.T) {
	r := New(newConfig())
	first, firstMisprint := order("")
	second, secondMisprint := order("int32 tip = 2;")
	must(r.Register(ctx, "orders-value", firstMisprint))
	must(r.Register(ctx, "orders-value", secondMisprint))
	for i, d := range []Draft{first, second} {
		if got, err := r.Register(ctx, "orders-value", d); err != nil || got.Version != i+1 {
			t.Errorf("registering descriptor %d gave %+v, %v", i+1, got, err)
		}
		if got, err := must(r.Latest(ctx)).Find("orders-value", d, Live); err != nil || got.Number != i+1 {
			t.Errorf("looking up descriptor %d gave %+v, %v", i+1, got, err)
		}
	}
}

// Nothing tells a misprint from a version whose field did have the nested type.
func TestADescriptorIsNotGivenTheIDOfItsMisprint(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	stored := must(r.Register(ctx, "orders-value", misprint))
	var verdict error
	if got, err := r.Register(ctx, "orders-value", descriptor); err == nil && got.ID == stored.ID {
		verdict = errors.New("its events will be read with the nested type")
	}
	knownbug.Shows(t, verdict)
}

func TestADescriptorIsStoredRightlyOnceItsMisprintIsDeleted(t *testing.T) {
	r := New(newConfig())
	descriptor, misprint := order("")
	stored := must(r.Register(ctx, "orders-value", misprint))
	must(r.DeleteVersion(ctx, "orders-value", stored.Version, false))
	if got, err := r.Register(ctx, "orders-value", descriptor); err != nil || got.ID == stored.ID {
		t.Errorf("got %+v, %v", got, err)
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

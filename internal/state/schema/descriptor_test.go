package schema

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/idl"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// order returns a descriptor in which a nested type hides an outer one, and what an earlier release kept for it.
func order() (descriptor, nested Draft) {
	const source = `syntax = "proto3"; package shop;
		message Order { message Money { string currency = 1; } %s total = 1; } message Money { int64 cents = 1; }`
	text := must(must(idl.Parse(shred.Protobuf, fmt.Sprintf(source, "shop.Money"), nil)).Serialized())
	return Draft{Type: shred.Protobuf, Text: text}, Draft{Type: shred.Protobuf, Text: fmt.Sprintf(source, "Money")}
}

// Nothing in the stored text tells whether it was meant so.
func TestADescriptorThatAnEarlierReleaseStoredAsAnotherSchemaIsAnIncompatibleChange(t *testing.T) {
	r := New(newConfig())
	descriptor, nested := order()
	stored := must(r.Register(ctx, "orders-value", nested))
	if _, err := r.Register(ctx, "orders-value", descriptor); !errors.Is(err, ErrIncompatible) || !strings.Contains(err.Error(), "total") {
		t.Errorf("a field's change to another message type gives %v", err)
	}
	wantError[Version](t, ErrNoSchema)(must(r.Latest(ctx)).Find("orders-value", descriptor, Live))

	// An operator lets it in as any other.
	must(r.DeleteVersion(ctx, "orders-value", stored.Version, false))
	if got, err := r.Register(ctx, "orders-value", descriptor); err != nil || got.ID == stored.ID {
		t.Errorf("once the earlier version is deleted, it gives %+v, %v", got, err)
	}
}

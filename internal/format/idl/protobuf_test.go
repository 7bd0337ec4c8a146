package idl

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	_ "go.etcd.io/etcd/api/v3/versionpb" // a node links its options

	"github.com/tarnhq/tarn/internal/format/shred"
)

// wantSameAsADescriptor sends a schema as Python's serializer does, and returns the text that is kept.
func wantSameAsADescriptor(t *testing.T, source string, references ...shred.Reference) string {
	t.Helper()
	meant := parse(t, shred.Protobuf, `syntax = "proto3"; `+source, references...)
	descriptor, err := meant.Serialized()
	if err != nil {
		t.Fatal(err)
	}
	kept := parse(t, shred.Protobuf, descriptor, references...).Text
	if !bytes.Equal(parse(t, shred.Protobuf, kept, references...).Canonical, meant.Canonical) {
		t.Errorf("%s is kept as\n%s", source, kept)
	}
	return kept
}

func TestADescriptorKeepsATypeThatANearerOneWouldHide(t *testing.T) {
	common := shred.Reference{Name: "common.proto", Text: `syntax = "proto3"; package common; message Item {}`}
	for name, source := range map[string]string{
		"an enum":        `package shop; message Order { enum Status { NEW = 0; } shop.Status delivery = 1; } enum Status { LOST = 0; }`,
		"a message":      `package shop; message Order { message Money {} shop.Money total = 1; } message Money {}`,
		"a map's values": `package shop; message Order { message Money {} map<string, shop.Money> totals = 1; } message Money {}`,
		"an import":      `package acme.common; import "common.proto"; message Item { .common.Item old = 1; }`,
		"a method's":     `package acme.common; import "common.proto"; message Item {} service S { rpc Get(.common.Item) returns (Item); }`,
		"a built-in one": `package shop.google; import "google/protobuf/timestamp.proto"; message Order { .google.protobuf.Timestamp at = 1; }`,
	} {
		t.Run(name, func(t *testing.T) { wantSameAsADescriptor(t, source, common) })
	}
}

func TestADescriptorIsKeptWithShortNamesIfNoneIsHidden(t *testing.T) {
	kept := wantSameAsADescriptor(t, `package shop; message Order { Money total = 1; map<string, Money> parts = 2; } message Money {}`)
	if strings.Contains(kept, "shop.Money") {
		t.Errorf("it is kept as\n%s", kept)
	}
}

func TestADescriptorsOwnOptionsAreNotTakenForEtcds(t *testing.T) {
	const source = `package shop; import "google/protobuf/descriptor.proto";
		extend google.protobuf.FieldOptions { string tag = %d; }
		extend google.protobuf.MessageOptions { string owner = %d; }
		message Order { option (owner) = "sales"; string email = 1 [(tag) = "pii"]; }`
	wantSameAsADescriptor(t, fmt.Sprintf(source, 50011, 50010))
	wantSameAsADescriptor(t, fmt.Sprintf(source, 50001, 50000))
}

func TestAllFilesThatConfluentsSerializersShipAreBuiltIn(t *testing.T) {
	for _, path := range []string{"confluent/types/decimal.proto", "confluent/type/variant.proto"} {
		_, err := Parse(shred.Protobuf, fmt.Sprintf(`syntax = "proto3"; import %q; message M {}`, path), nil)
		if err != nil {
			t.Error(err)
		}
	}
}

func TestADescriptorKeepsTheRulesOfAField(t *testing.T) {
	shipped := shred.Reference{Name: "confluent/meta.proto", Text: `syntax = "proto3"; package confluent;
		import "google/protobuf/descriptor.proto";
		message Rule { string name = 1; }
		message Meta { repeated Rule rules = 4; }
		extend google.protobuf.FieldOptions { Meta field_meta = 1088; }`}
	descriptor, err := parse(t, shred.Protobuf, `syntax = "proto3"; import "confluent/meta.proto";
		message M { int32 n = 1 [(confluent.field_meta) = { rules: { name: "positive" } }]; }`, shipped).Serialized()
	if err != nil {
		t.Fatal(err)
	}
	if kept := parse(t, shred.Protobuf, descriptor).Text; !strings.Contains(kept, "positive") {
		t.Errorf("it is kept as\n%s", kept)
	}
}

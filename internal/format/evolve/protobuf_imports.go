package evolve

import (
	"strings"

	"github.com/bufbuild/protocompile"
	_ "google.golang.org/genproto/googleapis/type/calendarperiod"
	_ "google.golang.org/genproto/googleapis/type/color"
	_ "google.golang.org/genproto/googleapis/type/date"
	_ "google.golang.org/genproto/googleapis/type/datetime"
	_ "google.golang.org/genproto/googleapis/type/dayofweek"
	_ "google.golang.org/genproto/googleapis/type/decimal"
	_ "google.golang.org/genproto/googleapis/type/expr"
	_ "google.golang.org/genproto/googleapis/type/fraction"
	_ "google.golang.org/genproto/googleapis/type/interval"
	_ "google.golang.org/genproto/googleapis/type/latlng"
	_ "google.golang.org/genproto/googleapis/type/localized_text"
	_ "google.golang.org/genproto/googleapis/type/money"
	_ "google.golang.org/genproto/googleapis/type/month"
	_ "google.golang.org/genproto/googleapis/type/phone_number"
	_ "google.golang.org/genproto/googleapis/type/postaladdress"
	_ "google.golang.org/genproto/googleapis/type/quaternion"
	_ "google.golang.org/genproto/googleapis/type/timeofday"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// confluentFiles declare those that Confluent's serializers take every registry to have.
var confluentFiles = map[string]string{
	"confluent/type/decimal.proto": `syntax = "proto3";
		package confluent.type;
		message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }`,
	"confluent/types/decimal.proto": `syntax = "proto3";
		import public "confluent/type/decimal.proto";`,
	"confluent/type/variant.proto": `syntax = "proto3";
		package confluent.type;
		message Variant { bytes metadata = 1; bytes value = 2; }`,
	"confluent/meta.proto": `syntax = "proto3";
		package confluent;
		import "google/protobuf/descriptor.proto";
		message Meta { string doc = 1; map<string, string> params = 2; repeated string tags = 3; repeated Rule rules = 4; }
		message Rule { string name = 1; string doc = 2; string expr = 3; string sql = 4; }
		extend google.protobuf.FileOptions { Meta file_meta = 1088; }
		extend google.protobuf.MessageOptions { Meta message_meta = 1088; }
		extend google.protobuf.FieldOptions { Meta field_meta = 1088; }
		extend google.protobuf.EnumOptions { Meta enum_meta = 1088; }
		extend google.protobuf.EnumValueOptions { Meta enum_value_meta = 1088; }`,
}

// IsAddedImport reports whether a file is built in, and is not one of google/protobuf/*.
func IsAddedImport(path string) bool {
	return strings.HasPrefix(path, "google/type/") || confluentFiles[path] != ""
}

// WithBuiltInImports adds the files that serializers import without registering them.
// A reference of the same name comes first.
func WithBuiltInImports(references protocompile.Resolver) protocompile.Resolver {
	return protocompile.WithStandardImports(protocompile.ResolverFunc(func(path string) (protocompile.SearchResult, error) {
		found, err := references.FindFileByPath(path)
		if err == nil || !IsAddedImport(path) {
			return found, err
		}
		if text := confluentFiles[path]; text != "" {
			return protocompile.SearchResult{Source: strings.NewReader(text)}, nil
		}
		file, absent := protoregistry.GlobalFiles.FindFileByPath(path)
		if absent != nil {
			return found, err
		}
		return protocompile.SearchResult{Desc: file}, nil
	}))
}

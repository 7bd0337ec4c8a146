package evolve

import (
	"slices"
	"strconv"
	"strings"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// timeTypes are by the Avro type and its annotation.
var timeTypes = map[string]shred.Field{
	"int date":                    {Kind: column.Date, Wire: shred.WireZigzag},
	"long timestamp-millis":       {Kind: column.TimestampTZ, Wire: shred.WireMillis},
	"long timestamp-micros":       {Kind: column.TimestampTZ, Wire: shred.WireZigzag},
	"long timestamp-nanos":        {Kind: column.TimestampTZ, Wire: shred.WireNanos},
	"long local-timestamp-millis": {Kind: column.Timestamp, Wire: shred.WireMillis},
	"long local-timestamp-micros": {Kind: column.Timestamp, Wire: shred.WireZigzag},
	"long local-timestamp-nanos":  {Kind: column.Timestamp, Wire: shred.WireNanos},

	"int org.apache.kafka.connect.data.Date":       {Kind: column.Date, Wire: shred.WireZigzag},
	"long org.apache.kafka.connect.data.Timestamp": {Kind: column.TimestampTZ, Wire: shred.WireMillis},

	// Debezium's timestamps are those of columns without a zone. It sends the others as text.
	"int io.debezium.time.Date":            {Kind: column.Date, Wire: shred.WireZigzag},
	"long io.debezium.time.Timestamp":      {Kind: column.Timestamp, Wire: shred.WireMillis},
	"long io.debezium.time.MicroTimestamp": {Kind: column.Timestamp, Wire: shred.WireZigzag},
	"long io.debezium.time.NanoTimestamp":  {Kind: column.Timestamp, Wire: shred.WireNanos},

	"int io.debezium.time.Time":       clockField(3),
	"long io.debezium.time.MicroTime": clockField(6),
	"long io.debezium.time.NanoTime":  clockField(9),
}

// clockField is a time of day as text. Spark cannot read a table that has Iceberg's type for it,
// and MySQL's may be negative or over 24 hours.
func clockField(decimals int) shred.Field {
	return shred.Field{Kind: column.String, Wire: shred.WireClock, Decimals: decimals, Nuance: shred.Nuance{Unit: "time of day"}}
}

// avroTimeUnits are the logical types whose columns are plain numbers.
var avroTimeUnits = []string{"time-millis", "time-micros"}

const (
	debeziumTimes        = "io.debezium.time."
	variableScaleDecimal = "io.debezium.data.VariableScaleDecimal"
	zonedTimestamp       = "io.debezium.time.ZonedTimestamp"
	connectTime          = "org.apache.kafka.connect.data.Time"
	connectDecimal       = "org.apache.kafka.connect.data.Decimal"

	// unknownPrecision is what Connect's converter writes for a decimal whose source gives none.
	unknownPrecision = 64
	// maxGuessedScale leaves such a decimal twenty digits before its point.
	maxGuessedScale = column.MaxPrecision - uint64Digits
)

func isConnectName(name string) bool {
	return strings.HasPrefix(name, debeziumTimes) || strings.HasPrefix(name, "org.apache.kafka.connect.")
}

// annotated returns what n's annotations make of its plain type t, or nil if they change nothing.
func annotated(n *avro.SchemaNode, t *shred.Field) *shred.Field {
	connectName, _ := n.Props["connect.name"].(string)
	for _, annotation := range []string{n.LogicalType, connectName} {
		if f, ok := timeTypes[n.Type+" "+annotation]; ok {
			return &f
		}
	}
	switch {
	case slices.Contains(avroTimeUnits, n.LogicalType):
		return &shred.Field{Kind: t.Kind, Wire: t.Wire, Nuance: shred.Nuance{Unit: n.LogicalType}}
	case t.Kind == column.String && t.Wire == shred.WireBytes && connectName == zonedTimestamp:
		return &shred.Field{Kind: column.TimestampTZ, Wire: shred.WireBytes}
	case shred.IsNumber(t.Kind) && strings.HasPrefix(connectName, debeziumTimes): // a year, or a duration
		return &shred.Field{Kind: t.Kind, Wire: t.Wire, Nuance: shred.Nuance{Unit: connectName}}
	case t.Kind == column.Binary && n.LogicalType == "decimal" && n.Precision > 0:
		return decimalField(t, n.Precision, n.Scale)
	case t.Kind == column.Binary && connectName == connectDecimal:
		parameters, _ := n.Props["connect.parameters"].(map[string]any)
		if scale, ok := integerProperty(parameters["scale"]); ok {
			return decimalField(t, unknownPrecision, scale)
		}
	case t.FullName == variableScaleDecimal && hasScaleAndValue(n):
		return new(decimalText(shred.WireScaledDigits))
	}
	return nil
}

// decimalField returns the Field for a decimal that is encoded as t, which is bytes or a fixed.
func decimalField(t *shred.Field, precision, scale int) *shred.Field {
	if precision == unknownPrecision && scale <= maxGuessedScale {
		precision = column.MaxPrecision
	}
	if precision <= column.MaxPrecision && 0 <= scale && scale <= precision {
		return &shred.Field{Kind: column.Decimal, Wire: t.Wire, Precision: precision, Scale: scale}
	}
	f := decimalText(shred.WireDigits)
	f.Decimals = scale
	return &f
}

// decimalText is for the decimals that no Iceberg type holds all of. SQL casts their exact digits.
func decimalText(w shred.Wire) shred.Field {
	return shred.Field{Kind: column.String, Wire: w, Nuance: shred.Nuance{Unit: "decimal"}}
}

func hasScaleAndValue(n *avro.SchemaNode) bool {
	is := func(i int, name, typ string) bool { return n.Fields[i].Name == name && n.Fields[i].Type.Type == typ }
	return len(n.Fields) == 2 && is(0, "scale", "int") && is(1, "value", "bytes")
}

// integerProperty reads a number, which Connect puts into quotes.
func integerProperty(property any) (int, bool) {
	switch v := property.(type) {
	case int64:
		return int(v), v == int64(int32(v))
	case string:
		n, err := strconv.ParseInt(v, 10, 32)
		return int(n), err == nil
	}
	return 0, false
}

// fieldType returns a field's type. Some tools write its logical type beside it, and not in it.
func fieldType(field *avro.SchemaField) *avro.SchemaNode {
	logicalType, _ := field.Props["logicalType"].(string)
	if logicalType == "" {
		return &field.Type
	}
	lift := func(n *avro.SchemaNode) {
		if n.LogicalType != "" || n.Name != "" {
			return
		}
		n.LogicalType = logicalType
		n.Precision, _ = integerProperty(field.Props["precision"])
		n.Scale, _ = integerProperty(field.Props["scale"])
	}
	lifted := field.Type
	lifted.Branches = slices.Clone(lifted.Branches)
	lift(&lifted)
	for i := range lifted.Branches {
		lift(&lifted.Branches[i])
	}
	return &lifted
}

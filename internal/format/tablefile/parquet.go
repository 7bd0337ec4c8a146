package tablefile

import (
	"encoding/binary"
	"fmt"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

const (
	magic = "PAR1"
	// parquet-java distrusts statistics unless it can parse this.
	createdBy = "tarn version 1.0.0 (build tablefile)"
)

var (
	le      = binary.LittleEndian
	compact thrift.CompactProtocol
)

func appendParquetFooter(dst []byte, tree *column.Tree, nameOf func(*column.Node) string, groups []format.RowGroup, rows int64) []byte {
	meta := format.FileMetaData{Version: 1, NumRows: rows, RowGroups: groups, CreatedBy: createdBy}
	meta.Schema = []format.SchemaElement{{Name: "table", NumChildren: thrift.New(int32(len(tree.Root.Children)))}}
	for _, n := range tree.Root.Children {
		meta.Schema = appendElements(meta.Schema, n, nameOf)
	}
	for range tree.Leaves {
		meta.ColumnOrders = append(meta.ColumnOrders, format.ColumnOrder{Value: &format.TypeDefinedOrder{}})
	}
	footer := must(thrift.Marshal(&compact, &meta))
	return append(le.AppendUint32(append(dst, footer...), uint32(len(footer))), magic...)
}

// appendElements follows Iceberg's mapping: a field id on every column, and
// lists and maps of three levels.
func appendElements(dst []format.SchemaElement, n *column.Node, nameOf func(*column.Node) string) []format.SchemaElement {
	e := format.SchemaElement{Name: nameOf(n), FieldID: int32(n.ID), RepetitionType: thrift.New(format.Optional)}
	if n.Required {
		e.RepetitionType.Set(format.Required)
	}
	annotate(&e, n)
	children := thrift.New(int32(len(n.Children)))
	switch {
	case !n.Nested():
		if e.Type.Set(physicalType(n)); n.Width > 0 {
			e.TypeLength.Set(int32(n.Width))
		}
	case n.Kind == column.Struct:
		e.NumChildren = children
	default:
		e.NumChildren.Set(1)
		dst = append(dst, e)
		e = format.SchemaElement{Name: repeatedName(n), RepetitionType: thrift.New(format.Repeated), NumChildren: children}
	}
	dst = append(dst, e)
	for _, child := range n.Children {
		dst = appendElements(dst, child, nameOf)
	}
	return dst
}

func annotate(e *format.SchemaElement, n *column.Node) {
	set := func(logical format.LogicalTypeValue, converted deprecated.ConvertedType) {
		e.LogicalType.Value, e.ConvertedType = logical, thrift.New(converted)
	}
	micros := format.TimeUnit{Value: &format.MicroSeconds{}}
	switch n.Kind {
	case column.String:
		set(&format.StringType{}, deprecated.UTF8)
	case column.Date:
		set(&format.DateType{}, deprecated.Date)
	case column.Timestamp:
		set(&format.TimestampType{Unit: micros}, deprecated.TimestampMicros)
	case column.TimestampTZ:
		set(&format.TimestampType{Unit: micros, IsAdjustedToUTC: true}, deprecated.TimestampMicros)
	case column.Decimal:
		set(&format.DecimalType{Scale: int32(n.Scale), Precision: int32(n.Precision)}, deprecated.Decimal)
		e.Scale, e.Precision = thrift.New(int32(n.Scale)), thrift.New(int32(n.Precision))
	case column.List:
		set(&format.ListType{}, deprecated.List)
	case column.Map:
		set(&format.MapType{}, deprecated.Map)
	}
}

func physicalType(leaf *column.Node) format.Type {
	const maxInt32Digits = 9
	switch kind := leaf.Kind; {
	case leaf.Width > 0:
		return format.FixedLenByteArray
	case leaf.HoldsBytes:
		return format.ByteArray
	case kind == column.Boolean:
		return format.Boolean
	case kind == column.Float:
		return format.Float
	case kind == column.Double:
		return format.Double
	case kind == column.Int, kind == column.Date, kind == column.Decimal && leaf.Precision <= maxInt32Digits:
		return format.Int32
	}
	return format.Int64
}

func repeatedName(n *column.Node) string {
	if n.Kind == column.Map {
		return "key_value"
	}
	return "list"
}

func pathOf(n *column.Node) []string {
	if n.Parent == nil {
		return nil
	}
	path := pathOf(n.Parent)
	if n.Parent.Kind != column.Struct {
		path = append(path, repeatedName(n.Parent))
	}
	return append(path, parquetName(n))
}

// parquetName keeps out of the file a name that makes an engine refuse it. Tarn's own footer has the real one.
func parquetName(n *column.Node) string {
	if n.Parent.Parent != nil {
		return n.Name
	}
	return shred.SafeName(n.Name, n.ID)
}

// must is for encoders, which fail only for arguments that we never pass.
func must[T any](v T, err error) T {
	if err != nil {
		panic(fmt.Sprintf("tablefile: %v", err))
	}
	return v
}

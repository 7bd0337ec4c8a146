package query

import (
	"encoding/binary"
	"maps"
	"strconv"

	"github.com/parquet-go/parquet-go"

	"github.com/tarnhq/tarn/internal/format/column"
)

// A valueSet holds values as a bloom filter hashes them: text and binary as they are,
// and an integer as eight bytes, little-endian.
type valueSet map[string]struct{}

func (s valueSet) has(value parquet.Value) bool {
	var number [8]byte
	key := number[:]
	switch {
	case value.IsNull():
		return false
	case value.Kind() == parquet.Int32: // also from before the column was widened
		binary.LittleEndian.PutUint64(key, uint64(value.Int32()))
	case value.Kind() == parquet.Int64:
		binary.LittleEndian.PutUint64(key, uint64(value.Int64()))
	default:
		key = value.ByteArray()
	}
	_, found := s[string(key)]
	return found
}

// only returns values of which a row must have one to pass c, or nil if c does not say.
func (c condition) only(col *column.Column) valueSet {
	switch c.Type {
	case "LEGACY_CONSTANT_COMPARISON":
		if c.Comparison == "COMPARE_EQUAL" {
			return setOf(col, c.Constant)
		}
	case "LEGACY_IN_FILTER":
		return setOf(col, c.Values...)
	case "LEGACY_CONJUNCTION_AND":
		for _, child := range c.Children {
			if values := child.only(col); values != nil {
				return values
			}
		}
	case "LEGACY_CONJUNCTION_OR":
		all := valueSet{}
		for _, child := range c.Children {
			values := child.only(col)
			if values == nil {
				return nil
			}
			maps.Copy(all, values)
		}
		if len(all) > 0 {
			return all
		}
	case "LEGACY_OPTIONAL_FILTER":
		if c.Child != nil {
			return c.Child.only(col)
		}
	}
	return nil
}

// setOf returns nil unless it understands every constant.
func setOf(col *column.Column, constants ...constant) valueSet {
	if len(constants) == 0 {
		return nil
	}
	values := valueSet{}
	for _, k := range constants {
		if k.IsNull || !k.Type.is(col) {
			return nil
		}
		value, ok := k.plain(col.Kind)
		if !ok {
			return nil
		}
		values[value] = struct{}{}
	}
	return values
}

func (k constant) plain(kind column.Kind) (_ string, ok bool) {
	switch kind {
	case column.Int, column.Long:
		n, ok := as[int64](k)
		return string(binary.LittleEndian.AppendUint64(nil, uint64(n))), ok
	case column.String:
		return as[string](k)
	case column.Binary:
		if text, ok := as[string](k); ok {
			return unescapeBlob(text)
		}
	}
	return "", false
}

// unescapeBlob reverses DuckDB's way of writing bytes: \xFF for all but printable ASCII.
func unescapeBlob(text string) (_ string, ok bool) {
	const escapeLength = len(`\xFF`)
	var bytes []byte
	for len(text) > 0 {
		if text[0] != '\\' {
			bytes = append(bytes, text[0])
			text = text[1:]
			continue
		}
		if len(text) < escapeLength || text[1] != 'x' {
			return "", false
		}
		b, err := strconv.ParseUint(text[2:escapeLength], 16, 8)
		if err != nil {
			return "", false
		}
		bytes = append(bytes, byte(b))
		text = text[escapeLength:]
	}
	return string(bytes), true
}

package serde

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/base/moment"
)

func (c *avroCodec) Encode(text []byte) ([]byte, error) {
	if _, err := (jsonCodec{}).Decode(text); err != nil {
		return nil, fmt.Errorf("it is not JSON: %w", err)
	}
	var tree any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&tree); err != nil {
		return nil, err
	}
	value, err := c.convert(c.root, tree)
	if err != nil {
		return nil, err
	}
	return c.schema.Encode(value)
}

// convert returns a JSON value as the library takes it. It leaves to the library all that the library checks.
func (c *avroCodec) convert(n *avro.SchemaNode, value any) (any, error) {
	n = c.resolve(n)
	if n.Type == "union" && value != nil {
		return c.convertUnion(n, value)
	}
	if value == nil && n.Type != "union" && n.Type != "null" {
		return nil, errors.New("it may not be null")
	}
	switch v := value.(type) {
	case map[string]any:
		return c.convertObject(n, v)
	case []any:
		return c.convertArray(n, v)
	case string:
		return convertText(n, v)
	}
	return value, nil
}

func (c *avroCodec) convertUnion(n *avro.SchemaNode, value any) (any, error) {
	branches := c.branches(n)
	branch, inner := namedBranch(branches, value)
	// An only branch is never printed with its name, so a member of that name is the value's own.
	if len(branches) == 1 && (branch == nil || memberType(branch, nameOf(branch)) != nil) {
		branch = branches[0]
		inner = value
	}
	if branch == nil {
		fitting := slices.DeleteFunc(branches, func(b *avro.SchemaNode) bool { return !mayBe(b, value) })
		if len(fitting) == 0 {
			return nil, errors.New("no branch of its union takes such a value")
		}
		if len(fitting) > 1 {
			return nil, fmt.Errorf("name the branch of its union, as in {%q: ...}", nameOf(fitting[0]))
		}
		branch = fitting[0]
		inner = value
	}
	inner, err := c.convert(branch, inner)
	return map[string]any{nameOf(branch): inner}, err
}

func mayBe(n *avro.SchemaNode, value any) bool {
	switch value.(type) {
	case bool:
		return n.Type == "boolean"
	case json.Number:
		return slices.Contains([]string{"int", "long", "float", "double"}, n.Type) || n.LogicalType == "decimal"
	case string:
		return slices.Contains([]string{"string", "enum", "bytes", "fixed"}, n.Type)
	case []any:
		return n.Type == "array"
	}
	return slices.Contains([]string{"record", "error", "map"}, n.Type)
}

// memberType returns nil if a value of n can have no member of that name.
func memberType(n *avro.SchemaNode, name string) *avro.SchemaNode {
	for i := range n.Fields {
		if n.Fields[i].Name == name {
			return &n.Fields[i].Type
		}
	}
	return n.Values
}

func (c *avroCodec) convertObject(n *avro.SchemaNode, object map[string]any) (_ any, err error) {
	if !mayBe(n, object) {
		return nil, fmt.Errorf("an object is no %s", n.Type)
	}
	for name, member := range object {
		t := memberType(n, name)
		if t == nil {
			return nil, fmt.Errorf("%s has no field %q", nameOf(n), name)
		}
		if object[name], err = c.convert(t, member); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	for i := range n.Fields {
		f := &n.Fields[i]
		if _, has := object[f.Name]; !has && !f.HasDefault && f.Type.Type != "union" {
			return nil, fmt.Errorf("the field %q is missing, and has no default", f.Name)
		}
	}
	return object, nil
}

func (c *avroCodec) convertArray(n *avro.SchemaNode, list []any) (_ any, err error) {
	if !mayBe(n, list) {
		return nil, fmt.Errorf("an array is no %s", n.Type)
	}
	for i := range list {
		if list[i], err = c.convert(n.Items, list[i]); err != nil {
			return nil, fmt.Errorf("element %d: %w", i, err)
		}
	}
	return list, nil
}

func convertText(n *avro.SchemaNode, text string) (any, error) {
	switch {
	case n.Type == "float", n.Type == "double":
		return strconv.ParseFloat(text, 64)
	case strings.Contains(n.LogicalType, "timestamp"):
		return parseTimestamp(n, text)
	case n.Type != "bytes" && n.Type != "fixed":
		return text, nil
	case n.LogicalType == "decimal", n.LogicalType == "big-decimal":
		return json.Number(text), nil // as a string, one that is no number would be taken for its bytes
	case n.LogicalType == "uuid" && n.Size == 16:
		return text, nil
	}
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, errors.New("bytes must be given in base64")
	}
	return data, nil
}

func parseTimestamp(n *avro.SchemaNode, text string) (time.Time, error) {
	t, ok := moment.ParseTime(text)
	if !ok {
		return t, fmt.Errorf("%q is not a time such as 2026-01-31T09:00:00Z", text)
	}
	for suffix, unit := range map[string]time.Duration{"millis": time.Millisecond, "micros": time.Microsecond} {
		if strings.HasSuffix(n.LogicalType, suffix) && !t.Equal(t.Truncate(unit)) {
			return t, fmt.Errorf("%s has more digits than a %s holds", text, n.LogicalType)
		}
	}
	return t, nil
}

package envelope

import (
	"encoding/json"
	"fmt"
	"reflect"
	"sync"
)

// Marshal seals v as JSON. It panics like JSON.
func (f Format) Marshal(v any) []byte { return f.Seal(JSON(v)) }

// Unmarshal reverses Marshal.
func (f Format) Unmarshal(data []byte, v any) error {
	payload, err := f.Open(data)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, v); err != nil {
		return fmt.Errorf("%w: %s: %v", ErrCorrupt, f.Tag, err)
	}
	return nil
}

// JSON returns the form in which v is stored.
//
// It panics if v's type has no JSON form, or has a field whose stored name is not
// spelled out in a tag: renaming that field in Go would silently change the format.
// Both are mistakes in the program, which each format's golden test finds.
func JSON(v any) []byte {
	t := reflect.TypeOf(v)
	if _, ok := tagged.Load(t); !ok {
		if fields := untagged(t, map[reflect.Type]bool{}); len(fields) > 0 {
			panic(fmt.Sprintf("envelope: these stored fields need a name in a json tag: %v", fields))
		}
		tagged.Store(t, true)
	}
	text, err := json.Marshal(v)
	if err != nil {
		panic(fmt.Sprintf("envelope: %v", err))
	}
	return text
}

// tagged has the types that JSON has checked.
var tagged sync.Map

// untagged returns the fields within t that would be stored under their Go names.
func untagged(t reflect.Type, seen map[reflect.Type]bool) (fields []string) {
	if t == nil || seen[t] || t.Implements(reflect.TypeFor[json.Marshaler]()) {
		return nil
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return untagged(t.Elem(), seen)
	case reflect.Struct:
		for field := range t.Fields() {
			tag := field.Tag.Get("json")
			if tag == "-" || !field.IsExported() && !field.Anonymous {
				continue
			}
			named := tag != "" && tag[0] != ','
			inlined := field.Anonymous && isStruct(field.Type)
			if !named && !inlined {
				fields = append(fields, t.String()+"."+field.Name)
			}
			fields = append(fields, untagged(field.Type, seen)...)
		}
	}
	return fields
}

func isStruct(t reflect.Type) bool {
	return t.Kind() == reflect.Struct || t.Kind() == reflect.Pointer && t.Elem().Kind() == reflect.Struct
}

package kafka

import (
	"reflect"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/codec"
)

// fillLists gives every list two elements and every structure a tagged field.
func fillLists(v reflect.Value) {
	switch v.Kind() {
	case reflect.Struct:
		if tags, ok := v.Addr().Interface().(*kmsg.Tags); ok {
			tags.Set(99, []byte("tag"))
			return
		}
		for field, part := range v.Fields() {
			if field.Name != "Version" {
				fillLists(part)
			}
		}
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fillLists(v.Index(0))
		fillLists(v.Index(1))
	case reflect.Pointer:
		v.Set(reflect.ValueOf(new("some")))
	case reflect.String:
		v.SetString("text")
	case reflect.Bool:
		v.SetBool(!v.Bool())
	case reflect.Array:
		fillLists(v.Index(0))
	case reflect.Float64:
		v.SetFloat(v.Float() + 1)
	case reflect.Uint8, reflect.Uint16, reflect.Uint32:
		v.SetUint(v.Uint() + 1)
	default:
		v.SetInt(v.Int() + 1)
	}
}

func thingsIn(v reflect.Value) (things int) {
	switch {
	case v.Type() == reflect.TypeFor[kmsg.Tags]():
		return codec.TagThings * v.Addr().Interface().(*kmsg.Tags).Len()
	case v.Kind() == reflect.Struct:
		for _, part := range v.Fields() {
			things += thingsIn(part)
		}
	case v.Kind() == reflect.Slice && v.Type().Elem().Kind() != reflect.Uint8:
		for i := range v.Len() {
			things += 1 + thingsIn(v.Index(i))
		}
	}
	return things
}

func TestOutlinesCountWhatKmsgDecodes(t *testing.T) {
	for _, a := range served() {
		for version := range int16(len(a.outlines)) {
			for _, full := range []bool{false, true} {
				req := a.key.Request()
				req.SetVersion(version)
				if full {
					fillLists(reflect.ValueOf(req).Elem())
				}
				r := &request{api: a, version: version, body: req.AppendTo(nil)}
				in := r.decoder()
				things := a.outlines[version].Count(&in, maxListed)
				want := thingsIn(reflect.ValueOf(must(r.decode())).Elem())
				if !in.Ok() || len(in.Src) > 0 || things != want {
					t.Errorf("%s version %d: counted %d things of %d, with %d bytes left", a.key.Name(), version, things, want, len(in.Src))
				}
			}
		}
	}
}

func TestListsAreBoundedAtAnyDepth(t *testing.T) {
	f := newFixture(t)
	c := f.dial()
	c.send(&kmsg.OffsetFetchRequest{Version: 8, Groups: []kmsg.OffsetFetchRequestGroup{{
		Group: "g", Topics: make([]kmsg.OffsetFetchRequestGroupTopic, maxListed),
	}}})
	c.expectClosed()
	f.expectServing()
}

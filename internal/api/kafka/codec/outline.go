package codec

import (
	"bytes"
	"reflect"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// An Outline is enough of a request's wire form, or of a part of it, to count the things in it
// without decoding it. kmsg allocates for a list as soon as it has read the length,
// and an element of two bytes can take hundreds, so the size of a frame says little.
type Outline struct {
	form    form
	bytes   int       // of a fixed field
	element *Outline  // of a list
	fields  []Outline // of a structure
}

type form int

const (
	fixedForm form = iota
	stringForm
	bytesForm
	listForm
	structForm
)

// OutlineOf learns a version's fields from kmsg, which has no table of them: a field
// is part of the version if changing it changes the encoding. A test checks the result.
func OutlineOf(key kmsg.Key, version int16) Outline {
	req := key.Request()
	req.SetVersion(version)
	root, _ := probe(req, reflect.ValueOf(req).Elem())
	return root
}

// probe changes value, which is a part of req, and reports whether req's version has it.
func probe(req kmsg.Request, value reflect.Value) (o Outline, present bool) {
	before := req.AppendTo(nil)
	switch t := value.Type(); t.Kind() {
	case reflect.Struct:
		o.form = structForm
		for field, part := range value.Fields() {
			if field.Name == "Version" || field.Name == "UnknownTags" {
				continue
			}
			if inner, present := probe(req, part); present {
				o.fields = append(o.fields, inner)
			}
		}
	case reflect.Slice:
		value.Set(reflect.MakeSlice(t, 1, 1))
		o.form = bytesForm
		if t.Elem().Kind() != reflect.Uint8 {
			element, _ := probe(req, value.Index(0))
			o.form, o.element = listForm, &element
		}
	case reflect.Pointer: // to a string
		value.Set(reflect.ValueOf(new("x")))
		o.form = stringForm
	case reflect.String:
		value.SetString("x")
		o.form = stringForm
	default:
		changeFixed(value)
		o.bytes = int(t.Size())
	}
	return o, !bytes.Equal(before, req.AppendTo(nil))
}

func changeFixed(value reflect.Value) {
	switch {
	case value.Kind() == reflect.Bool:
		value.SetBool(!value.Bool())
	case value.Kind() == reflect.Array:
		changeFixed(value.Index(0))
	case value.CanInt():
		value.SetInt(value.Int() + 1)
	case value.CanUint():
		value.SetUint(value.Uint() + 1)
	default:
		value.SetFloat(value.Float() + 1)
	}
}

// TagThings is what a tagged field counts for. kmsg keeps it in a map.
const TagThings = 2

// Count skips a request, and returns how many things it lists, at any depth. It stops once those are more than most.
func (o *Outline) Count(in *Decoder, most int) (things int) {
	o.count(in, &things, most)
	return things
}

// count skips one value, and adds its elements and tagged fields to things.
// It stops early once there are too many, or the input has failed.
func (o *Outline) count(in *Decoder, things *int, most int) {
	switch o.form {
	case fixedForm:
		in.take(o.bytes)
	case stringForm:
		in.RawString()
	case bytesForm:
		in.RawBytes()
	case listForm:
		n := in.Count(1)
		*things += n
		for ; n > 0 && in.Ok() && *things <= most; n-- {
			o.element.count(in, things, most)
		}
	case structForm:
		for i := range o.fields {
			o.fields[i].count(in, things, most)
		}
		*things += TagThings * in.SkipTags()
	}
}

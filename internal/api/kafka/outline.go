package kafka

import (
	"bytes"
	"fmt"
	"reflect"

	"github.com/twmb/franz-go/pkg/kmsg"
)

// An outline is enough of a structure's wire form to count the things in a request
// without decoding it. kmsg allocates for a list as soon as it has read the length,
// and an element of two bytes can take hundreds, so the size of a frame says little.
type outline []outlined

// An outlined is one field, or the element of a list.
type outlined struct {
	form    form
	bytes   int       // of a fixed field
	element *outlined // of a list
	fields  outline   // of a structure
}

type form int

const (
	fixedForm form = iota
	stringForm
	bytesForm
	listForm
	structForm
)

// outlineOf learns a version's fields from kmsg, which has no table of them: a field
// is part of the version if changing it changes the encoding. A test checks the result.
func outlineOf(key kmsg.Key, version int16) outlined {
	req := key.Request()
	req.SetVersion(version)
	root, _ := probe(req, reflect.ValueOf(req).Elem())
	return root
}

// probe changes value, which is a part of req, and reports whether req's version has it.
func probe(req kmsg.Request, value reflect.Value) (o outlined, present bool) {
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

// tagThings is what a tagged field counts for. kmsg keeps it in a map.
const tagThings = 2

// count skips one value, and adds its elements and tagged fields to things.
// It stops early once there are too many, or the input has failed.
func (o *outlined) count(in *decoder, things *int) {
	switch o.form {
	case fixedForm:
		in.take(o.bytes)
	case stringForm:
		in.string()
	case bytesForm:
		in.bytes()
	case listForm:
		n := in.count(1)
		*things += n
		for ; n > 0 && in.Ok() && *things <= maxListed; n-- {
			o.element.count(in, things)
		}
	case structForm:
		for i := range o.fields {
			o.fields[i].count(in, things)
		}
		*things += tagThings * in.skipTags()
	}
}

// countThings returns how many things a request lists, at any depth.
func (r *request) countThings() (things int, _ error) {
	in := r.decoder()
	r.api.outlines[r.version].count(&in, &things)
	if things > maxListed {
		return 0, fmt.Errorf("%w: a %s lists more than %d things", dropOversized, r.api.key.Name(), maxListed)
	}
	return things, in.err()
}

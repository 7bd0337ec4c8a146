package eventkey

import (
	"bytes"
	"testing"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

var guid = uuid.UUID{7}

func framed(id byte, body string) string { return "\x00\x00\x00\x00" + string(id) + body }

func newDecoder(t testing.TB) *Decoder {
	layout := shred.Layout{Extra: true}
	for _, s := range []shred.Schema{
		{ID: 1, Type: shred.Avro, Text: `"string"`, GUID: guid},
		{ID: 2, Type: shred.Avro, Text: `["null","string"]`},
		{ID: 3, Type: shred.Avro, Text: `{"type":"record","name":"Key","fields":[{"name":"id","type":"int"}]}`},
		{ID: 4, Type: shred.Avro, Text: `{"type":"record","name":"Key","fields":[{"name":"zone","type":["null","string"]},{"name":"id","type":"long"}]}`},
		{ID: 5, Type: shred.Protobuf, Text: `syntax = "proto3"; message Key { int64 id = 1; }`},
		{ID: 6, Type: shred.JSON, Text: `{}`},
	} {
		var err error
		if layout, err = evolve.WithKey(layout, s, layout.Version+1, s.GUID); err != nil {
			t.Fatal(err)
		}
	}
	return NewDecoder(Among(layout.Keys))
}

func TestAllEncodingsOfAKeyHaveOneValueAndNoOtherKeyHasIt(t *testing.T) {
	d := newDecoder(t)
	for want, keys := range map[string][]string{
		"ana":   {"ana", framed(1, "\x06ana"), framed(2, "\x02\x06ana"), framed(6, `"an\u0061"`), `{"schema":{"type":"string"},"payload":"ana"}`},
		"ana ":  {"ana ", framed(1, "\x08ana ")},
		`"ana"`: {`"ana"`},
		"":      {"", framed(1, "\x00"), framed(2, "\x00")},
		`{"id":7}`: {
			`{ "id": 7 }`, framed(3, "\x0e"), framed(4, "\x00\x0e"), framed(5, "\x00\x08\x07"), framed(6, `{"id": 7}`),
			`{"payload":{"id":7},"schema":{"type":"struct"}}`,
		},
		`{"id":7,"zone":"a"}`:         {framed(4, "\x02\x02a\x0e"), `{"zone":"a","id":7}`},
		`{"id":9007199254740993}`:     {`{"id": 9007199254740993}`},
		`{"id": "\ud800"}`:            {`{"id": "\ud800"}`},
		`{"payload":1,"schema":"eu"}`: {`{"schema":"eu","payload":1}`},
		framed(1, "\x10a"):            {framed(1, "\x10a")},
		framed(9, "\x06ana"):          {framed(9, "\x06ana")},
	} {
		for _, key := range keys {
			if got, _ := d.Value([]byte(key), nil); string(got) != want {
				t.Errorf("%q has the value %q, want %q", key, got, want)
			}
		}
	}
	if got, form := d.Value([]byte("\x06ana"), append([]byte{1}, guid[:]...)); string(got) != "ana" || form != Decoded {
		t.Errorf("a key whose header names its schema has the value %q, in form %d", got, form)
	}
	if _, form := d.Value([]byte(framed(1, "\x10a")), nil); form != Unfit {
		t.Errorf("a key that is cut short has the form %d", form)
	}
}

func TestBlankKeysAreNobodys(t *testing.T) {
	for value, want := range map[string]bool{"": true, `{}`: true, `{"id":"","at":{"zone":""}}`: true, " ": false, `{"id":0}`: false, `{"id":"","at":"a"}`: false} {
		if IsBlank([]byte(value)) != want {
			t.Errorf("%q is blank: %v", value, !want)
		}
	}
}

func TestKeysThatMayStandForAnotherAreAlike(t *testing.T) {
	l := NewLikeness([][]byte{[]byte("ana"), []byte(`{"id":7}`), []byte(`{"shop":"a","user":3}`)})
	for value, want := range map[string]bool{
		`"ana"`: true, `{"name":"ana"}`: true, `7`: true, `{"id":"7"}`: true, `{"id":7,"zone":""}`: true, `{"user":3}`: true, `{"shop":"a","user":"3"}`: true,
		`anabel`: false, `Ana`: false, `{"id":8,"zone":""}`: false, `{"shop":"b","user":3}`: false, `{"shop":3,"user":"a"}`: false,
		`{"shop":"a","user_id":3}`: true, `{"shop":"a","user_id":3,"new":1}`: true, `{"shop":"a","user_id":4}`: false, `{}`: false,
	} {
		if l.Resembles([]byte(value)) != want {
			t.Errorf("%s is alike: %v", value, !want)
		}
	}
	if !l.ResemblesFramed([]byte(framed(9, "\x06ana")), nil) || l.ResemblesFramed([]byte(framed(9, "\x0canabel")), nil) {
		t.Error("a string of an unknown schema is misjudged")
	}
}

func FuzzAValueIsItsOwn(f *testing.F) {
	f.Add([]byte(`{"schema":null,"payload":"{\"b\":1, \"a\":null}"}`))
	f.Add([]byte(framed(6, `"{ }"`)))
	d, plain := newDecoder(f), NewDecoder(Among(nil))
	f.Fuzz(func(t *testing.T, key []byte) {
		value, _ := d.Value(key, nil)
		if again, _ := plain.Value(value, nil); !bytes.Equal(again, value) {
			t.Errorf("%q has the value %q, and that has %q", key, value, again)
		}
	})
}

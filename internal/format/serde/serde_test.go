package serde

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

const (
	decimal = `{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}`
	millis  = `{"type":"long","logicalType":"timestamp-millis"}`
	chain   = `{"type":"record","name":"Link","namespace":"a","fields":[{"name":"z","type":"long"},{"name":"next","type":["null","Link"],"default":null}]}`
	pings   = `syntax = "proto3"; message Pos { double lat = 1; } message Ping { int64 driver_id = 1; Pos pos = 2; map<string,int32> m = 3; message In { bool b = 1; } }`
)

func mustNew(t testing.TB, kind shred.Type, text, message string, references ...shred.Reference) Codec {
	t.Helper()
	c, err := New(kind, text, references, message)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func checkBothWays(t *testing.T, c Codec, text, wire string) {
	t.Helper()
	if got, err := c.Encode([]byte(text)); err != nil || hex.EncodeToString(got) != wire {
		t.Errorf("%s is encoded as %x (%v), want %s", text, got, err, wire)
	}
	value, _ := hex.DecodeString(wire)
	if got, err := c.Decode(value); err != nil || string(got) != text {
		t.Errorf("%s is decoded as %s (%v), want %s", wire, got, err, text)
	}
}

// The bytes are worked out from the specifications.
func TestValuesAreEncodedAsSpecifiedAndDecodedAsTyped(t *testing.T) {
	for _, c := range [][3]string{
		{`"long"`, `9007199254740993`, "8280808080808020"},
		{`"string"`, `"<é>"`, "083cc3a93e"},
		{`"bytes"`, `"/wA="`, "04ff00"},
		{`"bytes"`, `""`, "00"},
		{`"float"`, `0.1`, "cdcccc3d"},
		{`"double"`, `"-Inf"`, "000000000000f0ff"},
		{decimal, `12.50`, "0404e2"},
		{`["null",` + decimal + `]`, `-0.01`, "0202ff"},
		{`["null",` + millis + `]`, `"1970-01-01T00:00:00.005Z"`, "020a"},
		{millis, `9223372036854775807`, "feffffffffffffffff01"},
		{`{"type":"int","logicalType":"date"}`, `"1970-01-03"`, "04"},
		{`{"type":"int","logicalType":"time-millis"}`, `3`, "06"},
		{`{"type":"fixed","name":"U","size":16,"logicalType":"uuid"}`, `"00000000-0000-0000-0000-000000000001"`, strings.Repeat("00", 15) + "01"},
		{`{"type":"fixed","name":"D","size":12,"logicalType":"duration"}`, `"AQAAAAAAAAAAAAAA"`, "01" + strings.Repeat("00", 11)},
		{`["null",{"type":"enum","name":"x.E","symbols":["A","B"]}]`, `"B"`, "0202"},
		{`["int","long"]`, `{"long":1}`, "0202"},
		{`["null",{"type":"map","values":"int"}]`, `{"map":1}`, "0202066d61700200"},
		{`{"type":"array","items":["null","boolean"]}`, `[null,true]`, "0400020100"},
		{`{"type":"array","items":"int"}`, `[]`, "00"},
		{chain, `{"z":1,"next":{"z":2,"next":null}}`, "02020400"},
	} {
		checkBothWays(t, mustNew(t, shred.Avro, c[0], ""), c[1], c[2])
	}
	referring := mustNew(t, shred.Avro, `["string","a.Link"]`, "", shred.Reference{Name: "a.Link", Text: chain})
	checkBothWays(t, referring, `{"a.Link":{"z":1,"next":null}}`, "020200")

	checkBothWays(t, mustNew(t, shred.Protobuf, pings, ""), `{"driver_id":"7","m":{}}`, "02020807")
	checkBothWays(t, mustNew(t, shred.Protobuf, pings, "Pos"), `{"lat":0}`, "00")
	if got, err := mustNew(t, shred.Protobuf, pings, "").Decode([]byte{4, 2, 0, 8, 1}); string(got) != `{"b":true}` {
		t.Errorf("a nested message is %s (%v)", got, err)
	}
}

func TestWhatWouldBeDroppedOrGuessedIsRefused(t *testing.T) {
	for _, c := range [][3]string{
		{chain, `{"z":1,"next":{"z":2,"y":3}}`, `next: a.Link has no field "y"`},
		{chain, `{}`, `"z" is missing`},
		{chain, `{"z":1} {"z":2}`, "not JSON"},
		{chain, `{"z":1.5}`, "whole number"},
		{chain, `{"z":null}`, "z: it may not be null"},
		{chain, `[]`, "an array is no record"},
		{decimal, `12.505`, "rounding"},
		{decimal, `"12,50"`, "12,50"},
		{millis, `"1970-01-01T00:00:00.0001Z"`, "more digits"},
		{millis, `"01/02/2024"`, "not a time"},
		{`"int"`, `2147483648`, "int"},
		{`"string"`, "\"\xff\"", "UTF-8"},
		{`"bytes"`, `"?"`, "base64"},
		{`["int","long"]`, `1`, "name the branch"},
	} {
		if got, err := mustNew(t, shred.Avro, c[0], "").Encode([]byte(c[1])); err == nil || !strings.Contains(err.Error(), c[2]) {
			t.Errorf("%s gave %x and %v, want an error with %q", c[1], got, err, c[2])
		}
	}
	if _, err := mustNew(t, shred.Protobuf, pings+" message Other {}", "").Encode([]byte(`{}`)); err == nil || !strings.Contains(err.Error(), "Pos, Ping, Other") {
		t.Errorf("with two messages: %v", err)
	}
	if got, err := mustNew(t, shred.Protobuf, pings, "").Decode([]byte{0, 0x78, 1}); err == nil {
		t.Errorf("an unknown field was dropped from %s", got)
	}
	if got, err := mustNew(t, shred.Avro, `"int"`, "").Decode([]byte{2, 2}); err == nil {
		t.Errorf("a byte was dropped from %s", got)
	}
}

func FuzzDecode(f *testing.F) {
	codecs := []Codec{mustNew(f, shred.Avro, `[`+chain+`,`+decimal+`,`+millis+`,"double"]`, ""), mustNew(f, shred.Protobuf, pings, "")}
	f.Add([]byte{0, 2, 2, 4, 0})
	f.Add([]byte{2, 2, 8, 7})
	f.Add([]byte{0xfe, 0xff, 0xff, 0xff, 0x0f})
	f.Fuzz(func(t *testing.T, value []byte) {
		for _, c := range codecs {
			if text, err := c.Decode(value); err == nil && !json.Valid(text) {
				t.Errorf("%x gives %s", value, text)
			}
		}
	})
}

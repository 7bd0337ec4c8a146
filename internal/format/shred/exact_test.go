package shred_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// damage makes small changes of the kinds that leave a value readable, but spelled
// in a way that an op might not give back.
func damage(random *rand.Rand, value []byte) []byte {
	const telling = "\x00\x01\x02\x7f\x80\x81\xff" + `0019-+.eE ,:"\{}[]TtZ/u`
	value = bytes.Clone(value)
	for n := 1 + random.IntN(4)/3; n > 0 && len(value) > 0; n-- {
		at, c := random.IntN(len(value)), telling[random.IntN(len(telling))]
		switch random.IntN(7) {
		case 0:
			value[at] = c
		case 5:
			value[at]++
		case 1:
			value = slices.Insert(value, at, c)
		case 2:
			value = slices.Delete(value, at, at+1)
		case 3: // pads a varint
			value = slices.Replace(value, at, at+1, value[at]|0x80, 0)
		case 4: // makes one too large for 32 bits
			value = slices.Replace(value, at, at+1, value[at]|0x80, 0x80, 0x80, 0x80, c&0x7f)
		default:
			from := random.IntN(len(value))
			value = slices.Insert(value, at, bytes.Clone(value[from:min(from+random.IntN(12), len(value))])...)
		}
	}
	return value
}

// table.shred renders each shape and compares, which a Shredder does not.
func TestDamagedValuesGetOnlyExactShapes(t *testing.T) {
	t.Run("without extra", func(t *testing.T) { shredDamagedValues(t, shred.Layout{}) })
	t.Run("with extra", func(t *testing.T) { shredDamagedValues(t, shred.Layout{Extra: true}) })
}

func shredDamagedValues(t *testing.T, layout shred.Layout) {
	avroSchema := schemaFile(t, 2, shred.Avro, "all.avsc")
	tb := evolvedTable(t, layout, schemaFile(t, 1, shred.JSON, "all.json"), avroSchema, schemaFile(t, 3, shred.Protobuf, "all.proto"))
	bodies := map[string][][]byte{}
	add := func(frame, body []byte) { bodies[string(frame)] = append(bodies[string(frame)], body) }
	for _, e := range slices.Concat(jsonExamples, jsonExtraExamples) {
		add(frame(1), []byte(e.value[:min(len(e.value), 500)]))
	}
	add(frame(1), []byte(`{"id":-10,"price":-1.0,"at":"2027-01-04T15:04:59.5Z","day":"2027-01-04","place":{"lat":-0.1},"ok":true}`))
	for seed := range 30 {
		body, err := avro.MustParse(avroSchema.Text).Encode(avroValue.Example(seed))
		check(t, err)
		add(frame(2), body)
	}
	for _, e := range slices.Concat(protobufExamples, protobufExtraExamples) {
		add(frame(3, 0), []byte(e.value))
	}
	add(frame(1), []byte(`{"at":"2027-01-04t15:04:60Z"}`)) // a leap second is kept as the next
	add(frame(1), []byte(`{"id":-0,"price":-0.0,"name":"negative zeros"}`))
	add(frame(3, 0), []byte("\x1a\x08too wide\x08\x81\x80\x80\x80\x10\x40\x01"))
	add(frame(3, 0), []byte("\x1a\x08too wide\x08\x01\x40\x81\x80\x80\x80\x10"))
	// A float that is a signalling NaN does not survive being a double.
	add(frame(3, 0), []byte("\x08\x07\x10\x09\x1a\x02hi\x20\x01\x2d\x01\x00\x80\x7f\x3a\x01\xff\x40\x01\x52\x03\x12\x01a\x90\x01\x05"))

	seed := rand.Uint64()
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	for frame, pool := range bodies {
		shaped := 0
		for range 30_000 {
			body := damage(random, pool[random.IntN(len(pool))])
			if result, _ := tb.shred(t, append([]byte(frame), body...)); result.Shape != nil {
				shaped++
			}
		}
		if shaped < 200 {
			t.Errorf("only %d values of %q got a shape", shaped, frame)
		}
	}
}

func TestAuditCatchesAWrongShapeInEveryRow(t *testing.T) {
	tb := newTable(t, schemaFile(t, 1, shred.JSON, "all.json"))
	value := []byte(`{"id":1}`)
	tb.shredder.Shred(value)
	tb.shredder.Misname("id", "other")
	for range 100 {
		if tb.shredder.Shred(value).Shape != nil {
			t.Fatal("a wrong shape was given")
		}
	}
}

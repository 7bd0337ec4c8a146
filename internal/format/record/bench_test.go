package record

import (
	"strings"
	"testing"
)

// usualBatch has so many events of 600 bytes, with a key and two headers each.
func usualBatch(events int) []byte {
	r := Record{Key: []byte("courier-0123456789"), Value: []byte(strings.Repeat("x", 520))}
	r.Headers.Add([]byte("trace"), []byte("0123456789abcdef0123456789abcdef"))
	r.Headers.Add([]byte("source"), []byte("app"))
	builder := NewBuilder(nil, 0)
	for i := range events {
		r.Timestamp = 1_800_000_000_000 + int64(i*17%200)
		builder.Add(&r)
	}
	return builder.Finish()
}

func BenchmarkParseOfOneEvent(b *testing.B) {
	wire := usualBatch(1)
	for b.Loop() {
		if _, err := Parse(wire, 1<<20); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkScanOfTenEvents(b *testing.B) {
	built := usualBatch(10)
	for b.Loop() {
		if err := Scan(built, func(Offset, *Record) error { return nil }); err != nil {
			b.Fatal(err)
		}
	}
}

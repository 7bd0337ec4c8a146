// Command codecs compares compressors on blocks such as segments hold.
package main

import (
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/minio/minlz"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/lab/larkfield"
	"github.com/tarnhq/tarn/internal/state/lane"
)

func main() {
	runtime.GOMAXPROCS(1)
	var blocks [][]byte
	events := 0
	var source larkfield.Source
	for _, t := range larkfield.Topics(2000)[:4] {
		feed := larkfield.NewFeed(t, 1, 1)
		for flush := range 10 {
			parts := make([]record.Builder, t.Partitions)
			for i := range int(t.Share * 15000) {
				e := source.Make(feed, larkfield.ID{Producer: uint32(i % 200), N: uint32(flush*100000 + i)}, 1_800_000_000_000+int64(flush*100+i/100))
				r := record.Record{Timestamp: e.TimestampMs, Key: e.Key, Value: e.Value}
				for _, h := range e.Headers {
					r.Headers.Add(h.Key, h.Value)
				}
				parts[e.Partition].Add(&r)
				events++
			}
			for l := range slices.Chunk(parts, lane.Slots) {
				var block []byte
				for i := range l {
					block = append(block, l[i].Finish()...)
				}
				blocks = append(blocks, block)
			}
		}
	}
	ze, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false))
	zd, _ := zstd.NewReader(nil)
	type codec struct {
		name string
		enc  func(dst, src []byte) []byte
		dec  func(dst, src []byte) ([]byte, error)
	}
	codecs := []codec{
		{"none", func(d, s []byte) []byte { return append(d[:0], s...) }, func(d, s []byte) ([]byte, error) { return s, nil }},
		{"s2", s2.Encode, s2.Decode},
		{"zstd1", func(d, s []byte) []byte { return ze.EncodeAll(s, d[:0]) }, func(d, s []byte) ([]byte, error) { return zd.DecodeAll(s, d[:0]) }},
	}
	for _, level := range []int{-1, 1, 4, 5} {
		codecs = append(codecs, codec{fmt.Sprint("minlz", level), func(d, s []byte) []byte { b, _ := minlz.Encode(d, s, level); return b }, minlz.Decode})
	}
	buf := make([]byte, 16<<20)
	for _, c := range codecs {
		var packed [][]byte
		size := 0
		for _, b := range blocks {
			packed = append(packed, slices.Clone(c.enc(buf, b)))
			size += len(packed[len(packed)-1])
		}
		enc, dec := time.Hour, time.Hour
		for range 7 {
			t := time.Now()
			for _, b := range blocks {
				c.enc(buf, b)
			}
			enc, t = min(enc, time.Since(t)), time.Now()
			for _, b := range packed {
				c.dec(buf, b)
			}
			dec = min(dec, time.Since(t))
		}
		fmt.Printf("%-8s %4d B/event  encode %4d ns  decode %4d ns\n", c.name, size/events, int(enc)/events, int(dec)/events)
	}
}

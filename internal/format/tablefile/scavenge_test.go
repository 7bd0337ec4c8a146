package tablefile

import (
	"bytes"
	"encoding/binary"
	"math"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

// scavenged returns the events of what Scavenge makes of a file.
func scavenged(t failer, data []byte, layout Layout, leaves []Leaf) (events []Event) {
	f := Scavenge(data, layout, leaves)
	for i := 0; f != nil && i < len(f.Groups); i++ {
		check(t, f.Decode(i, f.Groups[i].Of(data), nil, func(e *Event) error {
			c := *e
			c.Key, c.Value, c.Headers.Wire = bytes.Clone(e.Key), bytes.Clone(e.Value), append([]byte(nil), e.Headers.Wire...)
			events = append(events, c)
			return nil
		}))
	}
	return events
}

// leavesOf returns what a manifest says of a file's columns.
func leavesOf(info Info) (leaves []Leaf) {
	for _, stats := range info.Stats {
		leaves = append(leaves, Leaf{stats.ID, len(stats.Lower)})
	}
	return leaves
}

func isPrefix(got, all []Event) bool {
	return len(got) == 0 || len(got) <= len(all) && reflect.DeepEqual(got, all[:len(got)])
}

func TestRowGroupsAreFoundWithoutTarnsFooterUnderAnyLaterLayout(t *testing.T) {
	newest := layoutOf(t, versions...)
	newest.Extra = true
	rapid.Check(t, func(t *rapid.T) {
		layout := layoutOf(t, versions[:rapid.IntRange(0, len(versions)).Draw(t, "version")]...)
		layout.Extra = rapid.Bool().Draw(t, "extra")
		events := drawEvents(t, mixedValues)
		data, info := write(t, layout, events, rapid.IntRange(1, 100).Draw(t, "group rows"))

		clear(info.Footer.Of(data))
		if got := scavenged(t, data, newest, nil); len(got) != len(events) || !isPrefix(got, events) {
			t.Fatalf("by Parquet's footer, %d of %d events came back, or others", len(got), len(events))
		}
		cut := data[:rapid.Int64Range(0, info.Footer.Offset).Draw(t, "size")]
		if got := scavenged(t, cut, newest, leavesOf(info)); !isPrefix(got, events) {
			t.Fatal("a file that was cut short gives other events")
		}
	})
}

func TestNoFlipInAFileWithoutItsFooterGivesAnotherEvent(t *testing.T) {
	layout, events := layoutOf(t, goldenSchemas(t)["avro"]), goldenEvents("avro")
	data, info := write(t, layout, events, 40)
	data = data[:info.Footer.Offset]
	if got := scavenged(t, data, layout, leavesOf(info)); len(got) != len(events) {
		t.Fatalf("%d of %d events came back", len(got), len(events))
	}
	stride := 1
	if testing.Short() {
		stride = 29
	}
	for bit := 0; bit < 8*len(data); bit += stride {
		data[bit/8] ^= 1 << (bit % 8)
		if !isPrefix(scavenged(t, data, layout, leavesOf(info)), events) {
			t.Fatalf("bit %d changes an event", bit)
		}
		data[bit/8] ^= 1 << (bit % 8)
	}
}

// Differences of ints overflow, which a reader of longs would not know.
func TestIntsThatHaveBecomeLongsAreNeverMisread(t *testing.T) {
	var values []string
	for i := range int64(2 * minEncodedValues) {
		n := math.MaxInt32 - i
		if i%2 == 1 {
			n = math.MinInt32 + i
		}
		values = append(values, string(binary.AppendVarint([]byte{0, 0, 0, 0, 1}, n))+"\x00\x00\x00\x00\x00")
	}
	events := eventsOf(values...)
	data, info := write(t, layoutOf(t, versions[0]), events, len(events))
	leaves := leavesOf(info)
	leaves[ownLeaves].Bytes = 0
	if got := scavenged(t, data[:info.Footer.Offset], layoutOf(t, versions...), leaves); !isPrefix(got, events) {
		t.Error("other events came back")
	}
}

func FuzzScavenge(f *testing.F) {
	layout := layoutOf(f, goldenSchemas(f)["json"])
	data, info := write(f, layout, goldenEvents("json"), 30)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = FooterIn(data)
		for _, leaves := range [][]Leaf{nil, leavesOf(info)} {
			if footer := Scavenge(data, layout, leaves); footer != nil {
				_ = footer.Decode(0, footer.Groups[0].Of(data), nil, func(*Event) error { return nil })
			}
		}
	})
}

package fold

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// A traffic is a topic that is unlike Larkfield's.
type traffic struct {
	name       string
	partitions int
	perFold    int
	keys       int // zero gives each event its own
	fields     int // in its schema; zero means that it has none
	value      func(*rand.Rand) []byte
}

var traffics = []traffic{
	{name: "wide_sparse", partitions: 40, perFold: 2000, fields: 2000, value: object(2000, 30)},
	{name: "wide_dense", partitions: 40, perFold: 500, fields: 400, value: object(400, 400)},
	{name: "large_text", partitions: 12, perFold: 20, fields: 3, value: document(200 << 10)},
	{name: "large_binary", partitions: 12, perFold: 20, value: noise(200 << 10)},
	{name: "quiet", partitions: 12, perFold: 10, fields: 30, value: object(30, 30)},
	{name: "thin_partitions", partitions: 160, perFold: 300, fields: 30, value: object(30, 30)},
	{name: "busy_keys", partitions: 40, perFold: 5000, keys: 3, fields: 30, value: object(30, 30)},
	{name: "even_keys", partitions: 40, perFold: 5000, fields: 30, value: object(30, 30)},
	{name: "tiny", partitions: 40, perFold: 20000, keys: 1000, value: noise(8)},
}

// Fields take these types in turn.
var fieldTypes = [...]string{"string", "integer", "number"}

// object makes JSON that has some of the fields: names, counts and prices.
func object(fields, present int) func(*rand.Rand) []byte {
	return func(random *rand.Rand) []byte {
		value := []byte("{")
		stride := fields / present
		for n := range present {
			field := n*stride + random.IntN(stride)
			value = fmt.Appendf(value, `"field_%d":`, field)
			switch fieldTypes[field%len(fieldTypes)] {
			case "string":
				value = fmt.Appendf(value, `"name %x",`, random.Uint64N(4<<(field%30)))
			case "integer":
				value = fmt.Appendf(value, "%d,", random.Uint64N(4<<(field%30)))
			default:
				value = fmt.Appendf(value, "%d.%02d,", random.IntN(100), random.IntN(100))
			}
		}
		return append(value[:len(value)-1], '}')
	}
}

// document makes JSON with one long text, which has line ends and some letters beyond ASCII.
func document(size int) func(*rand.Rand) []byte {
	return func(random *rand.Rand) []byte {
		value := []byte(`{"field_0":"`)
		words := rand.NewZipf(random, 1.2, 2, 20_000)
		for len(value) < size {
			for range 12 {
				value = fmt.Appendf(value, "%x ", words.Uint64()*2654435761%(1<<24))
			}
			value = append(value, `é.\n`...)
		}
		return append(value, `","field_1":1}`...)
	}
}

func noise(size int) func(*rand.Rand) []byte {
	return func(random *rand.Rand) []byte {
		value := make([]byte, size)
		for i := range value {
			value[i] = byte(random.Uint32() | 1) // never the first byte of a frame
		}
		return value
	}
}

func (t traffic) layout(tb testing.TB) tablefile.Layout {
	if t.fields == 0 {
		return tablefile.Layout{Extra: true}
	}
	var properties []string
	for field := range t.fields {
		properties = append(properties, fmt.Sprintf(`"field_%d":{"type":%q}`, field, fieldTypes[field%len(fieldTypes)]))
	}
	schema := shred.Schema{ID: schemaID, Type: shred.JSON, Text: `{"properties":{` + strings.Join(properties, ",") + "}}"}
	layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{schema})
	check(tb, err)
	return layout
}

func (t traffic) sample(tb testing.TB, folds int) sample {
	s := sample{name: t.name, layout: t.layout(tb), level: level.Newest}
	random := rand.New(rand.NewPCG(1, 0))
	next := make([]record.Offset, t.partitions)
	for range folds {
		var fold []tablefile.Event
		for range t.perFold {
			key := random.Uint64()
			if t.keys > 0 {
				key %= uint64(t.keys)
			}
			partition := key % uint64(t.partitions)
			millis := startMillis + int64(s.events*foldMs/t.perFold)
			e := tablefile.Event{Partition: int32(partition), Offset: next[partition], CommitMillis: millis / 100 * 100}
			e.Timestamp, e.Key, e.Value = millis, fmt.Appendf(nil, "%016x", key), t.value(random)
			fold = append(fold, e)
			next[partition]++
			s.events++
		}
		slices.SortStableFunc(fold, func(a, b tablefile.Event) int { return cmp.Compare(a.Partition, b.Partition) })
		s.folds = append(s.folds, pack(fold))
	}
	return s
}

func TestOtherTrafficIsTypedAndComesBack(t *testing.T) {
	for _, traffic := range traffics {
		s := traffic.sample(t, 1)
		files, _, typed := s.fold(t, newWriter(t, s.layout))
		if traffic.fields > 0 && typed != int64(s.events) {
			t.Errorf("%s: %d of %d rows are typed", s.name, typed, s.events)
		}
		var got []tablefile.Event
		scan(t, files, func(e *tablefile.Event) error {
			got = append(got, tablefile.Event{Record: record.Record{Value: bytes.Clone(e.Value)}})
			return nil
		})
		if !slices.EqualFunc(got, s.folds[0], func(a, b tablefile.Event) bool { return bytes.Equal(a.Value, b.Value) }) {
			t.Errorf("%s: other values came back", s.name)
		}
	}
}

// BenchmarkTraffic folds and merges topics that nothing was tuned to.
func BenchmarkTraffic(b *testing.B) {
	for _, t := range traffics {
		b.Run(t.name, func(b *testing.B) {
			s := t.sample(b, 44)
			w := newWriter(b, s.layout)
			folded, size, _ := s.fold(b, w)
			b.Run("fold", func(b *testing.B) {
				s.measure(b, func() { s.fold(b, w) })
				b.ReportMetric(float64(size)/float64(s.events), "B/event")
			})
			b.Run("merge", func(b *testing.B) {
				var info tablefile.Info
				s.measure(b, func() { info = s.merge(b, folded, io.Discard) })
				b.ReportMetric(float64(info.Size)/float64(s.events), "B/event")
			})
		})
	}
}

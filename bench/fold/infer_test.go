package fold

import (
	"bytes"
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// What inferred columns may cost, beside the same events with a schema.
const (
	maxInferredBytes = 1.1
	maxInferredCPU   = 1.25
)

// inferred returns s with the layout that its events give themselves.
func (s sample) inferred(tb testing.TB) sample {
	s.layout = tablefile.Layout{Extra: true}
	s.fold(tb, newWriter(tb, s.layout))
	s.layout = infer.Infer(s.layout, s.survey)
	return s
}

func jsonSamples(tb testing.TB, folds int) (all []sample) {
	for _, s := range samples(tb, folds) {
		if s.json {
			all = append(all, s)
		}
	}
	return all
}

func TestInferredColumnsTakeLittleMoreRoomThanASchemas(t *testing.T) {
	for _, s := range jsonSamples(t, 1) {
		_, described, _ := s.fold(t, newWriter(t, s.layout))
		s = s.inferred(t)
		_, size, typed := s.fold(t, newWriter(t, s.layout))
		if 100*typed < 99*int64(s.events) || float64(size) > maxInferredBytes*float64(described) {
			t.Errorf("%s: %d of %d rows typed, in %d bytes against %d", s.name, typed, s.events, size, described)
		}
	}
}

// BenchmarkInferred reports what folding costs without a schema, as a multiple of
// what it costs with one. It takes the two in turn, so a busy machine slows both.
// After `make tools` it also measures JSON that others wrote.
func BenchmarkInferred(b *testing.B) {
	for _, described := range append(jsonSamples(b, 4), publishedSamples(b)...) {
		b.Run(described.name, func(b *testing.B) {
			pair := [2]sample{described, described.inferred(b)}
			writers := [2]*tablefile.Writer{newWriter(b, pair[0].layout), newWriter(b, pair[1].layout)}
			var sizes, times [2]int64
			for b.Loop() {
				for i := range pair {
					start := cpuTime(b)
					_, sizes[i], _ = pair[i].fold(b, writers[i])
					if pair[i].layout.CanInfer() { // as after every file
						infer.Infer(pair[i].layout, pair[i].survey)
					}
					times[i] += cpuTime(b) - start
				}
			}
			cpu := float64(times[1]) / float64(times[0])
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(times[1])/float64(b.N*described.events), "ns/event")
			b.ReportMetric(float64(sizes[1])/float64(described.events), "B/event")
			b.ReportMetric(cpu, "x-CPU")
			b.ReportMetric(float64(sizes[1])/float64(sizes[0]), "x-bytes")
			if cpu > maxInferredCPU {
				b.Logf("over the %v times that inference may cost", maxInferredCPU)
			}
		})
	}
}

// publishedSamples gives each installed set a schema that describes all its events.
// Those that no table could take are left out.
func publishedSamples(tb testing.TB) (all []sample) {
	files, _ := filepath.Glob("../../.tools/json-sets/*.jsonl")
	for _, file := range files {
		text, err := os.ReadFile(file)
		check(tb, err)
		var events []tablefile.Event
		root := new(jsonSchema)
		for line := range bytes.Lines(text) {
			value := bytes.TrimSpace(line)
			events = append(events, tablefile.Event{Offset: record.Offset(len(events)), CommitMillis: startMillis, Record: record.Record{Value: value}})
			var v any
			d := json.NewDecoder(bytes.NewReader(value))
			d.UseNumber()
			check(tb, d.Decode(&v))
			root.describe(v)
		}
		schema, err := json.Marshal(root)
		check(tb, err)
		layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: schemaID, Type: shred.JSON, Text: string(schema)}})
		if err == nil {
			name := strings.TrimSuffix(filepath.Base(file), ".jsonl")
			all = append(all, sample{name: name, layout: layout, folds: [][]tablefile.Event{events}, events: len(events)})
		}
	}
	return all
}

type jsonSchema struct {
	Type       []string               `json:"type,omitempty"`
	Properties map[string]*jsonSchema `json:"properties,omitempty"`
	Items      *jsonSchema            `json:"items,omitempty"`
}

// describe widens s to allow v.
func (s *jsonSchema) describe(v any) {
	kind := "null"
	switch v := v.(type) {
	case bool:
		kind = "boolean"
	case string:
		kind = "string"
	case json.Number:
		kind = "number"
		if _, err := v.Int64(); err == nil {
			kind = "integer"
		}
	case []any:
		kind = "array"
		for _, element := range v {
			s.Items = cmp.Or(s.Items, new(jsonSchema))
			s.Items.describe(element)
		}
	case map[string]any:
		kind = "object"
		if s.Properties == nil {
			s.Properties = map[string]*jsonSchema{}
		}
		for name, member := range v {
			s.Properties[name] = cmp.Or(s.Properties[name], new(jsonSchema))
			s.Properties[name].describe(member)
		}
	}
	if !slices.Contains(s.Type, kind) {
		s.Type = append(s.Type, kind)
	}
}

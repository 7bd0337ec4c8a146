package tablefile

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/test/tier"
)

// An evolution is one topic whose random schema changes a few times, also from one
// language to another. After each change it folds values of all versions so far,
// often damaged ones, and may merge its files into the newest layout. Every file
// must give back exactly the events that went in.
type evolution struct {
	*generator
	t       *testing.T
	maxRows int // for each partition and fold

	level    level.Level
	layout   Layout
	versions []func() []byte // each makes values of one version of the schema
	files    [][]byte
	sent     [][]Event // by partition
	counts   Counts
}

func evolveBy(t *testing.T, seed uint64, maxRows int) Counts {
	e := &evolution{generator: newGenerator(seed), t: t, maxRows: maxRows, level: level.Oldest}
	e.sent = make([][]Event, 1+e.IntN(3))
	root, language := e.record(maxTypeDepth), e.language()
	for id := range 2 + e.IntN(4) {
		root = e.vary(root, maxTypeDepth)
		if e.oneIn(4) {
			language = e.language()
		}
		if e.oneIn(2) {
			e.upgrade()
		}
		e.register(id+1, language, root)
		e.fold()
		if len(e.files) > 1 && !e.oneIn(3) {
			e.merge()
		}
	}
	return e.counts
}

func (g *generator) language() shred.Type {
	return pick(g, shred.Avro, shred.JSON, shred.Protobuf)
}

// upgrade does to the table what raising its cluster's format level does.
func (e *evolution) upgrade() {
	if e.level < level.Newest {
		e.level = level.Newest
		e.layout.Extra = true
		e.layout.Version++
	}
}

func (e *evolution) register(id int, language shred.Type, root *randomType) {
	schema := shred.Schema{ID: id, Type: language}
	frame := func() []byte { return []byte{0, 0, 0, 0, byte(id)} }
	var makeValue func() []byte
	switch language {
	case shred.Avro:
		schema.Text = e.avroSchema(root)
		makeValue = func() []byte { return e.appendAvro(frame(), root) }
	case shred.JSON:
		schema.Text = jsonSchema(root)
		makeValue = func() []byte {
			value := e.jsonValue(root, new(maxValueParts))
			if e.oneIn(4) {
				return []byte(value)
			}
			return append(frame(), value...)
		}
	case shred.Protobuf:
		schema.Text = e.protobufSchema(root)
		makeValue = func() []byte {
			const firstMessage = 0
			return append(append(frame(), firstMessage), e.protobufMessage(root, new(maxValueParts))...)
		}
	}
	e.t.Logf("schema %d: %s", id, schema.Text)
	next, err := evolve.Evolve(e.layout, []shred.Schema{schema})
	check(e.t, err)
	e.versions = append(e.versions, makeValue)

	// A layout reaches its writers through the catalog.
	e.layout = Layout{}
	check(e.t, json.Unmarshal(must(json.Marshal(next)), &e.layout))
}

func (e *evolution) event(partition int) Event {
	event := Event{Partition: int32(partition), Offset: record.Offset(len(e.sent[partition])), CommitMillis: 1.8e12}
	event.Timestamp = e.number()
	event.Key = []byte(e.text())
	newerIsLikelier := max(e.IntN(len(e.versions)), e.IntN(len(e.versions)))
	event.Value = append([]byte{}, e.versions[newerIsLikelier]()...)
	if !e.calm && e.oneIn(4) {
		event.Value = e.damage(event.Value)
	}
	for range pick(e.generator, 0, 0, 0, 0, 1, 2) {
		event.Headers.Add([]byte(e.text()), pick(e.generator, nil, []byte(e.text())))
	}
	return event
}

func (e *evolution) fold() {
	var events []Event
	for partition := range e.sent {
		for range e.IntN(e.maxRows) {
			event := e.event(partition)
			events = append(events, event)
			e.sent[partition] = append(e.sent[partition], event)
		}
	}
	if len(events) == 0 {
		return
	}
	data, info := writeAt(e.t, e.level, e.layout, events, 1+e.IntN(2*len(events)))
	if info.BadShapes > 0 {
		e.t.Fatalf("%d shapes failed their audit", info.BadShapes)
	}
	wantEvents(e.t, data, nil, events)
	e.files = append(e.files, data)
	e.counts.Typed += info.Counts.Typed
	e.counts.Raw += info.Counts.Raw
	e.counts.Unfit += info.Counts.Unfit
}

func (e *evolution) merge() {
	windowMemory := 1 + e.Int64N(1<<(10+e.IntN(16)))
	merged, _, err := merge(e.t, e.layout, e.files, windowMemory)
	check(e.t, err)
	wantEvents(e.t, merged, nil, slices.Concat(e.sent...))
	_, err = Survey(merged)
	check(e.t, err)
	e.files = [][]byte{merged}
}

// Small files have plain pages, and large ones dictionaries, deltas and long codes.
const smallFoldRows, largeFoldRows = 60, 6000

func TestRandomSchemasEvolveAndMergeExactly(t *testing.T) {
	var total Counts
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			counts := evolveBy(t, seed, smallFoldRows)
			total.Typed += counts.Typed
			total.Raw += counts.Raw
			total.Unfit += counts.Unfit
		})
	}
	if min(total.Typed, total.Raw, total.Unfit) < 500 {
		t.Errorf("the generator no longer makes rows of every kind: %+v", total)
	}
}

func TestRandomSchemasEvolveAndMergeExactlyInLargeFiles(t *testing.T) {
	tier.Slow(t)
	for range 30 {
		seed := rand.Uint64()
		t.Run(fmt.Sprint(seed), func(t *testing.T) { evolveBy(t, seed, largeFoldRows) })
	}
}

// FuzzSchemaEvolution tries more seeds. To repeat one that failed above, add it here.
func FuzzSchemaEvolution(f *testing.F) {
	f.Add(uint64(1000), uint16(smallFoldRows))
	f.Fuzz(func(t *testing.T, seed uint64, rows uint16) { evolveBy(t, seed, min(max(int(rows), 1), largeFoldRows)) })
}

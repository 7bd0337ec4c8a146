package live_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/schema"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/live"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
)

func avroID(kind string) schema.Draft {
	return schema.Draft{Text: `{"type":"record","name":"R","fields":[{"name":"id","type":"` + kind + `"}]}`}
}

// A typedTopic is new, and its broker has a schema registry.
type typedTopic struct {
	*broker
	x       *topic.Topic
	schemas *schema.Registry
}

func newTypedTopic(t *testing.T) typedTopic {
	b := newBroker(t)
	schemas := schema.New(schema.Config{Catalog: b.Catalog, Cluster: b.Cluster, Topics: b.Topics, Logger: b.Logger})
	b.Loader = live.New(live.Config{
		Catalog: b.Catalog, Store: b.Store, Bucket: tabletest.Bucket, Cluster: b.Cluster, Topics: b.Topics,
		Schemas: schemas, MemoryBytes: 64 << 20, Logger: b.Logger,
	})
	return typedTopic{b, b.Create("x", 1), schemas}
}

// register gives the versions ids from 1.
func (n typedTopic) register(versions ...schema.Draft) {
	_, err := n.schemas.SetLevel(n.t.Context(), "x-value", "NONE")
	n.Must(err)
	for _, d := range versions {
		_, err := n.schemas.Register(n.t.Context(), "x-value", d)
		n.Must(err)
	}
}

// produce takes a value that begins with its schema's id.
func (n typedTopic) produce(value string) {
	n.Value = "\x00\x00\x00\x00" + value
	n.Produce(n.x)
}

// columnsAt queries live, and then spells out the stored layout's columns.
func (n typedTopic) columnsAt(rows int) string {
	n.expect(n.x, rows)
	var all []string
	for _, c := range n.Table(n.x).Layout.Typed {
		all = append(all, fmt.Sprint(c.Name, ":", c.Kind))
	}
	return strings.Join(all, " ")
}

func TestAVersionThatANewTableNeverMeetsTakesNoColumn(t *testing.T) {
	const number, text = "\x01\x0e", "\x02\x02a"
	for _, c := range []struct{ first, second, want string }{
		{text, number, "id:string id_int:int"},
		{number, text, "id:int id_string:string"},
	} {
		n := newTypedTopic(t)
		n.register(avroID("int"), avroID("string"))
		if got := n.columnsAt(0); got != "" {
			t.Errorf("before any event the table has %s", got)
		}
		// Once live has shown a column, it keeps its name.
		for i, value := range []string{c.first, c.second} {
			n.produce(value)
			if got := n.columnsAt(i + 1); got != c.want {
				t.Errorf("after %q the table has %s; want %s", value, got, c.want)
			}
		}
	}
}

func TestATableWaitsForEventsOnlyIfItIsEmptyAndANameIsInDoubt(t *testing.T) {
	n := newTypedTopic(t)
	n.register(avroID("string"), avroID("bytes"))
	if got := n.columnsAt(0); got != "id:string id_binary:binary" {
		t.Errorf("a table whose columns copy each other has %q", got)
	}

	n = newTypedTopic(t)
	n.produce("\x01\x0e")
	n.Propose(n.x)
	n.Commit(n.x)
	n.register(avroID("int"), avroID("string"))
	if got := n.columnsAt(1); got != "id:int id_string:string" {
		t.Errorf("a table with rows has %q", got)
	}
}

func jsonID(kind string) schema.Draft {
	return schema.Draft{Type: shred.JSON, Text: `{"type":"object","properties":{"id":` + kind + `}}`}
}

func TestAJSONSchemaThatANewTableNeverMeetsTakesNoColumn(t *testing.T) {
	const integer, text, frame = `{"type":"integer"}`, `{"type":"string"}`, "\x00\x00\x00\x00"
	for _, c := range []struct{ first, second, value, want string }{
		{integer, text, frame + "\x02" + `{"id":"a"}`, "id:string id_long:long"},
		{integer, text, frame + "\x01" + `{"id":1}`, "id:long id_string:string"},
		{integer, text, `{"id":"a"}`, "id:string id_long:long"},
		{integer, text, `{"id":1}`, "id:long id_string:string"},
		// The first column has these values too.
		{text, `{"type":"string","format":"date"}`, `{"id":"2026-01-02"}`, "id:string id_date:date"},
		{integer, `{"type":["integer","string"]}`, `{"id":1}`, "id:long id_json:string"},
	} {
		n := newTypedTopic(t)
		n.register(jsonID(c.first), jsonID(c.second))
		n.columnsAt(0)
		n.Value = c.value
		n.Produce(n.x)
		if got := n.columnsAt(1); got != c.want {
			t.Errorf("after %q the table has %s; want %s", c.value, got, c.want)
		}
	}
}

func TestAVersionThatANewTableNeverMeetsTakesNoColumnThoughItsFirstValueNamesNoSchema(t *testing.T) {
	n := newTypedTopic(t)
	n.register(avroID("int"), avroID("string"))
	n.Value = "no schema"
	n.Produce(n.x)
	n.Propose(n.x)
	n.Commit(n.x)
	n.columnsAt(1)
	n.produce("\x02\x02a")
	var verdict error
	if got := n.columnsAt(2); !strings.HasPrefix(got, "id:string") {
		verdict = errors.New("the table has " + got)
	}
	knownbug.Shows(t, verdict)
}

package tablefile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// notNull returns the top-level typed columns that are not null in a file's only row.
func notNull(t *testing.T, data []byte) string {
	t.Helper()
	footer := must(Open(data))
	b := must(decoders.New().(*decoder).decode(footer, 0, footer.Groups[0].Of(data)))
	var names []string
	for _, n := range b.tree.Root.Children {
		if n.ID >= column.FirstTypedID && b.vectors[n.Lo].Def[0] >= n.Def {
			names = append(names, n.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestOldRowsGainEmptyListsAndStructsOfNulls(t *testing.T) {
	const (
		list   = `"type":{"type":"array","items":"string"}`
		record = `"type":{"type":"record","name":"M","fields":[{"name":"n","type":["null","string"],"default":null}]}`
	)
	adding := func(field string) []shred.Schema {
		return []shred.Schema{avroVersion(intPrice), avroVersion(intPrice + `,{"name":"b",` + field + `}`)}
	}
	renaming := func(typ string) []shred.Schema {
		return []shred.Schema{avroVersion(`{"name":"a",` + typ + `}`), avroVersion(`{"name":"b","aliases":["a"],` + typ + `}`)}
	}
	for name, c := range map[string]struct {
		versions   []shred.Schema
		body, want string
	}{
		"a list's default":   {adding(list + `,"default":[]`), "\x0e", "price b"},
		"a map's default":    {adding(`"type":{"type":"map","values":"int"},"default":{}`), "\x0e", "price b"},
		"a record's default": {adding(record + `,"default":{"n":null}`), "\x0e", "price b"},
		"a renamed list":     {renaming(list), "\x00", "a b"},
		"a renamed record":   {renaming(record), "\x00", "a b"},
		"a renamed Protobuf list": {
			[]shred.Schema{protobufVersion("repeated int32 a = 1;"), protobufVersion("repeated int32 b = 1;")}, "\x00", "a b",
		},
		"a Protobuf list that the row's version lacks": {
			[]shred.Schema{protobufVersion("int32 a = 1;"), protobufVersion("int32 b = 1; repeated int32 later = 2;")}, "\x00\x08\x07", "a b later",
		},
	} {
		events := eventsOf("\x00\x00\x00\x00\x01" + c.body)
		first := related(Layout{Extra: true}, c.versions[0])
		second := related(first, c.versions...)
		old, _ := write(t, first, events, 1)
		old, _, gained := rewrite(t, second, old, RewriteOptions{Refill: second.Refilled() > 0})
		fresh, _ := write(t, second, events, 1)
		wantEvents(t, old, nil, events)
		if notNull(t, old) != c.want || notNull(t, fresh) != c.want || gained != 1 {
			t.Errorf("%s: an old row has %q, a new one %q, and %d gained; want %q", name, notNull(t, old), notNull(t, fresh), gained, c.want)
		}
		if _, _, again := rewrite(t, second, old, RewriteOptions{Refill: true}); again != 0 {
			t.Errorf("%s: the row gains a second time", name)
		}
	}
}

func TestAnOldRowGainsAnEmptyListInEachElement(t *testing.T) {
	const items = `{"name":"items","type":{"type":"array","items":{"type":"record","name":"I","fields":[{"name":"n","type":{"type":"array","items":"int"}}%s]}}}`
	versions := []shred.Schema{
		avroVersion(fmt.Sprintf(items, "")),
		avroVersion(fmt.Sprintf(items, `,{"name":"tags","type":{"type":"array","items":"int"},"default":[]}`)),
	}
	first := related(Layout{Extra: true}, versions[0])
	for body, want := range map[string]int64{"\x00": 0, "\x04" + "\x06\x02\x02\x02\x00" + "\x00" + "\x00": 1} {
		data, _ := write(t, first, eventsOf("\x00\x00\x00\x00\x01"+body), 1)
		if _, _, gained := rewrite(t, related(first, versions...), data, RewriteOptions{Refill: true}); gained != want {
			t.Errorf("%q: %d rows gained; want %d", body, gained, want)
		}
	}
}

func TestARowKeepsAnEmptyListThatALaterVersionDropsAndStillGains(t *testing.T) {
	versions := []shred.Schema{
		protobufVersion("int32 a = 1;"), protobufVersion("int32 a = 1; repeated int32 list = 2;"), protobufVersion("int32 b = 1;"),
	}
	layout := related(Layout{Extra: true}, versions[:2]...)
	w := must(NewWriter(layout))
	e := eventsOf("\x00\x00\x00\x00\x01\x00\x08\x07")[0]
	check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
	data, _ := finish(t, w)

	data, _, _ = rewrite(t, related(layout, versions...), data, RewriteOptions{Refill: true})
	if got := notNull(t, data); got != "a list b" {
		t.Errorf("the row has %s", got)
	}
}

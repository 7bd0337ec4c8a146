package tablefile

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	pinned "github.com/tarnhq/tarn/test/golden"
	"github.com/tarnhq/tarn/test/tier"
)

func avroVersion(fields string) shred.Schema {
	return shred.Schema{Type: shred.Avro, Text: `{"type":"record","name":"R","fields":[` + fields + `]}`}
}

func protobufVersion(fields string) shred.Schema {
	return shred.Schema{Type: shred.Protobuf, Text: `syntax = "proto3"; message R {` + fields + `}`}
}

// related returns old grown by a subject's versions, whose ids count from 1.
func related(old Layout, versions ...shred.Schema) Layout {
	versions = slices.Clone(versions)
	byID := map[int]shred.Schema{}
	for i := range versions {
		versions[i].ID, versions[i].Version = i+1, i+1
		byID[i+1] = versions[i]
	}
	var stored Layout
	_ = json.Unmarshal(must(json.Marshal(evolve.Relate(old, must(evolve.Evolve(old, versions)), byID))), &stored)
	return stored
}

// cellsOf returns the cells of a file's only row, which must be typed and give back its value.
func cellsOf(t *testing.T, data []byte, value string) string {
	t.Helper()
	return spellCells(t, data, value, func(n *column.Node) string { return n.Name })
}

// boundCellsOf is cellsOf for the columns that the versions' own fields have. It leaves out
// those that were made to take a name, which names_test.go is about.
func boundCellsOf(t *testing.T, layout Layout, data []byte, value string) string {
	t.Helper()
	return spellCells(t, data, value, func(n *column.Node) string {
		if !slices.ContainsFunc(layout.Plans, func(p shred.Plan) bool { return fillsColumn(p.Root, n.ID) }) {
			return ""
		}
		return n.Name
	})
}

// spellCells leaves out the cells in or under a column whose name is empty.
func spellCells(t *testing.T, data []byte, value string, nameOf func(*column.Node) string) string {
	t.Helper()
	row := readRows(t, data)[0]
	if got := must(read(data, nil))[0].Value; string(got) != value || row.whole || row.extra != "" {
		t.Fatalf("consumers get %q, and SQL %+v", got, row)
	}
	var cells []string
	for _, c := range row.cells {
		var path []string
		for _, s := range c.steps {
			if name := nameOf(s.column); name != "" {
				path = append(path, name+s.key)
			}
		}
		if len(path) == len(c.steps) {
			cells = append(cells, fmt.Sprint(strings.Join(path, "."), "=", c.value))
		}
	}
	return strings.Join(cells, " ")
}

// wantCells follows a value, which begins with its schema's id, through two tables. One has all
// the versions first. In the other it is folded at once, and backfilled after each later version.
func wantCells(t *testing.T, versions []shred.Schema, value, want string) {
	t.Helper()
	id := int(value[0])
	value = "\x00\x00\x00\x00" + value
	atOnce := related(Layout{Extra: true}, versions...)
	data, _ := write(t, atOnce, eventsOf(value), 1)
	if got := boundCellsOf(t, atOnce, data, value); got != want {
		t.Errorf("a new row has %s; want %s", got, want)
	}

	layout := related(Layout{Extra: true}, versions[:id]...)
	data, info := write(t, layout, eventsOf(value), 1)
	for n := id + 1; n <= len(versions); n++ {
		layout = related(layout, versions[:n]...)
		data, info, _ = rewrite(t, layout, data, RewriteOptions{Refill: info.Refilled < layout.Refilled()})
	}
	if got := boundCellsOf(t, layout, data, value); got != want {
		t.Errorf("an old row has %s; want %s", got, want)
	}
}

const (
	intPrice    = `{"name":"price","type":"int"}`
	doublePrice = `{"name":"price","type":"double"}`
)

func TestARenamedFieldIsInTheColumnsOfAllItsNames(t *testing.T) {
	avro := []shred.Schema{
		avroVersion(intPrice),
		avroVersion(`{"name":"cost","type":"int","aliases":["price"]}`),
		avroVersion(`{"name":"fee","type":"long","aliases":["cost"]}`),
	}
	protobuf := []shred.Schema{protobufVersion("int32 price = 1;"), protobufVersion("int32 cost = 1;"), protobufVersion("int64 fee = 1;")}
	for _, id := range []string{"\x01", "\x02", "\x03"} {
		wantCells(t, avro, id+"\x0e", "price=7 cost=7 fee=7")
		wantCells(t, protobuf, id+"\x00\x08\x07", "price=7 cost=7 fee=7")
	}

	// Avro's decoders heed only the reader's own aliases, and then its default.
	newNamedTable(t, avroInts("price", "cost<price", "fee<cost=1")...).fold("\x01\x0e", "\x02\x0e").want("fee", "int: 1 7").
		want("price", "unavailable").want("cost", "unavailable").wantReason("cost", "renamed fee").
		register(avroVersion(`{"name":"fee","type":"int","aliases":["cost","price"],"default":1}`)).backfill().want("fee", "int: 7 7")
}

func TestAFieldWhoseNameChangesOnlyInCaseKeepsItsColumn(t *testing.T) {
	avro := avroInts("orderID", "orderId<orderID", "orderId tip=1", "order_id<orderId tip=1", "OrderId<order_id tip=1")
	for _, value := range []string{"\x01\x0e", "\x02\x0e", "\x03\x0e\x02", "\x04\x0e\x02", "\x05\x0e\x02"} {
		wantCells(t, avro, value, "orderID=7 tip=1 order_id=7")
	}
	protobuf := []shred.Schema{
		protobufVersion("message X { int32 orderID = 1; } X x = 1;"),
		protobufVersion("message X { int64 orderId = 1; } X x = 1;"),
	}
	wantCells(t, protobuf, "\x02\x00\x0a\x02\x08\x07", "x.orderID=7")

	retyped := []shred.Schema{
		avroVersion(intPrice),
		avroVersion(`{"name":"Price","type":"double","aliases":["price"]}`),
		avroVersion(`{"name":"PRICE","type":"double","aliases":["Price"]}`),
	}
	wantCells(t, retyped, "\x01\x0e", "price=7 price_double=7")
	wantCells(t, retyped, "\x03\x00\x00\x00\x00\x00\x00\x1c\x40", "price=7 price_double=7")
}

// The layouts are as ea5e78b made them, with the second version's field spare.
func TestAFieldThatAnEarlierReleaseLeftOutOfItsColumnCatchesUp(t *testing.T) {
	const email = `"null",{"type":"record","name":"Email","fields":[{"name":"email","type":"string"}]}`
	placed := func(id, more string) shred.Schema {
		return avroVersion(`{"name":"` + id + `","type":"int"},{"name":"at","type":["null",{"type":"record","name":"Place","fields":[{"name":"long","type":"long"}]}` + more + `]}`)
	}
	for name, c := range map[string]struct {
		versions           []shred.Schema
		value, want, extra string
	}{
		// Its branch "long" has the column of a member, and must keep it.
		"respelled-mixed": {[]shred.Schema{placed("iD", ""), placed("id", `,"long"`), placed("id", "")}, "\x0e\x00", "7", ""},
		"respelled-avro": {[]shred.Schema{
			avroVersion(`{"name":"orderID","type":"int"}`),
			avroVersion(`{"name":"orderId","type":"long","aliases":["orderID"]},{"name":"_pos","type":"int"}`),
		}, "\x0e\x02", "7", `{"_pos":1}`},
		"respelled-protobuf": {[]shred.Schema{protobufVersion("int32 orderID = 1;"), protobufVersion("int32 orderId = 1;")}, "\x00\x08\x07", "7", ""},
		"branched":           {avroUnions(email, email+`,"int"`), "\x02\x02a", "a", ""},
	} {
		var old Layout
		check(t, json.Unmarshal(must(os.ReadFile("testdata/"+name+"-v2.layout")), &old))
		value := "\x00\x00\x00\x00\x02" + c.value
		before, info := write(t, old, eventsOf(value), 1)
		layout := related(old, c.versions...)
		if len(readRows(t, before)[0].cells) > 0 || info.Refilled >= layout.Refilled() {
			t.Errorf("%s: the old row is typed already, or awaits no refill", name)
		}
		refilled, _, _ := rewrite(t, layout, before, RewriteOptions{Refill: true})
		folded, _ := write(t, layout, eventsOf(value), 1)
		for _, data := range [][]byte{refilled, folded} {
			row := readRows(t, data)[0]
			// A further cell has the same value, or JSON text with it.
			isOther := func(found cell) bool {
				text := fmt.Sprint(found.value)
				return text != c.want && !strings.Contains(text, `"`+c.want+`"`)
			}
			if len(row.cells) == 0 || fmt.Sprint(row.cells[0].value) != c.want || slices.ContainsFunc(row.cells, isOther) || row.extra != c.extra || string(must(read(data, nil))[0].Value) != value {
				t.Errorf("%s: got %+v", name, row)
			}
		}
	}
}

func TestFieldsThatDifferInCaseAndHaveBeenSideBySideStayApart(t *testing.T) {
	for _, c := range []struct {
		versions     []string
		value, extra string
	}{
		{[]string{"id", "ID id"}, "\x02\x04", `{"ID":1}`},
		{[]string{"x id ID", "x ID"}, "\x02\x04", `{"ID":2}`},
		{[]string{"id", "Id<id", "ID Id"}, "\x02\x04", `{"ID":1}`},
	} {
		value := "\x00\x00\x00\x00" + string(rune(len(c.versions))) + c.value
		data, _ := write(t, related(Layout{Extra: true}, avroInts(c.versions...)...), eventsOf(value), 1)
		if row := readRows(t, data)[0]; row.extra != c.extra || len(row.cells) != 1 {
			t.Errorf("%q: got %+v", c.versions, row)
		}
	}
}

func TestANameThatHasGoneToAnotherFieldGetsNoCopy(t *testing.T) {
	versions := []shred.Schema{protobufVersion("int32 a = 1;"), protobufVersion("int32 b = 1; int32 a = 2;"), protobufVersion("int32 b = 1;")}
	wantCells(t, versions, "\x01\x00\x08\x07", "a=7 b=7")
	wantCells(t, versions, "\x02\x00\x08\x07\x10\x08", "a=8 b=7")
	wantCells(t, versions, "\x03\x00\x08\x07", "b=7")
}

// avroInts returns versions whose fields are ints. "b<a=5" is b, with the alias a and the default 5.
func avroInts(versions ...string) (schemas []shred.Schema) {
	for _, version := range versions {
		var fields []string
		for _, spelled := range strings.Fields(version) {
			names, fallback, hasDefault := strings.Cut(spelled, "=")
			name, alias, hasAlias := strings.Cut(names, "<")
			field := fmt.Sprintf(`{"name":%q,"type":"int"`, name)
			if hasAlias {
				field += fmt.Sprintf(`,"aliases":[%q]`, alias)
			}
			if hasDefault {
				field += `,"default":` + fallback
			}
			fields = append(fields, field+"}")
		}
		schemas = append(schemas, avroVersion(strings.Join(fields, ",")))
	}
	return schemas
}

func TestFieldsThatHaveHadEachOthersNamesShowWhatTheirReadersGet(t *testing.T) {
	const oneAndTwo = "\x02\x04"
	// A decoder takes a field of its own name before one that it has an alias for.
	newNamedTable(t, avroInts("a b", "c<a d<b", "b<c a<d")...).fold("\x01"+oneAndTwo, "\x02"+oneAndTwo, "\x03"+oneAndTwo).
		want("a", "int: 1 2 2").want("b", "int: 2 1 1").want("c", "unavailable").want("d", "unavailable")

	newNamedTable(t, avroInts("a", "b<a", "b a=5", "d<b c<a=5")...).fold("\x02\x02", "\x03"+oneAndTwo, "\x04"+oneAndTwo).
		want("d", "int: 1 1 1").want("c", "int: 5 2 2").want("a", "unavailable").want("b", "unavailable")

	newNamedTable(t, avroInts("x", "x a=5", "x b<a=5", "x b a=6", "x b c<a=6")...).fold("\x01\x02").want("b", "int: 5").want("c", "int: 6")

	// The third version knows the field only by its first name.
	newNamedTable(t, avroInts("a", "b<a", "c<a=5", "c a")...).fold("\x01\x02").want("c", "int: 1").want("a", "int: null")

	protobuf := []shred.Schema{protobufVersion("int32 a = 1;"), protobufVersion("int32 b = 1; int32 a = 2;"), protobufVersion("int32 d = 1; int32 c = 2;")}
	wantCells(t, protobuf, "\x03\x00\x08\x01\x10\x02", "a=2 b=1 d=1 c=2")
}

func TestOldRowsStillGainAfterANameHasGoneToAnotherNumber(t *testing.T) {
	versions := []shred.Schema{protobufVersion("int32 a = 1;"), protobufVersion("int32 b = 1;"), protobufVersion("int32 c = 1; int32 b = 2;")}
	wantCells(t, versions, "\x01\x00\x08\x07", "a=7 b=0 c=7")
}

func TestAReusedProtobufNumberIsAnotherField(t *testing.T) {
	dropped := []shred.Schema{protobufVersion("int32 id = 1; int32 retries = 2;"), protobufVersion("int32 id = 1;"), protobufVersion("int32 id = 1; int32 cents = 2;")}
	newNamedTable(t, dropped...).fold("\x01\x00\x10\x03", "\x03\x00\x10\x04").want("retries", "int: 3 null").
		want("cents", "unavailable").wantReason("cents", "look for its values in retries, cents_int").want("cents_int", "int: null 4")

	// No decoder would take these bytes for a double.
	wantCells(t, []shred.Schema{protobufVersion("int32 retries = 2;"), protobufVersion("double price = 2;")}, "\x01\x00\x10\x03", "retries=3 price=0")
	wantCells(t, []shred.Schema{protobufVersion("int32 price = 2;"), protobufVersion("double price = 2;")}, "\x01\x00\x10\x03", "price=3 price_double=3")
}

func TestAFileThatIsTrimmedWhileColumnsAreOffStillAwaitsItsRefill(t *testing.T) {
	versions := avroInts("a", "b<a")
	first := related(Layout{Extra: true}, versions[0])
	const value = "\x00\x00\x00\x00\x01\x02"
	data, _ := write(t, first, eventsOf(value), 1)

	layout := related(first, versions...)
	off := layout
	off.Whole = true
	data, info, _ := rewrite(t, off, data, RewriteOptions{Refill: true})
	data, _, _ = rewrite(t, layout, data, RewriteOptions{Refill: info.Refilled < layout.Refilled()})
	if got := cellsOf(t, data, value); got != "a=1 b=1" {
		t.Errorf("after backfill the row has %s", got)
	}
}

func TestAnAvroDefaultIsInTheRowsOfEarlierVersions(t *testing.T) {
	for tip, want := range map[string]string{
		`"int","default":7`:                                                               "tip=7",
		`["int","null"],"default":0`:                                                      "tip=0",
		`"boolean","default":false`:                                                       "tip=0",
		`"string","default":""`:                                                           "tip=",
		`["string","int"],"default":"a"`:                                                  "tip.string=a",
		`{"type":"enum","name":"E","symbols":["A","B"]},"default":"B"`:                    "tip=B",
		`{"type":"long","logicalType":"timestamp-millis"},"default":7`:                    "tip=7000",
		`{"type":"bytes","logicalType":"decimal","precision":4},"default":"\u0000\u00ff"`: "tip=255",
		`{"type":"array","items":"int"},"default":[1,2]`:                                  "tip.element0=1 tip.element1=2",
		`{"type":"record","name":"T","fields":[{"name":"n","type":"int"},{"name":"next","type":["null","T"]}]},"default":{"n":1,"next":null}`: "tip.n=1",
	} {
		wantCells(t, []shred.Schema{avroVersion(intPrice), avroVersion(intPrice + `,{"name":"tip","type":` + tip + `}`)}, "\x01\x0e", "price=7 "+want)
	}
}

// termsAfter returns the sizes of the cells in a row of a first version. Each later one adds a text with a default of a given size.
func termsAfter(t *testing.T, sizes ...int) (got []int) {
	t.Helper()
	fields, versions := intPrice, []shred.Schema{avroVersion(intPrice)}
	layout := related(Layout{Extra: true}, versions...)
	for i, size := range sizes {
		fields += fmt.Sprintf(`,{"name":"terms%d","type":"string","default":%q}`, i, strings.Repeat("x", size))
		versions = append(versions, avroVersion(fields))
		layout = related(layout, versions...)
	}
	const value = "\x00\x00\x00\x00\x01\x0e"
	data, _ := write(t, layout, eventsOf(value), 1)
	for _, c := range strings.Fields(cellsOf(t, data, value))[1:] {
		_, text, _ := strings.Cut(c, "=")
		got = append(got, len(text))
	}
	return got
}

func TestALargeDefaultIsInOlderRowsToo(t *testing.T) {
	for _, sizes := range [][]int{{30_000, 4000}, {10_000, 10_000, 10_000}} {
		if got := termsAfter(t, sizes...); !slices.Equal(got, sizes) {
			t.Errorf("defaults of %v bytes give cells of %v", sizes, got)
		}
	}
}

// Each use of a record has columns and fills of its own. Too many would leave no room for a table's other fills.
func TestALargeDefaultCountsForEachUseOfItsRecord(t *testing.T) {
	addresses := func(more string) shred.Schema {
		return avroVersion(`{"name":"from","type":{"type":"record","name":"A","fields":[` + intPrice + more + `]}},{"name":"to","type":"A"},{"name":"via","type":"A"}`)
	}
	layout := related(Layout{Extra: true}, addresses(""), addresses(`,{"name":"terms","type":"string","default":"`+strings.Repeat("x", 15_000)+`"}`))
	if len(layout.Fills) != 2 {
		t.Errorf("the layout holds the default %d times, and has room for it twice", len(layout.Fills))
	}
}

// afterALongHistory returns the cells of a row of one of 70 versions, which have 17 MB of text. A last one adds a default.
func afterALongHistory(t *testing.T, version byte) string {
	t.Helper()
	wordy := avroVersion(`{"name":"price","type":"int","doc":"` + strings.Repeat("x", 250_000) + `"}`)
	versions := append(slices.Repeat([]shred.Schema{wordy}, 70), avroVersion(intPrice+`,{"name":"tip","type":"int","default":1}`))
	value := string([]byte{0, 0, 0, 0, version, 14})
	data, _ := write(t, related(Layout{Extra: true}, versions...), eventsOf(value), 1)
	return cellsOf(t, data, value)
}

func TestADefaultIsInTheRowsOfRecentVersionsAfterALongHistory(t *testing.T) {
	if got := afterALongHistory(t, 10); got != "price=7 tip=1" {
		t.Errorf("the row has %s", got)
	}
}

func TestADefaultIsInTheRowsOfTheOldestVersionAfterALongHistory(t *testing.T) {
	if got := afterALongHistory(t, 1); got != "price=7 tip=1" {
		t.Errorf("the row has %s", got)
	}
}

// lengthened gives a version an eighth of the text that one Relate parses again, in references that it does not use.
func lengthened(s shred.Schema) shred.Schema {
	s.References = []shred.Reference{{Name: "Unused", Text: `{"type":"fixed","name":"Unused","size":1}` + strings.Repeat(" ", 2<<20)}}
	return s
}

func TestAliasesAndDefaultsOfVersionsFarBackStillCount(t *testing.T) {
	versions := avroInts("a", "b<a x=5")
	versions = append(versions, slices.Repeat([]shred.Schema{lengthened(avroInts("b x=6")[0])}, 9)...)
	versions = append(versions, avroInts("c<b y<x=7 z=8")...)
	const value, want = "\x00\x00\x00\x00\x01\x02", "a=1 b=1 c=1 y=7 z=8"
	for _, steps := range [][]int{{12}, {1, 12}, {2, 7, 11, 12}} {
		layout := Layout{Extra: true}
		for _, n := range steps {
			layout = related(layout, versions[:n]...)
		}
		data, _ := write(t, layout, eventsOf(value), 1)
		if got := cellsOf(t, data, value); got != want {
			t.Errorf("with layouts for %v versions, the row has %s; want %s", steps, got, want)
		}
	}
}

func TestAStoredLayoutKeepsItsPackedFillsAndOutlines(t *testing.T) {
	versions := avroInts("a", "b<a x=5")
	versions = append(versions, slices.Repeat([]shred.Schema{lengthened(versions[1])}, 4)...)
	made, _ := related(Layout{Extra: true}, versions...).Packed()
	var layout Layout
	check(t, json.Unmarshal(pinned.File(t, "packed-v3.layout", must(json.Marshal(made))), &layout))
	if len(layout.Fills) > 0 || len(layout.Outlines) == 0 {
		t.Fatalf("got %+v", layout)
	}
	const value = "\x00\x00\x00\x00\x01\x02"
	data, _ := write(t, layout, eventsOf(value), 1)
	if got := cellsOf(t, data, value); got != "a=1 b=1 x=5" {
		t.Errorf("the row has %s", got)
	}

	// Only the outlines can tell of the earlier versions now.
	for i := range versions {
		versions[i].TooDear = func() bool { return true }
	}
	next, _ := related(layout, append(versions, avroInts("c<b y<x=6")...)...).Packed()
	data, _, _ = rewrite(t, next, data, RewriteOptions{Refill: true})
	if got := cellsOf(t, data, value); got != "a=1 b=1 c=1 y=6" {
		t.Errorf("after another version the row has %s", got)
	}

	layout.PackedFills = layout.PackedFills[:len(layout.PackedFills)/2]
	if _, err := NewWriter(layout); err == nil {
		t.Error("a layout whose fills are cut short is taken")
	}
}

func TestOnlyARowThatIsOlderThanItsFieldGetsTheNewestDefault(t *testing.T) {
	tip := func(n string) shred.Schema {
		return avroVersion(intPrice + `,{"name":"tip","type":["int","null"],"default":` + n + `}`)
	}
	refund := shred.Schema{Type: shred.Avro, Text: `{"type":"record","name":"Refund","fields":[` + intPrice + `]}`}
	versions := []shred.Schema{avroVersion(intPrice), refund, tip("1"), tip("2"), avroVersion(intPrice + " ")}
	wantCells(t, versions, "\x01\x0e", "price=7 tip=2")
	wantCells(t, versions, "\x02\x0e", "price=7")     // another record
	wantCells(t, versions, "\x03\x0e\x02", "price=7") // a null of its own
	wantCells(t, versions, "\x05\x0e", "price=7")     // the field has been dropped
}

func TestARenamedAndRetypedFieldHasItsNewestDefault(t *testing.T) {
	versions := []shred.Schema{
		avroVersion(intPrice),
		avroVersion(intPrice + `,{"name":"tip","type":"int","default":1}`),
		avroVersion(intPrice + `,{"name":"thanks","aliases":["tip"],"type":"string","default":"none"}`),
	}
	wantCells(t, versions, "\x01\x0e", "price=7 thanks=none")

	within := func(field string) shred.Schema {
		return avroVersion(intPrice + `,{"name":"x","type":{"type":"record","name":"X","fields":[` + field + `]},"default":{}}`)
	}
	versions[1] = within(`{"name":"tip","type":"int","default":1}`)
	versions[2] = within(`{"name":"thanks","aliases":["tip"],"type":"string","default":"none"}`)
	wantCells(t, versions, "\x01\x0e", "price=7 x.thanks=none")
}

func TestEachNameHasItsOwnDefault(t *testing.T) {
	decimal := func(precision, scale int, digits string) string {
		return fmt.Sprintf(`"type":{"type":"bytes","logicalType":"decimal","precision":%d,"scale":%d},"default":"%s"`, precision, scale, digits)
	}
	const d125, d15, d25 = `\u007d`, `\u000f`, `\u0019`
	// Decimals show without their scale.
	for want, fields := range map[string][]string{
		"a=125 b=15":                   {decimal(10, 2, d125), decimal(10, 1, d15)},
		"a=125 b=25":                   {decimal(3, 0, d125), decimal(2, 0, d25)},
		"a=125 b=15 c=25":              {decimal(10, 2, d125), decimal(10, 1, d15), decimal(12, 1, d25)},
		"a=15 b=25":                    {decimal(10, 1, d15), decimal(11, 2, d25)},
		"a=5 b=25":                     {`"type":"int","default":5`, decimal(10, 0, d25)},
		"a=500 b=25":                   {`"type":"int","default":500`, decimal(2, 0, d25)},
		"a=1.25 b=2":                   {`"type":"double","default":1.25`, `"type":"int","default":2`},
		"a=5e+09 b=2":                  {`"type":"long","default":5000000000`, `"type":"int","default":2`},
		"a=1 b=2":                      {`"type":"int","default":1`, `"type":"long","default":2`},
		"a=3":                          {`"type":"long","default":3`, `"type":"int"`},
		"a.element0=1.25 b.element0=2": {`"type":{"type":"array","items":"double"},"default":[1.25]`, `"type":{"type":"array","items":"int"},"default":[2]`},
	} {
		versions := []shred.Schema{avroVersion(intPrice)}
		for i, field := range fields {
			versions = append(versions, avroVersion(fmt.Sprintf(`%s,{"name":"%c","aliases":["n"],%s}`, intPrice, 'a'+i, field)))
		}
		t.Run(want, func(t *testing.T) { wantCells(t, versions, "\x01\x0e", "price=7 "+want) })
	}
}

func TestDefaultsCannotMakeAValueTooMuchWork(t *testing.T) {
	items := func(fields string) shred.Schema {
		return avroVersion(`{"name":"items","type":{"type":"array","items":{"type":"record","name":"I","fields":[{"name":"a","type":"int"}` + fields + `]}}}`)
	}
	long := `,{"name":"b","type":{"type":"array","items":"int"},"default":[0` + strings.Repeat(",0", 3000) + `]}`
	value := "\x00\x00\x00\x00\x01\xd0\x0f" + strings.Repeat("\x02", 1000) + "\x00"
	data, info := write(t, related(Layout{Extra: true}, items(""), items(long)), eventsOf(value), 1)
	if got := must(read(data, nil))[0].Value; string(got) != value || info.OverBound != 1 || len(readRows(t, data)[0].cells) > 100*len(value) {
		t.Errorf("got %d cells, and %+v", len(readRows(t, data)[0].cells), info.Counts)
	}
}

func TestARetypedFieldIsInEveryColumnThatCanHoldIt(t *testing.T) {
	numbers := []shred.Schema{avroVersion(intPrice), avroVersion(doublePrice)}
	wantCells(t, numbers, "\x01\x0e", "price=7 price_double=7")
	wantCells(t, numbers, "\x02\x00\x00\x00\x00\x00\x00\x1c\x40", "price=7 price_double=7")

	texts := []shred.Schema{avroVersion(`{"name":"city","type":"string"}`), avroVersion(`{"name":"city","type":"bytes"}`)}
	wantCells(t, texts, "\x01\x08Oslo", "city=Oslo city_binary=Oslo")
	wantCells(t, texts, "\x02\x02\xff", "city_binary=\xff")

	price := func(kind string) shred.Schema {
		return shred.Schema{Type: shred.JSON, Text: `{"properties":{"price":{"type":"` + kind + `"}}}`}
	}
	wantCells(t, []shred.Schema{price("integer"), price("number")}, "\x01"+`{"price":7}`, "price=7 price_double=7")
}

// avroUnions returns versions whose field u has the given branches.
func avroUnions(branches ...string) (versions []shred.Schema) {
	for _, list := range branches {
		versions = append(versions, avroVersion(`{"name":"u","type":[`+list+`]}`))
	}
	return versions
}

func TestARetypedBranchOfAUnionIsInBothItsColumns(t *testing.T) {
	widened := avroUnions(`"null","int","string"`, `"null","long","bytes"`)
	for _, id := range []string{"\x01", "\x02"} {
		wantCells(t, widened, id+"\x02\x0e", "u.int=7 u.long=7")
		wantCells(t, widened, id+"\x04\x02a", "u.string=a u.bytes=a")
		wantCells(t, widened, id+"\x00", "")
	}
	wantCells(t, widened, "\x02\x02\x80\x80\x80\x80\x20", "u.long=4.294967296e+09")

	beside := avroUnions(`"int","string"`, `"long","int","string"`)
	wantCells(t, beside, "\x01\x00\x0e", "u.int=7")
	wantCells(t, beside, "\x02\x00\x0e", "u.long=7")
	wantCells(t, avroUnions(`"int","double"`, `"long","double"`), "\x01\x00\x0e", "u.int=7 u.long=7")
}

func TestARenamedBranchOfAUnionIsInBothItsColumns(t *testing.T) {
	const (
		old     = `{"type":"record","name":"Old","fields":[` + intPrice + `]}`
		renamed = `{"type":"record","name":"New","aliases":["Old"],"fields":[` + intPrice + `,{"name":"tip","type":"int","default":1}]}`
		other   = `{"type":"record","name":"Other","fields":[` + intPrice + `]}`
	)
	versions := avroUnions(`"string",`+old, `"string",`+other+","+renamed)
	wantCells(t, versions, "\x01\x02\x0e", "u.Old.price=7 u.New.price=7 u.New.tip=1")
	wantCells(t, versions, "\x01\x00\x02a", "u.string=a")
	wantCells(t, versions, "\x02\x04\x0e\x04", "u.Old.price=7 u.New.price=7 u.New.tip=2")
	wantCells(t, versions, "\x02\x02\x0e", "u.Other.price=7")

	enums := avroUnions(`"int",{"type":"enum","name":"E","symbols":["A"]}`, `"int",{"type":"enum","name":"F","aliases":["E"],"symbols":["A"]}`)
	wantCells(t, enums, "\x01\x02\x00", "u.E=A u.F=A")

	// Only an outline tells of the first alias when the last version comes.
	long := append(versions, slices.Repeat([]shred.Schema{lengthened(avroUnions(`"string",` + other)[0])}, 5)...)
	layout := related(Layout{Extra: true}, long...)
	layout = related(layout, append(long, avroUnions(`"string",{"type":"record","name":"Newest","aliases":["New"],"fields":[`+intPrice+`]}`)...)...)
	const value = "\x00\x00\x00\x00\x01\x02\x0e"
	data, _ := write(t, layout, eventsOf(value), 1)
	if got := cellsOf(t, data, value); got != "u.Old.price=7 u.New.price=7 u.New.tip=1 u.Newest.price=7" {
		t.Errorf("after a long history the row has %s", got)
	}
}

func TestABranchOfAUnionTakesNoColumnOfAMemberOfItsFormerRecord(t *testing.T) {
	const place = `"null",{"type":"record","name":"Place","fields":[{"name":"long","type":"long"}]}`
	places := avroUnions(place, place+`,"long"`, place+`,"long","string"`, place+" ")
	wantCells(t, places, "\x01\x02\x0e", "u.long=7")
	wantCells(t, places, "\x02\x04\x0e", "u.long_long=7")
	wantCells(t, places, "\x03\x04\x0e", "u.long_long=7")
	wantCells(t, places, "\x04\x02\x0e", "u.long=7")

	const email = `"null",{"type":"record","name":"Email","fields":[{"name":"email","type":"string"}]}`
	contacts := avroUnions(email, email+`,"int"`, email+`,"int","string"`)
	wantCells(t, contacts, "\x02\x04\x0e", "u.int=7")
	wantCells(t, contacts, "\x02\x02\x02a", "u.email_struct.email=a")
	wantCells(t, contacts, "\x03\x02\x02a", "u.email_struct.email=a")
}

func TestABranchThatIsNamedLikeAPrimitiveKeepsItsColumn(t *testing.T) {
	const enum = `{"type":"enum","name":"String","symbols":["A"]}`
	wantCells(t, avroUnions(`"string",`+enum, `"int",`+enum), "\x02\x02\x00", "u.String_=A")
}

func TestAStoredLayoutKeepsItsFills(t *testing.T) {
	versions := []shred.Schema{avroVersion(intPrice), avroVersion(`{"name":"cost","type":"int","aliases":["price"]},{"name":"tip","type":"int","default":1}`)}
	var layout Layout
	made := related(related(Layout{Extra: true}, versions[0]), versions...)
	check(t, json.Unmarshal(pinned.File(t, "fills-v3.layout", must(json.Marshal(made))), &layout))
	const value = "\x00\x00\x00\x00\x01\x0e"
	data, info := write(t, layout, eventsOf(value), 1)
	if got := cellsOf(t, data, value); got != "price=7 cost=7 tip=1" || info.Refilled != 2 || layout.Related != len(layout.Plans) {
		t.Errorf("got %s from %+v", got, layout)
	}
}

func TestAStoredLayoutKeepsWhatARepairFoundOfItsTexts(t *testing.T) {
	made := Layout{Extra: true, IsJSON: map[int]bool{32: false, 33: true}}
	var layout Layout
	check(t, json.Unmarshal(pinned.File(t, "texts-v3.layout", must(json.Marshal(made))), &layout))
	if !maps.Equal(layout.IsJSON, made.IsJSON) {
		t.Errorf("got %+v", layout)
	}
}

// cellsUnder returns the cells of a value, which begins with its schema's id, in a table that has
// the given schemas. Unlike related, it leaves their ids and versions to the caller.
func cellsUnder(t *testing.T, value string, schemas ...shred.Schema) string {
	t.Helper()
	byID := map[int]shred.Schema{}
	for _, s := range schemas {
		byID[s.ID] = s
	}
	empty := Layout{Extra: true}
	value = "\x00\x00\x00\x00" + value
	data, _ := write(t, evolve.Relate(empty, must(evolve.Evolve(empty, schemas)), byID), eventsOf(value), 1)
	return cellsOf(t, data, value)
}

func registered(id, version int, s shred.Schema) shred.Schema {
	s.ID, s.Version = id, version
	return s
}

// A schema that another subject had first keeps its lower id.
func TestProtobufNumbersAreFollowedInTheOrderOfTheSubject(t *testing.T) {
	first := registered(1, 1, protobufVersion("int32 id = 1; int32 price = 2;"))
	without, cost := protobufVersion("int32 id = 1;"), protobufVersion("int32 id = 1; int32 cost = 2;")
	for name, c := range map[string]struct {
		without, cost shred.Schema
		want          string
	}{
		"renamed, then dropped":                 {registered(2, 3, without), registered(3, 2, cost), "id=1 price=3 cost=3"},
		"dropped, then reused":                  {registered(3, 2, without), registered(2, 3, cost), "id=1 price=3"},
		"dropped by a version that is now gone": {registered(2, 0, without), registered(3, 3, cost), "id=1 price=3"},
	} {
		if got := cellsUnder(t, "\x01\x00\x08\x01\x10\x03", first, c.without, c.cost); got != c.want {
			t.Errorf("%s: the row has %s; want %s", name, got, c.want)
		}
	}
}

// Field 2 is renamed from b to a, which field 1 has given up. A reader with the last version gets a=7.
func TestAFieldThatTakesAnothersNameIsInThatColumnInOlderRows(t *testing.T) {
	protobuf := []shred.Schema{protobufVersion("int32 a = 1; int32 b = 2;"), protobufVersion("int32 b = 2;"), protobufVersion("int32 a = 2;")}
	wantCells(t, protobuf, "\x02\x00\x10\x07", "a=7 b=7")
	wantCells(t, protobuf, "\x03\x00\x10\x07", "a=7 b=7")

	avro := avroInts("b", "a b", "b", "a<b")
	for _, id := range []string{"\x01", "\x03", "\x04"} {
		wantCells(t, avro, id+"\x0e", "b=7 a=7")
	}
	wantCells(t, avro, "\x02\x02\x0e", "b=7 a=1")

	// That also takes the place of the first field's default.
	wantCells(t, avroInts("b", "a=5 b", "b", "a<b"), "\x01\x0e", "b=7 a=7")
}

// Four fields come and go, and take each other's names. Each has its own number as its value.
func TestNoNameOfAFieldIsNullInOlderRowsThoughNamesPassBetweenFields(t *testing.T) {
	tier.Slow(t)
	for seed := range uint64(100) {
		g := newGenerator(seed)
		var versions []shred.Schema
		var numbers []map[string]int // of each version, by name
		hasHad := map[string]bool{}
		present, next := []int{1, 2, 3}, 4
		for range 5 {
			if g.oneIn(2) {
				i := g.IntN(len(present))
				present[i] = next
				next++
			}
			names, fields, byName := []string{"a", "b", "c", "d", "e"}, "", map[string]int{}
			g.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			for i, number := range present {
				fields += fmt.Sprintf("int32 %s = %d;", names[i], number)
				byName[names[i]] = number
				hasHad[fmt.Sprint(names[i], "=", number)] = true
			}
			versions, numbers = append(versions, protobufVersion(fields)), append(numbers, byName)
		}

		for w, written := range numbers {
			value := []byte{0, 0, 0, 0, byte(w + 1), 0}
			has := slices.Sorted(maps.Values(written))
			for _, number := range has {
				value = append(value, varintField(number, uint64(number))...)
			}
			layout := Layout{Extra: true}
			var cells []string
			for n := w + 1; n <= len(versions); n++ {
				layout = related(layout, versions[:n]...)
				data, _ := write(t, layout, eventsOf(string(value)), 1)
				cells = strings.Fields(boundCellsOf(t, layout, data, string(value)))
				isWrong := slices.ContainsFunc(cells, func(c string) bool { return !hasHad[c] && !strings.HasSuffix(c, "=0") })
				if isWrong {
					t.Fatalf("seed %d, %v: a row of version %d has %v", seed, numbers[:n], w+1, cells)
				}
				// Under each name, engines find what a reader with the latest version gets.
				columns, _ := layout.Shown(shred.Naming{})
				names := namesByID(map[int]string{}, columns)
				named := strings.Fields(spellCells(t, data, string(value), func(n *column.Node) string { return names[n.ID] }))
				for name, number := range numbers[n-1] {
					if !slices.Contains(has, number) {
						number = 0
					}
					if !slices.Contains(named, fmt.Sprint(name, "=", number)) {
						t.Fatalf("seed %d, %v: a row of version %d has %v, and lacks %s=%d", seed, numbers[:n], w+1, named, name, number)
					}
				}
			}
		}
	}
}

func TestADefaultIsInTheRowsInWhichItsRecordWasEmpty(t *testing.T) {
	const tip = `{"name":"tip","type":"int","default":7}`
	wantCells(t, []shred.Schema{avroVersion(""), avroVersion(tip)}, "\x01", "tip=7")

	within := func(fields string) shred.Schema {
		return avroVersion(`{"name":"x","type":{"type":"record","name":"X","fields":[` + fields + `]}}`)
	}
	versions := []shred.Schema{registered(1, 1, within("")), registered(2, 2, within(tip))}
	if got := cellsUnder(t, "\x02\x0e", versions...); got != "x=1 x_struct.tip=7" {
		t.Errorf("a row of the second version has %s", got)
	}
	wantCells(t, versions, "\x01", "x=1 x_struct.tip=7")
}

func TestARecordIsInBothItsColumnsWhetherItHasFieldsOrNot(t *testing.T) {
	const tip = `{"name":"tip","type":"int","default":7}`
	record := func(fields string) string { return `{"type":"record","name":"X","fields":[` + fields + `]}` }
	x := func(format string, types ...string) (versions []shred.Schema) {
		for _, typ := range types {
			versions = append(versions, avroVersion(intPrice+`,{"name":"x","type":`+fmt.Sprintf(format, typ)+`}`))
		}
		return versions
	}
	list := x(`{"type":"array","items":["null",%s]}`, record(""), record(tip))
	wantCells(t, list, "\x01\x02\x06\x02\x00\x02\x00", "price=1 x.element0=1 x.element2=1 x_list.element0.tip=7 x_list.element2.tip=7")
	wantCells(t, list, "\x02\x02\x04\x00\x02\x08\x00", "price=1 x.element1=1 x_list.element1.tip=4")
	wantCells(t, x(`["int",%s]`, record(""), record(tip)), "\x01\x02\x02", "price=1 x.X=1 x.X_struct.tip=7")
	wantCells(t, x(`["int",%s]`, record(""), record(tip)), "\x01\x02\x00\x04", "price=1 x.int=2")
	wantCells(t, x(`%s`, record(tip), record("")), "\x01\x02\x08", "price=1 x.tip=4 x_boolean=1")

	// The record is a default itself.
	lent := append([]shred.Schema{avroVersion(intPrice)}, x(`%s,"default":{}`, record(""), record(tip))...)
	wantCells(t, lent, "\x01\x02", "price=1 x=1 x_struct.tip=7")

	protobuf := []shred.Schema{protobufVersion("message X {} X x = 1;"), protobufVersion("message X { int32 tip = 1; } X x = 1;")}
	wantCells(t, protobuf, "\x02\x00\x0a\x02\x08\x04", "x=1 x_struct.tip=4")

	// A true boolean is no record, and a union is none.
	wantCells(t, x(`%s`, `"boolean"`, record(tip)), "\x01\x02\x01", "price=1 x=1")
	wantCells(t, x(`%s`, `"boolean"`, record(tip)), "\x02\x02\x08", "price=1 x_struct.tip=4")
	wantCells(t, x(`%s`, record(""), `["int","string"]`), "\x02\x02\x00\x08", "price=1 x_struct.int=4")
}

package tablefile

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// tableOfLevel5 has a layout and a file as the release of format level 5 stored them, with no backfill left.
func tableOfLevel5(t *testing.T, name string, values []string, versions ...shred.Schema) *namedTable {
	x := &namedTable{t: t, versions: versions, events: eventsOf(values...)}
	check(t, json.Unmarshal(must(os.ReadFile("testdata/"+name+"-level5.layout")), &x.layout))
	x.files = []typedFile{{must(os.ReadFile("testdata/" + name + "-level5.parquet")), x.layout.Version, x.layout.Refilled()}}
	return x
}

func TestAnUpgradeTakesTwoMixedFieldsApart(t *testing.T) {
	values := []string{"\x00\x00\x00\x00\x01\x02", "\x00\x00\x00\x00\x04\x0e"}
	tableOfLevel5(t, "mixed", values, avroInts("fee", "cost<fee", "other=0", "fee=0")...).want("cost", "int: 1 7").
		register().want("cost", "unavailable").backfill().want("cost", "int: 1 null").want("fee", "int: 1 7")
}

func TestAnUpgradeTakesTwoRoundedIDsApart(t *testing.T) {
	values := []string{`{"id":1152921504606846977}`, `{"id":1152921504606846978}`}
	tableOfLevel5(t, "rounded", values, jsonField("id", `{"type":"integer"}`), jsonField("id", `{"type":"number"}`)).
		want("id", "double: 1.152921504606847e+18 1.152921504606847e+18").
		register().backfill().want("id", "string: 1152921504606846977 1152921504606846978")
}

func TestAnUpgradeTakesBackWhatWasGuessedOfAValueWithoutAnID(t *testing.T) {
	tableOfLevel5(t, "guessed", []string{"test test"}, avroVersion(`{"name":"sensor","type":"int"},{"name":"level","type":"double"}`)).
		want("sensor", "int: 58").register().backfill().want("sensor", "int: null!").
		unframed(shred.ValueSchema{ID: 1}).backfill().want("sensor", "int: 58")
}

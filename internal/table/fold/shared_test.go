package fold

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

const firstForeignID, firstUnusedID = 1000, 2000

// sharedSchemas is a registry whose schemas a table gets only when its events name them.
type sharedSchemas struct{ noSchemas }

func (sharedSchemas) Has(name shred.SchemaName) bool { return name.ID < firstUnusedID }

func (sharedSchemas) Evolve(_ string, l tablefile.Layout, sighted []*shred.Sighted) (tablefile.Layout, error) {
	var schemas []shred.Schema
	for _, seen := range sighted {
		if id := seen.Name.ID; id < firstForeignID {
			text := fmt.Sprintf(`{"type":"record","name":"R%d","fields":[{"name":"n","type":"int"}]}`, id)
			schemas = append(schemas, shred.Schema{ID: id, Text: text, NamedOnly: true})
		}
	}
	return evolve.Evolve(l, schemas)
}

// valuesNaming returns one value for each of some schema ids.
func valuesNaming(firstID, count int) (values []string) {
	for i := range count {
		values = append(values, string(binary.BigEndian.AppendUint32([]byte{0}, uint32(firstID+i)))+"\x02")
	}
	return values
}

// foldTypes folds values into one file, and reports if another number of them are typed.
func foldTypes(t *testing.T, want int64, values ...[]string) error {
	g := newGrowth(t)
	n := g.node()
	n.Schemas = sharedSchemas{}
	info, err := g.fold(g.job(n, slices.Concat(values...)...))
	g.must(err)
	if info.Counts.Typed != want {
		return fmt.Errorf("the file has %+v, and %d rows should be typed", info.Counts, want)
	}
	return nil
}

func TestRowsAreTypedThoughOneFoldNamesManySharedSchemas(t *testing.T) {
	if err := foldTypes(t, 200, valuesNaming(1, 200), valuesNaming(firstForeignID, 1)); err != nil {
		t.Error(err)
	}
}

func TestIDsOfNoSchemaDoNotCrowdOutASharedOne(t *testing.T) {
	if err := foldTypes(t, 1, valuesNaming(firstUnusedID, 200), valuesNaming(1, 1)); err != nil {
		t.Error(err)
	}
}

func TestSchemasOfOtherTopicsDoNotCrowdOutASharedOne(t *testing.T) {
	if err := foldTypes(t, 1, valuesNaming(firstForeignID, 1000), valuesNaming(1, 1)); err != nil {
		t.Error(err)
	}
}

package iceberg_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

func TestANewColumnInEverySnapshotLeavesTheMetadataSmall(t *testing.T) {
	var m iceberg.Metadata
	var columns []column.Column
	for id := range 1000 {
		columns = append(columns, column.Column{ID: column.FirstTypedID + id, Name: fmt.Sprint("field", id), Kind: column.Double})
		if id < 975 {
			continue
		}
		m.Snapshots = append(m.Snapshots, iceberg.Snapshot{ID: int64(id), SchemaID: id})
		earlier := m.Snapshots
		before := slices.Clone(earlier)
		m.SetSchema(iceberg.Schema{ID: id, Columns: columns})
		if !slices.Equal(earlier, before) {
			t.Fatal("the snapshots of an earlier version were changed")
		}
	}
	if size := len(m.Encode()); size > 1<<20 {
		t.Errorf("the metadata has %d bytes", size)
	}
	for _, s := range m.Snapshots {
		m.SchemaID = s.SchemaID
		if _, err := m.CurrentSchema(); err != nil || int64(s.SchemaID) < s.ID {
			t.Errorf("snapshot %d has schema %d: %v", s.ID, s.SchemaID, err)
		}
	}
}

func TestASnapshotFromBeforeABackfillKeepsItsSchemaOrExpires(t *testing.T) {
	const first, whole = 975, 978
	m := iceberg.Metadata{Properties: iceberg.Properties{History: iceberg.History{WholeFrom: whole}}}
	var columns []column.Column
	for id := range 1000 {
		columns = append(columns, column.Column{ID: column.FirstTypedID + id, Name: fmt.Sprint("field", id), Kind: column.Double})
		if id < first {
			continue
		}
		m.Snapshots = append(m.Snapshots, iceberg.Snapshot{Sequence: int64(id), SchemaID: id})
		m.SetSchema(iceberg.Schema{ID: id, Columns: columns})
		if s := m.Snapshots[0]; s.Sequence < whole && int64(s.SchemaID) != s.Sequence || id == whole && s.Sequence != first {
			t.Fatalf("at schema %d the oldest snapshot is %d, with schema %d", id, s.Sequence, s.SchemaID)
		}
	}
	if oldest := m.Snapshots[0].Sequence; oldest != whole {
		t.Errorf("the oldest snapshot is %d, want %d", oldest, whole)
	}
}

// What Flink makes of that is tested in test/interop.
func TestATableWhoseShortNamesDifferOnlyInCaseIsScannedWithRegardToCase(t *testing.T) {
	for member, want := range map[string]string{"Value": "map", "KEY": "map", "Element": "list", "value": "", "Type": ""} {
		record := column.Column{Kind: column.Struct, Children: []column.Column{{Name: member, Kind: column.Int}}}
		element, value := record, record
		element.Name, value.Name = "element", "value"
		for _, c := range []column.Column{
			{Kind: column.List, Children: []column.Column{element}},
			{Kind: column.Map, Children: []column.Column{{Name: "key", Kind: column.String}, value}},
		} {
			var m iceberg.Metadata
			m.SetSchema(iceberg.Schema{Columns: []column.Column{{Kind: column.Struct, Children: []column.Column{c}}}})
			if got := m.Properties.CaseSensitive; got != (string(c.Kind) == want) {
				t.Errorf("with %s in a %s, case-sensitive is %v", member, c.Kind, got)
			}
		}
	}
}

package cataloglog

import (
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/index"
)

// Nothing refers to these objects. A restore finds them by their names, which are therefore a stored format.
func TestTheNamesOfLevel5sObjectsStillRead(t *testing.T) {
	const (
		table = "tables/01000000-0000-0000-0000-000000000000/"
		name  = "g00000002-0123456789abcdef-1f"
	)
	if !IsDeletionMark(table + "data/" + name + ".deleted") {
		t.Error("the mark of a deleted topic is not recognized")
	}
	if got := index.HoleMapName(table + "data/" + name + ".parquet"); got != table+"holes/"+name+".holes" {
		t.Errorf("a hole map is looked for at %s", got)
	}
	if got := SchemaMilestone(slices.Values([]string{"restores/schema-ids/1500000-token"})); got != 1_500_000 {
		t.Errorf("schema ids have reached %d", got)
	}
	if epoch, newest, ok := groupstore.ParseRecordName("offsets/000a-00000000000001ff-token"); !ok || epoch != 10 || newest != 511 {
		t.Errorf("notes are of epoch %d and revision %d: %v", epoch, newest, ok)
	}
}

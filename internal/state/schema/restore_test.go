package schema

import (
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A restore at format level 2 is read by nodes that know only the first version of a subject.
func TestASubjectThatLosesAVersionInARestoreKeepsItsFormat(t *testing.T) {
	kept := &Schema{ID: 1}
	subject := &Subject{Name: "orders-value", Versions: []Version{{1, kept.ID, Live}, {2, 2, Live}}}
	merged := Merge(
		[]catalog.Item{{Key: idKey(kept.ID), Value: kept.encode()}},
		[]catalog.Item{{Key: subjectPrefix + subject.Name, Value: subject.encode()}})

	var restored Subject
	if err := subjectFormat.At(1).Unmarshal(merged[1].Value, &restored); err != nil || len(restored.Versions) != 1 {
		t.Errorf("an earlier release reads %+v, %v", restored, err)
	}
}

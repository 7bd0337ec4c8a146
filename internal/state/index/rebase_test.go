package index

import (
	"errors"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
)

func TestRebaseTakesTheHigherStartsAndUndoesNoCommit(t *testing.T) {
	ctx, m := t.Context(), newModel(t)
	m.append(m.next(0, threeEach))
	m.commit()
	base := m.root
	raised := func(starts ...record.Offset) *Root {
		edit := m.reader.Edit(m.topic, base, m.newName)
		for partition, start := range starts {
			must(t, edit.RaiseStart(ctx, int32(partition), start))
		}
		root, err := edit.Write(ctx)
		must(t, err)
		return root
	}
	ours, theirs := raised(3, 1), raised(1, 2, 3)

	rebased, err := m.reader.Rebase(ctx, m.topic.ID, base, ours, theirs, m.newName)
	must(t, err)
	for _, object := range []string{rebased.Starts, rebased.SpareStarts()} {
		starts, err := NewReader(m.store, 1<<20).Starts(ctx, &Root{Starts: object})
		must(t, err)
		if !slices.Equal(starts, Offsets{3, 2, 3}) {
			t.Errorf("%s has the starts %v", object, starts)
		}
	}

	// A second compactor may commit the same table, and raise starts as it does.
	m.append(m.next(0, threeEach))
	must(t, m.edit.RaiseStart(ctx, 0, 1))
	m.commit()
	refreshed := *theirs
	refreshed.Iceberg.Metadata = "newer"
	for change, current := range map[string]*Root{"a new file": m.root, "new metadata": &refreshed} {
		if _, err := m.reader.Rebase(ctx, m.topic.ID, base, ours, current, m.newName); !errors.Is(err, ErrStale) {
			t.Errorf("a rebase over %s gives %v", change, err)
		}
	}
}

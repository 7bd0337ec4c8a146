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

// A copy that was out of date would bring deleted events back.
func TestTheRootsCopyOfTheStartsFollowsEveryChange(t *testing.T) {
	ctx, m := t.Context(), newModel(t)
	m.append(m.next(0, threeEach))
	m.commit()
	raised := func(base *Root, partition int32, start record.Offset, copying bool) *Root {
		edit := m.reader.Edit(m.topic, base, m.newName)
		must(t, edit.RaiseStart(ctx, partition, start))
		if copying {
			must(t, edit.CopyStarts(ctx))
		}
		root, err := edit.Write(ctx)
		must(t, err)
		return root
	}
	expect := func(what string, root *Root, want ...record.Offset) {
		if !slices.Equal(root.startsCopy, want) {
			t.Errorf("%s has the copy %v, want %v", what, root.startsCopy, want)
		}
	}
	plain := raised(m.root, 0, 1, false)
	expect("a root of an earlier level", plain)
	copied := raised(plain, 0, 1, true)
	expect("an upgraded root", copied, 1)
	expect("the root of a node that has not heard of the upgrade", raised(copied, 1, 2, false), 1, 2)

	for _, oursCopies := range []bool{false, true} {
		rebased, err := m.reader.Rebase(ctx, m.topic.ID, plain, raised(plain, 0, 3, oursCopies), raised(plain, 1, 2, !oursCopies), m.newName)
		must(t, err)
		expect("a rebased root", rebased, 3, 2)
	}
}

package tablefile

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// mistaken returns a table whose shredder puts integers of 64 bits into the int column payload.n.
func mistaken(t *testing.T) (*namedTable, []Event) {
	x := newNamedTable(t).fold(carrying(connectType("int32"), "1"))
	x.layout.Plans[0].Root.Each(func(f *shred.Field) {
		if f.Name == "n" {
			f.Size = 8
		}
	})
	events := []Event{x.events[0], x.events[0], x.events[0]}
	events[1].Offset, events[2].Offset = 1, 2
	events[1].Value = []byte(carrying(connectType("int32"), "4294967298"))
	x.events = events
	return x, events
}

func TestRowsThatTwiceFailToReadBackAreKeptWholeAndTheOthersTyped(t *testing.T) {
	x, events := mistaken(t)
	w, quarantine := must(NewWriter(x.layout)), new(Quarantine)
	var data []byte
	var err error
	writings := 0
	for again := true; again; again = quarantine.Retry(err) {
		writings++
		w.SetQuarantine(quarantine)
		for _, e := range events {
			check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		}
		data, _, err = w.Finish()
	}
	if err != nil || writings != 3 {
		t.Fatalf("after %d writings: %v", writings, err)
	}
	wantEvents(t, data, nil, events)
	x.files = []typedFile{{data, x.layout.Version, x.layout.Refilled()}}
	x.want("payload.n", "int: 1 null! 1")

	// A rewrite shreds that row again, and gets past it in the same way.
	footer, quarantine := must(Open(data)), new(Quarantine)
	for again := true; again; again = quarantine.Retry(err) {
		r := must(NewRewriter(x.layout, RewriteOptions{Quarantine: quarantine}))
		check(t, r.Add(footer, 0, footer.Groups[0].Of(data)))
		x.files[0].data, _, err = r.Finish()
	}
	check(t, err)
	wantEvents(t, x.files[0].data, nil, events)
	x.want("payload.n", "int: 1 null! 1")
}

func TestOnlyAFailureThatRepeatsKeepsRowsWholeAndRetriesEnd(t *testing.T) {
	row := place{offset: 7}
	q := new(Quarantine)
	if q.Retry(nil) || q.Retry(errors.New("the store is away")) {
		t.Error("it retries what is no mismatch")
	}
	q.Retry(&mismatchError{"a", []place{row}})
	q.Retry(&mismatchError{"a", []place{row, {}}})
	if q.has(row) {
		t.Error("two failures that differ keep a row whole")
	}

	q = new(Quarantine)
	writings := 1
	for ; q.Retry(&mismatchError{"a", []place{row}}); writings++ {
	}
	if !q.has(place{offset: 8}) || writings > maxWritings {
		t.Errorf("a failure that stays has %d writings, and keeps all rows whole: %v", writings, q.all)
	}
}

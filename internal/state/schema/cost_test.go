package schema

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestASmallRequestCannotNameMuchText(t *testing.T) {
	r := New(newConfig())
	words := strings.Repeat("w", 200<<10)

	must(r.Register(ctx, "json", Draft{Type: shred.JSON, Text: `{"description":"` + words + `"}`}))
	aliases := Draft{Type: shred.JSON, Text: "{}"}
	for i := range maxReferences {
		aliases.References = append(aliases.References, Reference{Name: fmt.Sprint(i), Subject: "json", Version: 1})
	}
	wantError[[]string](t, evolve.ErrInvalid)(r.Check(ctx, "s", AllVersions, aliases))
	aliases.References = aliases.References[:5]
	must(r.Register(ctx, "s", aliases))

	must(r.Register(ctx, "R", Draft{Text: `{"type":"record","name":"R","fields":[],"doc":"` + words + `"}`}))
	users := Draft{Text: `"int"`}
	for i := range 12 {
		name := fmt.Sprint("U", i)
		text := `{"type":"record","name":"` + name + `","fields":[{"name":"r","type":"R"}]}`
		must(r.Register(ctx, name, Draft{Text: text, References: []Reference{{Name: "R", Subject: "R", Version: 1}}}))
		users.References = append(users.References, Reference{Name: name, Subject: name, Version: 1})
	}
	wantError[[]string](t, evolve.ErrInvalid)(r.Check(ctx, "u", AllVersions, users))
}

func TestComparingEndsWithItsRequestAndIsNotRepeatedInTheTurn(t *testing.T) {
	r := New(newConfig())
	old := must(r.Register(ctx, "s", record("a")))
	s := must(r.Latest(ctx))
	versions := s.Subject("s").Upto(Live)
	c := must(s.resolve(record("b"), Live))

	ended, cancel := context.WithCancel(ctx)
	cancel()
	wantError[[]string](t, context.Canceled)(s.incompatibilities(ended, c, "s", versions, FullTransitive))

	before := must(s.incompatibilities(ctx, c, "s", versions, FullTransitive))
	old.Text = "this does not parse"
	again := must(s.incompatibilities(ctx, must(s.resolveAgain(record("b"), c)), "s", versions, FullTransitive))
	if len(before) == 0 || len(again) != len(before) {
		t.Errorf("first %q, then %q", before, again)
	}
}

func TestAStoredSchemaThatIsTooDearHoldsUpNoTable(t *testing.T) {
	doubling := `{"type":"record","name":"r0","fields":[{"name":"a","type":"int","default":1}]}`
	for i := 1; i < 20; i++ {
		doubling = fmt.Sprintf(`{"type":"record","name":"r%d","fields":[{"name":"a","type":%s,"default":{}},{"name":"b","type":"r%d","default":{}}]}`, i, doubling, i-1)
	}
	r := New(newConfig())
	dear := must(r.Register(ctx, "orders-value", record("a")))
	plain := must(r.Register(ctx, "orders-value", record("a", "b?")))
	must(r.Latest(ctx)).byID[dear.ID].Text = doubling // as a release without bounds stored it

	layout := must(r.Evolve("orders", shred.Layout{Extra: true}, nil))
	if layout.Knows(int(dear.ID)) || !layout.Knows(int(plain.ID)) {
		t.Errorf("the table has the columns %v", columnNames(layout))
	}
}

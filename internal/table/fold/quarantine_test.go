package fold

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

func TestAMistakeOfTheShredderCostsOneRowItsColumnsAndDoesNotStopTheTable(t *testing.T) {
	const schema = `{"type":"struct","fields":[{"type":"int32","field":"n"}]}`
	g := newGrowth(t)
	layout, err := evolve.WithCarried(shred.Layout{Extra: true}, []byte(schema))
	g.must(err)
	// The mistake is to take integers of 64 bits for a column of 32.
	layout.Plans[0].Root.Fields[1].Fields[0].Size = 8

	with := func(n string) string { return `{"schema":` + schema + `,"payload":{"n":` + n + `}}` }
	job := g.job(g.node(), with("1"), with("4294967298"), with("3"))
	job.Grower, job.Layout = nil, layout
	info, err := g.fold(job)
	if want := (tablefile.Counts{Typed: 2, Unfit: 1}); err != nil || info.Counts != want {
		t.Errorf("the file has %+v (%v); want %+v", info.Counts, err, want)
	}
}

func TestOneFoldGivesColumnsToTheMembersOfEverySpellingOfAnObject(t *testing.T) {
	g := newGrowth(t)
	info, err := g.fold(g.job(g.node(), `{"at":{"lat":1}}`, `{"At":{"lat":2,"lon":3}}`))
	g.must(err)
	members := g.stored().Layout.Typed[0].Children
	if len(members) != 2 || column.Filled(info.Stats, members[0].ID) != 2 || info.Counts != (tablefile.Counts{Typed: 2}) {
		t.Errorf("the file has %+v, and the struct %+v", info.Counts, members)
	}
}

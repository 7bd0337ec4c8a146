package tablefile

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/infer"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// loseLayout leaves only what the files and a backup's layout tell. Of the unread files it sees no row.
func (x *namedTable) loseLayout(backup Layout, unread ...int) *namedTable {
	files := must(must(Open(x.files[len(x.files)-1].data)).Columns())
	survey := shred.TextSurvey{Partial: len(unread) > 0}
	for i, f := range x.files {
		if slices.Contains(unread, i) {
			continue
		}
		footer := must(Open(f.data))
		check(x.t, footer.SurveyTexts(0, footer.Groups[0].Of(f.data), &survey))
	}
	files.IsJSON = nil // as in the files of an earlier release
	files = survey.Complete(files)
	x.layout = evolve.Derived(backup, files, files.Version+100)
	return x
}

// inferAgain surveys the files in some order, as the backfill of a derived layout does.
func (x *namedTable) inferAgain(order ...int) *namedTable {
	x.register()
	for _, i := range order {
		survey := new(shred.Survey)
		rewrite(x.t, x.layout, x.files[i].data, RewriteOptions{Survey: survey, Refill: true})
		x.layout = infer.Infer(x.layout, survey)
	}
	return x
}

func TestARetypedFieldsNameIsNotOnItsOldColumnOnceTheLayoutIsLost(t *testing.T) {
	texts := slices.Repeat([]string{`{"id":"N1"}`}, 10)
	all := "string: 10115" + strings.Repeat(" N1", 11)

	t.Run("a backup has the change", func(t *testing.T) {
		x := newNamedTable(t).fold(`{"id":10115}`).fold(texts...).backfill()
		backup := x.layout
		x.fold(`{"id":"N1","tip":1}`).loseLayout(backup).want("id", all).
			fold(`{"id":"N1","tip":2}`).want("id", all+" N1").want("tip", "double:"+strings.Repeat(" null", 11)+" 1 2")
	})
	for name, c := range map[string]struct {
		hasBackup bool
		order     []int
	}{
		"it came after the backup": {true, []int{0, 1}},
		"numbers are met first":    {false, []int{0, 1}},
		"text is met first":        {false, []int{1, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			x := newNamedTable(t).fold(`{"id":10115}`)
			var backup Layout
			if c.hasBackup {
				backup = x.layout
			}
			x.fold(texts...).backfill().loseLayout(backup).want("id", "unavailable").
				inferAgain(c.order...).backfill().fold(texts[0]).want("id", all)
		})
	}
}

func TestAColumnThatIsNewerThanTheBackupWaitsForRowsThatARestoreWroteAgain(t *testing.T) {
	x := newNamedTable(t).fold(`{"fare":1}`)
	backup := x.layout
	x.fold(`{"tip":1}`).fold(`{"tip":2}`)
	data, _ := write(t, backup, x.events[1:2], 1)
	x.files[1] = typedFile{data, backup.Version, 0}
	x.loseLayout(backup).want("fare", "double: 1 null null").want("tip", "unavailable").
		inferAgain(1).backfill().want("tip", "double: null 1 2")
}

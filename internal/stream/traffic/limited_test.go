package traffic

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheLatestLimitedProducersAreNamedAndNotForLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := NewMeter()
		for i := range 1000 {
			m.NoteLimited(Limited{ClientID: fmt.Sprint("job-", i/2), Host: fmt.Sprint(i)})
		}
		if named := m.Report().Limited; len(named) != maxLimited || named[0].ClientID != fmt.Sprint("job-", 500-maxLimited) {
			t.Errorf("the report names %v", named)
		}
		time.Sleep(limitedMemory)
		if named := m.Report().Limited; len(named) > 0 {
			t.Errorf("later it still names %v", named)
		}
	})
}

func TestALimitedProducerIsShownOnceAndOnlyWithItsClientsRow(t *testing.T) {
	anns, bobs := Limited{User: "ann", Host: "a"}, Limited{User: "bob", Host: "a"}
	reports := []Report{{Limited: []Limited{bobs, {User: "ann", Host: "b"}}}, {Limited: []Limited{anns}}}
	for _, c := range []struct {
		most  int
		shown func(Row) bool
		want  []Limited
	}{
		{20, func(Row) bool { return true }, []Limited{anns, bobs}},
		{1, func(Row) bool { return true }, []Limited{anns}},
		{20, func(row Row) bool { return row.Topic != "" }, nil},
	} {
		if got := Sum(reports, c.most, c.shown).Limited; !slices.Equal(got, c.want) {
			t.Errorf("got %v, want %v", got, c.want)
		}
	}
}

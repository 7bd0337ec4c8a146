package catalogserver

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/node/etcddisk"
)

var allNames = []string{"a", "b", "c", "d", "e"}

// The newest committed entry is on a majority of disks, a minority of disks
// then lose any part of their logs, and any of the members answer.
func TestNoMemberStartsWithoutEveryCommittedEntryAndTerm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := allNames[:rapid.SampledFrom([]int{3, 5}).Draw(t, "members")]
		committed := etcddisk.Position{Term: 5, Index: 50}
		older := rapid.SampledFrom([]etcddisk.Position{{Term: 1, Index: 3}, {Term: 4, Index: 90}, {Term: 5, Index: 49}})
		newer := rapid.SampledFrom([]etcddisk.Position{committed, {Term: 5, Index: 70}, {Term: 6, Index: 51}})
		reports := map[string]report{}
		for i, name := range rapid.Permutation(names).Draw(t, "holders") {
			last := newer.Draw(t, "last")
			if i > len(names)/2 {
				last = rapid.OneOf(older, newer).Draw(t, "last")
			}
			reports[name] = report{Name: name, Cluster: "one", Stage: stageLogged, Last: last, Running: rapid.Bool().Draw(t, "running")}
		}
		for _, name := range rapid.Permutation(names).Draw(t, "failed")[:len(names)/2] {
			reports[name] = rapid.SampledFrom([]report{
				reports[name],
				{Name: name},
				{Name: name, Cluster: "one", Damaged: true},
				{Name: name, Cluster: "one", Stage: stageFounded},
				{Name: name, Cluster: "one", Stage: stageLogged, Last: older.Draw(t, "old")},
			}).Draw(t, "disk")
		}
		var term uint64
		for _, name := range names {
			if r := reports[name]; r.Stage == stageLogged {
				r.Term = r.Last.Term + rapid.Uint64Range(0, 2).Draw(t, "elections")
				reports[name], term = r, max(term, r.Term)
			}
		}
		self := reports[rapid.SampledFrom(names).Draw(t, "self")]
		self.extendable = self.Stage == stageLogged && rapid.Bool().Draw(t, "extendable")
		others := map[string]report{}
		for _, name := range names {
			if name != self.Name && rapid.IntRange(0, 5).Draw(t, "silent") < 5 {
				others[name] = reports[name]
			}
		}

		next := decide(names, self, others)
		start := map[action]etcddisk.Position{actKeep: self.Last, actExtend: others[next.donor].Last, actCopy: others[next.donor].Last}[next.action]
		if next.action != actWait && (start.Compare(committed) < 0 || next.term < term) {
			t.Fatalf("%+v starts from %v, with %v committed and term %d seen", next, start, committed, term)
		}
	})
}

// Members take steps in any order, each on reports of any age since the start.
func TestFoundingAlwaysEndsWithOneCatalog(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := allNames[:rapid.SampledFrom([]int{1, 3, 5}).Draw(t, "members")]
		past := map[string][]report{}
		for _, name := range names {
			past[name] = []report{{Name: name}}
		}
		latest := func(name string) report { return past[name][len(past[name])-1] }
		for round := range 12 {
			for _, name := range rapid.Permutation(names).Draw(t, "order") {
				self, others := latest(name), map[string]report{}
				for _, other := range names {
					if others[other] = latest(other); round < 6 {
						others[other] = rapid.SampledFrom(past[other]).Draw(t, "report")
					}
				}
				if self.Running {
					continue
				}
				switch next := decide(names, self, others); next.action {
				case actAdvance:
					if self.Stage, self.Cluster = self.Stage+1, next.cluster; self.Cluster == "" {
						self.Cluster = fmt.Sprint(name, round)
					}
				case actFound, actCopy:
					self = report{Name: name, Cluster: next.cluster, Stage: stageLogged, Running: true, Last: etcddisk.Position{Term: 1, Index: 3}}
					for _, other := range names {
						if latest(other).Stage < stageFounded {
							t.Fatalf("%s started while the disk of %s could still be taken for a wiped one", name, other)
						}
					}
				}
				past[name] = append(past[name], self)
			}
		}
		for _, name := range names {
			if r := latest(name); !r.Running || r.Cluster != latest("a").Cluster {
				t.Fatalf("ended with %+v and %+v", r, latest("a"))
			}
		}
	})
}

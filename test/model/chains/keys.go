package chains

// The rules that only chains of keys have.
const (
	Ceiling           Rule = "no commit in an offset record is above the ceiling in its name"
	NumberBeforeSweep Rule = "the sweep numbers a stamp between its listing and its deletions"
)

// nameRecordSteps gives the next record a ceiling and any revision that it allows. A log object's ceiling is its revision.
func (m Chain) nameRecordSteps(ceiling int8, next step[chainState]) {
	for revision := range int8(m.Generations) {
		if revision > ceiling && m.keeps(Ceiling) || revision != ceiling && m.LogObjects {
			continue
		}
		next("the writer names the next offset record, of revision", int(revision), func(s *chainState) {
			s.segments[s.named] = segment{generation: ceiling, revision: revision}
			s.named++
		})
	}
}

// owesRecord reports whether a walk must find an offset record. Its commits came before it, so they are confirmed
// as soon as it counts. The catalog log moves on only by log objects that any restore finds.
func (m Chain) owesRecord(s *chainState, n int) bool {
	counts := s.segments[n].counts
	if m.Stale {
		counts = s.walk.owed[n]
	}
	return counts && s.segments[n].revision >= s.horizon
}

// refreshListing is also what a numbered stamp does, since a roll-forward accepts no listing from before that.
func (s *chainState) refreshListing() {
	for k, l := range s.links {
		s.shown[k] = l.stored
	}
}

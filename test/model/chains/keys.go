package chains

// The rules that only chains of keys have.
const (
	Ceiling           Rule = "no commit in a note is above the ceiling in its name"
	NumberBeforeSweep Rule = "the sweep numbers a stamp between its listing and its deletions"
)

// nameNoteSteps gives the next note a ceiling and any revision that it allows. An image's ceiling is its revision.
func (m Chain) nameNoteSteps(ceiling int8, next step[chainState]) {
	for revision := range int8(m.Generations) {
		if revision > ceiling && m.keeps(Ceiling) || revision != ceiling && m.Images {
			continue
		}
		next("the writer names the next note, of revision", int(revision), func(s *chainState) {
			s.segments[s.named] = segment{generation: ceiling, revision: revision}
			s.named++
		})
	}
}

// owesNote reports whether a walk must find a note. Its commits came before it, so they are confirmed
// as soon as it counts. The transcript moves on only by images that any restore finds.
func (m Chain) owesNote(s *chainState, n int) bool {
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

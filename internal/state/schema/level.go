package schema

import (
	"fmt"
	"slices"
	"strings"
)

// A Level says which earlier versions a new one must agree with, and in which
// direction. The empty one means the default.
type Level string

// Without "transitive", only the latest version counts.
const (
	None               Level = "NONE"
	Backward           Level = "BACKWARD" // the new schema reads old values
	Forward            Level = "FORWARD"  // the old schema reads new values
	Full               Level = "FULL"     // both
	BackwardTransitive Level = "BACKWARD_TRANSITIVE"
	ForwardTransitive  Level = "FORWARD_TRANSITIVE"
	FullTransitive     Level = "FULL_TRANSITIVE"
)

var levels = []Level{None, Backward, Forward, Full, BackwardTransitive, ForwardTransitive, FullTransitive}

// incompatibilities compares c with the versions that level picks from those given.
func (s *Set) incompatibilities(c candidate, versions []Version, level Level) (reasons []string, err error) {
	direction, transitive := strings.CutSuffix(string(level), "_TRANSITIVE")
	if level == None {
		return nil, nil
	}
	for _, v := range slices.Backward(versions) {
		old, err := s.Parse(s.byID[v.ID])
		if err != nil {
			return nil, fmt.Errorf("version %d: %w", v.Number, err)
		}
		if Level(direction) != Forward {
			for _, reason := range c.parsed.CannotRead(old) {
				reasons = append(reasons, fmt.Sprintf("the new schema cannot read version %d: %s", v.Number, reason))
			}
		}
		if Level(direction) != Backward {
			for _, reason := range old.CannotRead(c.parsed) {
				reasons = append(reasons, fmt.Sprintf("version %d cannot read the new schema: %s", v.Number, reason))
			}
		}
		if !transitive || len(reasons) > 0 {
			break
		}
	}
	return reasons, nil
}

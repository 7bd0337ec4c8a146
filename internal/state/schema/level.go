package schema

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/idl"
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
func (s *Set) incompatibilities(ctx context.Context, c candidate, subject string, versions []Version, level Level) ([]string, error) {
	direction, transitive := strings.CutSuffix(string(level), "_TRANSITIVE")
	if level == None {
		return nil, nil
	}
	for _, v := range slices.Backward(versions) {
		// A subject may have thousands of versions.
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		reasons, err := s.compare(c, comparison{subject, v, Level(direction)})
		if err != nil || len(reasons) > 0 || !transitive {
			return reasons, err
		}
	}
	return nil, nil
}

// A comparison is of a candidate with one version.
type comparison struct {
	subject   string
	version   Version
	direction Level // not transitive
}

func (s *Set) compare(c candidate, with comparison) ([]string, error) {
	reasons, known := c.compared[with]
	if known {
		return reasons, nil
	}
	old, err := s.Parse(s.byID[with.version.ID])
	if err != nil {
		return nil, fmt.Errorf("version %d: %w", with.version.Number, err)
	}
	reasons = with.reasons(c.parsed, old)
	c.compared[with] = reasons
	return reasons, nil
}

// reasons returns why next may not follow old, the comparison's version.
func (with comparison) reasons(next, old *idl.Schema) (reasons []string) {
	v := with.version
	if with.direction != Forward {
		for _, reason := range next.CannotRead(old) {
			reasons = append(reasons, fmt.Sprintf("the new schema cannot read version %d: %s", v.Number, reason))
		}
	}
	if with.direction != Backward {
		for _, reason := range old.CannotRead(next) {
			reasons = append(reasons, fmt.Sprintf("version %d cannot read the new schema: %s", v.Number, reason))
		}
	}
	return reasons
}

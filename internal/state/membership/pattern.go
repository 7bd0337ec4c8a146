package membership

import (
	"errors"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/base/pattern"
)

// maxGroupPatternWeight bounds the different patterns of one group together.
const maxGroupPatternWeight = 4 * pattern.MaxWeight

var errHeavyPatterns = fmt.Errorf("%w: the group's members have too many different patterns", kerr.InvalidRegularExpression)

// checkPattern refuses a pattern that a member may not subscribe to.
func (r *Roster) checkPattern(source string) error {
	switch _, err := pattern.Whole(source); {
	case errors.Is(err, pattern.ErrHeavy):
		return fmt.Errorf("%w: %w", kerr.InvalidRegularExpression, err)
	case err != nil:
		return kerr.InvalidRegularExpression
	}

	others := map[string]bool{}
	for _, s := range r.seats {
		others[s.Pattern] = true
	}
	if source == "" || others[source] {
		return nil
	}
	total := pattern.Weigh(source)
	for other := range others {
		total += pattern.Weigh(other)
	}
	if total > maxGroupPatternWeight {
		return errHeavyPatterns
	}
	return nil
}

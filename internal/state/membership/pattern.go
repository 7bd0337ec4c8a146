package membership

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"runtime"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/twmb/franz-go/pkg/kerr"
)

// A pattern's length does not bound its cost: x{1000} compiles to a thousand
// instructions, and each may be tried at every letter of every topic's name. So
// patterns are weighed before they are compiled. A plain letter weighs one.
const (
	maxPatternWeight = 16 << 10
	// maxGroupPatternWeight bounds the different patterns of one group together.
	maxGroupPatternWeight = 4 * maxPatternWeight

	minPatternWeight = 256
	operatorWeight   = 16
	// unicodeWeight is for what names letters beyond ASCII, whose tables are dear even to parse.
	unicodeWeight = 1024
)

var (
	errHeavyPattern  = fmt.Errorf("%w: it is too long or repeats too much", kerr.InvalidRegularExpression)
	errHeavyPatterns = fmt.Errorf("%w: the group's members have too many different patterns", kerr.InvalidRegularExpression)
)

// compile makes a pattern match whole names only, as Kafka does.
func compile(pattern string) (*regexp.Regexp, error) {
	if _, err := regexp.Compile(pattern); err != nil {
		return nil, err
	}
	return regexp.Compile("^(?:" + pattern + ")$")
}

// matchingSlice is how long matching keeps a processor. Go would leave it 10 ms, and
// each step of a producer's request would wait that long for every group that is matching.
const matchingSlice = 200 * time.Microsecond

// A matcher matches one name after another, and gives way in between.
type matcher struct{ since time.Time }

func (m *matcher) matches(pattern *regexp.Regexp, name string) bool {
	if time.Since(m.since) > matchingSlice {
		runtime.Gosched()
		m.since = time.Now()
	}
	return pattern.MatchString(name)
}

// checkPattern refuses a pattern that a member may not subscribe to.
func (r *Roster) checkPattern(pattern string) error {
	total := weigh(pattern)
	if total > maxPatternWeight {
		return errHeavyPattern
	}
	if _, err := compile(pattern); err != nil {
		return kerr.InvalidRegularExpression
	}

	others := map[string]bool{}
	for _, s := range r.seats {
		others[s.Pattern] = true
	}
	if pattern == "" || others[pattern] {
		return nil
	}
	for other := range others {
		total += weigh(other)
	}
	if total > maxGroupPatternWeight {
		return errHeavyPatterns
	}
	return nil
}

// weigh stops counting soon after maxPatternWeight.
func weigh(pattern string) int {
	unicodeParts := strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`) + strings.Count(pattern, `\x{`)
	for _, letter := range pattern {
		if letter >= utf8.RuneSelf {
			unicodeParts++
		}
	}
	weight := max(minPatternWeight, len(pattern), unicodeParts*unicodeWeight)
	if weight > maxPatternWeight {
		return maxPatternWeight + 1
	}
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return weight // compile refuses it
	}
	return max(weight, weighTree(tree))
}

func weighTree(tree *syntax.Regexp) int {
	if tree.Op == syntax.OpLiteral {
		return len(tree.Rune)
	}
	weight := operatorWeight
	for _, part := range tree.Sub {
		weight += weighTree(part)
	}
	if tree.Op == syntax.OpRepeat {
		weight *= max(1, tree.Min, tree.Max)
	}
	return min(weight, maxPatternWeight+1)
}

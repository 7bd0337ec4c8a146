// Package pattern is the one compiler of clients' regular expressions.
//
// A pattern's length does not bound its cost: x{1000} compiles to a thousand instructions, and each
// may be tried at every letter of every name. So patterns are weighed before they are compiled.
package pattern

import (
	"errors"
	"regexp"
	"regexp/syntax"
	"runtime"
	"strings"
	"time"
	"unicode/utf8"
)

// A plain letter weighs one.
const (
	// MaxWeight is that of the heaviest pattern that Whole compiles.
	MaxWeight = 16 << 10

	minWeight      = 256
	operatorWeight = 16
	// unicodeWeight is for what names letters beyond ASCII, whose tables are dear even to parse.
	unicodeWeight = 1024
)

// ErrHeavy refuses a pattern that weighs too much.
var ErrHeavy = errors.New("it is too long or repeats too much")

// A Pattern has been weighed and compiled.
type Pattern struct {
	Weight int

	expression *regexp.Regexp
	// steps is the most that one letter of a name can take.
	steps int
}

// Whole compiles a pattern that matches whole names only, as Kafka's do.
func Whole(source string) (*Pattern, error) {
	// By itself first, or "a)|(b" would get out of its brackets.
	p, err := Part(source, MaxWeight)
	if err != nil {
		return nil, err
	}
	if p.expression, err = regexp.Compile("^(?:" + source + ")$"); err != nil {
		return nil, err
	}
	return p, nil
}

// Part compiles a pattern that matches anywhere in a name, as JSON Schema's do, if it weighs at most so much.
func Part(source string, most int) (*Pattern, error) {
	weight, steps := measure(source, most)
	if weight > most {
		return nil, ErrHeavy
	}
	expression, err := regexp.Compile(source)
	if err != nil {
		return nil, err
	}
	return &Pattern{Weight: weight, expression: expression, steps: steps}, nil
}

// Weigh stops counting soon after MaxWeight.
func Weigh(source string) int {
	weight, _ := measure(source, MaxWeight)
	return weight
}

func measure(source string, most int) (weight, steps int) {
	unicodeParts := strings.Count(source, `\p`) + strings.Count(source, `\P`) + strings.Count(source, `\x{`)
	for _, letter := range source {
		if letter >= utf8.RuneSelf {
			unicodeParts++
		}
	}
	weight = max(minWeight, len(source), unicodeParts*unicodeWeight)
	if weight > most {
		return most + 1, 0
	}
	tree, err := syntax.Parse(source, syntax.Perl)
	if err != nil {
		return weight, 0 // compiling refuses it
	}
	return max(weight, weighTree(tree, operatorWeight, most)), weighTree(tree, 1, most)
}

// weighTree writes repeats out, as compiling does.
func weighTree(tree *syntax.Regexp, perOperator, most int) int {
	if tree.Op == syntax.OpLiteral {
		return len(tree.Rune)
	}
	weight := perOperator
	for _, part := range tree.Sub {
		weight += weighTree(part, perOperator, most)
	}
	if tree.Op == syntax.OpRepeat {
		weight *= max(1, tree.Min, tree.Max)
	}
	return min(weight, most+1)
}

// Steps returns the most that matching a name can take. One is some nanoseconds.
func (p *Pattern) Steps(name string) int { return p.steps * (1 + len(name)) }

// matchingSlice is how long matching keeps a processor. Go would leave it 10 ms, and
// each step of a producer's request would wait that long for every client that is matching.
const matchingSlice = 200 * time.Microsecond

// A Matcher matches one name after another, and gives way in between. The zero value is ready.
type Matcher struct{ since time.Time }

// Matches reports whether a name does.
func (m *Matcher) Matches(p *Pattern, name string) bool {
	if time.Since(m.since) > matchingSlice {
		runtime.Gosched()
		m.since = time.Now()
	}
	return p.expression.MatchString(name)
}

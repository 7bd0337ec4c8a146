package idl

import (
	"regexp"
	"regexp/syntax"
	"slices"
)

const (
	// maxJSONWork bounds what the steps of one comparison look at, in values: one step
	// may go through a large enum. It is about a second of a core.
	maxJSONWork = 3_000_000
	// patternByteWork is what a byte of a pattern may cost to parse, as in \pL.
	patternByteWork = 100
	// instructionWork is what a pattern's instruction costs to compile.
	instructionWork = 32
)

// spend counts work, and reports whether the walk may go on.
func (w *jsonWalk) spend(work int) bool {
	w.work += work
	return !w.exhausted()
}

func (w *jsonWalk) exhausted() bool { return w.steps > maxJSONSteps || w.work > maxJSONWork }

// spendOn counts one look at the own keywords of each of nodes.
func (w *jsonWalk) spendOn(nodes ...*jsonSchema) bool {
	for _, n := range nodes {
		if w.exhausted() {
			return false
		}
		if w.sizes[n] == 0 {
			w.sizes[n] = n.ownSize()
		}
		w.work += w.sizes[n]
	}
	return !w.exhausted()
}

// walkedKeywords hold schemas, which count when the walk gets to them.
var walkedKeywords = []string{"additionalProperties", "additionalItems", "items", "prefixItems", "allOf", "anyOf", "oneOf", "properties", "patternProperties"}

// unreadKeywords can be large, and a comparison passes over them.
var unreadKeywords = []string{"definitions", "$defs", "description", "examples", "default"}

func (n *jsonSchema) ownSize() int {
	size := 1
	for keyword, value := range n.keywords {
		list, _ := value.([]any)
		members, _ := value.(map[string]any)
		switch {
		case slices.Contains(walkedKeywords, keyword):
			size += len(list) + len(members)
		case !slices.Contains(unreadKeywords, keyword):
			size += countValues(value)
		}
	}
	return size
}

// A compiledPattern has no expression if its pattern is not one of Go's.
type compiledPattern struct {
	expression   *regexp.Regexp
	instructions int
}

// matches reports whether a pattern of patternProperties applies to a name.
func (w *jsonWalk) matches(pattern, name string) bool {
	compiled, known := w.patterns[pattern]
	if !known {
		compiled = w.compile(pattern)
		w.patterns[pattern] = compiled
	}
	work := (len(pattern) + compiled.instructions*(1+len(name))) / stepBytes
	return w.spend(1+work) && compiled.expression != nil && compiled.expression.MatchString(name)
}

func (w *jsonWalk) compile(pattern string) (compiled compiledPattern) {
	if !w.spend(len(pattern) * patternByteWork) {
		return compiled
	}
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return compiled
	}
	compiled.instructions = countInstructions(tree)
	if w.spend(compiled.instructions * instructionWork) {
		compiled.expression, _ = regexp.Compile(pattern) // it has just been parsed
	}
	return compiled
}

// countInstructions estimates a compiled pattern, in which repeats are written out.
func countInstructions(tree *syntax.Regexp) int {
	count := 1
	if tree.Op == syntax.OpLiteral {
		count = len(tree.Rune)
	}
	for _, part := range tree.Sub {
		count += countInstructions(part)
	}
	if tree.Op == syntax.OpRepeat {
		count *= max(1, tree.Min, tree.Max)
	}
	return count
}

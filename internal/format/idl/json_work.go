package idl

import (
	"errors"
	"slices"

	"github.com/tarnhq/tarn/internal/base/pattern"
)

const (
	// maxJSONWork bounds what the steps of one comparison look at, in values: one step
	// may go through a large enum. It is about a second of a core.
	maxJSONWork = 3_000_000
	// patternByteWork is what a byte of a pattern may cost to parse, as in \pL.
	patternByteWork = 100
	// weightWork is what a unit of a pattern's weight costs to compile.
	weightWork = 4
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

// matches reports whether a pattern of patternProperties applies to a name.
func (w *jsonWalk) matches(source, name string) bool {
	compiled, known := w.patterns[source]
	if !known {
		compiled = w.compile(source)
		w.patterns[source] = compiled
	}
	if !w.spend(1+len(source)/stepBytes) || compiled == nil {
		return false
	}
	return w.spend(compiled.Steps(name)/stepBytes) && w.matcher.Matches(compiled, name)
}

// compile returns nil for a pattern that is not one of Go's, or that the walk cannot afford.
func (w *jsonWalk) compile(source string) *pattern.Pattern {
	if !w.spend(len(source) * patternByteWork) {
		return nil
	}
	affordable := (maxJSONWork - w.work) / weightWork
	compiled, err := pattern.Part(source, affordable)
	switch {
	case errors.Is(err, pattern.ErrHeavy):
		w.spend(maxJSONWork)
	case err == nil:
		w.spend(compiled.Weight * weightWork)
	}
	return compiled
}

package idl

import (
	"reflect"
	"slices"
	"strings"
)

// opaqueKeywords are not reasoned about: a reader may have one only if the
// writer has it too, with the same meaning. They are listed by the type they limit.
var opaqueKeywords = map[string][]string{
	"":       {"not", "if", "then", "else", "$dynamicRef", "$recursiveRef"},
	"string": {"pattern"},
	"array":  {"contains", "minContains", "maxContains", "unevaluatedItems"},
	"object": {"propertyNames", "dependencies", "dependentRequired", "dependentSchemas", "unevaluatedProperties"},
}

// partners names the neighbour on which a keyword's meaning depends.
var partners = map[string]string{
	"then": "if", "else": "if", "contains": "minContains", "minContains": "contains", "maxContains": "contains",
}

// evaluators are the keywords that take members or items out of the reach of another.
var evaluators = map[string][]string{
	"unevaluatedProperties": {"properties", "patternProperties", "additionalProperties", "unevaluatedProperties"},
	"unevaluatedItems":      {"prefixItems", "items", "additionalItems", "unevaluatedItems"},
}

// conditionals do that too, but only for some values.
var conditionals = []string{"anyOf", "oneOf", "if", "then", "else", "dependentSchemas", "dependencies", "contains"}

// meansTheSame reports whether a keyword of the reader's passes all that the writer's does.
func (w *jsonWalk) meansTheSame(keyword string, reader, writer *jsonSchema) bool {
	if !w.sameKeyword(keyword, reader, writer) {
		return false
	}
	if partner, ok := partners[keyword]; ok {
		return w.sameKeyword(partner, reader, writer)
	}
	return evaluators[keyword] == nil || w.evaluatesAsMuch(keyword, reader, writer)
}

// sameKeyword compares the spelling, and then what each $ref within leads to.
func (w *jsonWalk) sameKeyword(keyword string, a, b *jsonSchema) bool {
	if !w.spend(countValues(a.keywords[keyword])+len(a.children)) || !reflect.DeepEqual(a.keywords[keyword], b.keywords[keyword]) {
		return false
	}
	met := map[[2]*jsonSchema]bool{}
	for pointer, child := range a.children {
		if keywordOf(pointer) == keyword && !w.sameTargets(child, b.children[pointer], met) {
			return false
		}
	}
	return true
}

func keywordOf(pointer string) string {
	keyword, _, _ := strings.Cut(pointer, "/")
	return keyword
}

// sameTargets is given two nodes that are spelled the same. It takes for granted those that it has met.
func (w *jsonWalk) sameTargets(a, b *jsonSchema, met map[[2]*jsonSchema]bool) bool {
	for pairs := [][2]*jsonSchema{{a, b}}; len(pairs) > 0; pairs = pairs[1:] {
		if met[pairs[0]] {
			continue
		}
		met[pairs[0]] = true
		a, b := pairs[0][0], pairs[0][1]
		if !w.spend(1 + len(a.children)) {
			return false
		}
		if len(a.keywords) != len(b.keywords) { // the draft of one ignores those beside its $ref
			return false
		}
		if a.ref != nil {
			if !w.spend(countValues(a.ref.keywords)) || a.ref.never != b.ref.never || !reflect.DeepEqual(a.ref.keywords, b.ref.keywords) {
				return false
			}
			pairs = append(pairs, [2]*jsonSchema{a.ref, b.ref})
		}
		for pointer, child := range a.children {
			pairs = append(pairs, [2]*jsonSchema{child, b.children[pointer]})
		}
	}
	return true
}

// evaluatesAsMuch reports whether the reader leaves no more to a keyword such as
// unevaluatedProperties than the writer does.
func (w *jsonWalk) evaluatesAsMuch(keyword string, reader, writer *jsonSchema) bool {
	readers := w.flatten(nil, reader)
	evaluated := map[string]bool{}
	for _, n := range readers {
		w.spend(len(n.children))
		for pointer := range n.children {
			evaluated[pointer] = evaluated[pointer] || n != reader || pointer != keyword
		}
	}
	for _, n := range w.flatten(nil, writer) {
		w.spend(len(n.children))
		for pointer := range n.children {
			itself := n == writer && pointer == keyword
			if !itself && slices.Contains(evaluators[keyword], keywordOf(pointer)) && !evaluated[pointer] {
				return false
			}
		}
		for _, conditional := range conditionals {
			kept := func(r *jsonSchema) bool { return w.meansTheSame(conditional, r, n) }
			if n.keywords[conditional] != nil && !slices.ContainsFunc(readers, kept) {
				return false
			}
		}
	}
	return true
}

// disjoint reports whether no name can match two patterns. It knows that only of
// those that are anchored, and begin with different letters.
func disjoint(a, b string) bool {
	a, b = fixedStart(a), fixedStart(b)
	return !strings.HasPrefix(a, b) && !strings.HasPrefix(b, a)
}

// fixedStart returns a text that all matches of a pattern begin with.
func fixedStart(pattern string) string {
	rest, anchored := strings.CutPrefix(pattern, "^")
	if !anchored || strings.Contains(rest, "|") {
		return ""
	}
	end := strings.IndexFunc(rest, func(c rune) bool { return c > '~' || strings.ContainsRune(`\.[](){}*+?^$`, c) })
	switch {
	case end < 0:
		return rest
	case end > 0 && strings.ContainsRune("*?{", rune(rest[end])): // the last letter may be left out
		return rest[:end-1]
	}
	return rest[:end]
}

package idl

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/base/pattern"
)

const (
	// maxJSONSteps bounds one comparison: alternatives multiply.
	maxJSONSteps = 200_000
	// maxJSONDepth bounds how far two recursive schemas are unrolled before they repeat.
	maxJSONDepth = 256
)

// anything accepts every value.
var anything = &jsonSchema{}

// A jsonWalk shows that a reader accepts all that a writer does. That cannot
// be decided in general, so where it is in doubt it says no.
type jsonWalk struct {
	steps int
	work  int             // see maxJSONWork
	open  map[string]bool // goals under way: a recursive schema meets them again

	sizes    map[*jsonSchema]int
	patterns map[string]*pattern.Pattern
	matcher  pattern.Matcher
}

// A goal is to prove that the writer's values pass the reader. All of the writer's
// schemas hold at once, so any one of them may prove a point.
type goal struct {
	path   string
	reader *jsonSchema
	writer []*jsonSchema
}

func compareJSON(reader, writer *Schema) problems {
	r, w := reader.parsed.(*jsonSchema), writer.parsed.(*jsonSchema)
	p := compareJSONRoots(r, w)
	if len(p) == 0 && (r.asDraft7 != nil || w.asDraft7 != nil) {
		return compareJSONRoots(cmp.Or(r.asDraft7, r), cmp.Or(w.asDraft7, w))
	}
	return p
}

func compareJSONRoots(reader, writer *jsonSchema) problems {
	w := jsonWalk{open: map[string]bool{}, sizes: map[*jsonSchema]int{}, patterns: map[string]*pattern.Pattern{}}
	p := w.compare("#", reader, writer)
	if w.exhausted() {
		return problems{"the schemas are too intricate to compare"}
	}
	return p
}

// compare takes nil for a reader that accepts anything.
func (w *jsonWalk) compare(path string, reader *jsonSchema, writer ...*jsonSchema) problems {
	if reader == nil || !w.spend(len(path)/stepBytes) {
		return nil
	}
	if len(writer) == 0 {
		writer = []*jsonSchema{anything}
	}
	all := w.flatten(nil, writer...)
	key := fmt.Appendf(nil, "%p", reader)
	for _, n := range all {
		key = fmt.Appendf(key, "%p", n)
	}
	if w.open[string(key)] {
		return nil
	}
	if w.steps += len(all); len(w.open) == maxJSONDepth {
		w.steps += maxJSONSteps
	}
	w.open[string(key)] = true
	defer delete(w.open, string(key))
	var choices [][]*jsonSchema
	for _, n := range all {
		choices = append(choices, n.choices()...)
	}
	return w.eachAlternative(goal{path, reader, all}, choices)
}

// eachAlternative checks the goal for every way of making the writer's choices.
func (w *jsonWalk) eachAlternative(c goal, choices [][]*jsonSchema) (p problems) {
	w.steps++
	if !w.spendOn(c.writer...) || slices.ContainsFunc(c.writer, func(n *jsonSchema) bool { return n.never }) {
		return nil
	}
	if len(choices) == 0 {
		for _, t := range possibleTypes(c.writer) {
			p.join(w.accepts(c, t, nil))
		}
		return p
	}
	for _, branch := range choices[0] {
		if !w.spend(len(choices)) {
			break
		}
		next, rest := c, slices.Clip(choices[1:])
		next.writer = w.flatten(slices.Clip(c.writer), branch)
		for _, n := range next.writer[len(c.writer):] {
			rest = append(rest, n.choices()...)
		}
		p.join(w.eachAlternative(next, rest))
	}
	return p
}

// accepts checks the goal for the writer's values of one type. within holds
// the reader's branches that led here.
func (w *jsonWalk) accepts(c goal, jsonType string, within []*jsonSchema) (p problems) {
	w.steps++
	if !w.spend(len(within)/stepBytes) || slices.Contains(within, c.reader) {
		return nil
	}
	within = append(within, c.reader)
	for _, n := range w.flatten(nil, c.reader) {
		if !w.spend(len(c.path)/stepBytes) || !w.spendOn(n) || !w.spendOn(c.writer...) {
			return nil
		}
		p.join(w.keywords(goal{c.path, n, c.writer}, jsonType))
		for _, branches := range n.choices() {
			if !slices.ContainsFunc(branches, func(branch *jsonSchema) bool {
				return len(w.accepts(goal{c.path, branch, c.writer}, jsonType, within)) == 0
			}) {
				p.add(c.path, "none of the reader's alternatives takes every %s of the writer", jsonType)
			}
		}
	}
	return p
}

// flatten appends the nodes, and all that they include by $ref and allOf.
func (w *jsonWalk) flatten(all []*jsonSchema, nodes ...*jsonSchema) []*jsonSchema {
	for _, n := range nodes {
		if n != nil && w.spend(1+len(all)/stepBytes) && !slices.Contains(all, n) {
			all = w.flatten(append(all, n), append(n.list("allOf"), n.ref)...)
		}
	}
	return all
}

// choices treats oneOf as anyOf: its branches are taken not to overlap.
func (n *jsonSchema) choices() (choices [][]*jsonSchema) {
	for _, keyword := range []string{"anyOf", "oneOf"} {
		if branches := n.list(keyword); len(branches) > 0 {
			choices = append(choices, branches)
		}
	}
	return choices
}

// possibleTypes returns the types that all nodes allow. Here "number" stands
// only for those that are not integers.
func possibleTypes(nodes []*jsonSchema) []string {
	return slices.DeleteFunc(slices.Clone(jsonTypes), func(t string) bool {
		return slices.ContainsFunc(nodes, func(n *jsonSchema) bool {
			values, limited := n.values(t)
			return !n.allows(t) || limited && len(values) == 0
		})
	})
}

func (n *jsonSchema) allows(jsonType string) bool {
	names := n.typeNames()
	return len(names) == 0 || slices.Contains(names, jsonType) || jsonType == "integer" && slices.Contains(names, "number")
}

func (p *problems) join(more problems) {
	for _, text := range more {
		p.add("", "%s", text)
	}
}

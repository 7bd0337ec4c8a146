package idl

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"slices"
)

// sizes names the keywords that limit each type's size, after "min" or "max".
var sizes = map[string]string{"string": "Length", "array": "Items", "object": "Properties"}

// keywords checks the reader's own keywords against the writer's values of one type.
func (w *jsonWalk) keywords(c goal, jsonType string) (p problems) {
	if c.reader.never {
		return problems{c.path + ": the reader does not allow this, and the writer does"}
	}
	if !c.reader.allows(jsonType) {
		return problems{fmt.Sprintf("%s: the reader takes only %v, and the writer allows more", c.path, c.reader.typeNames())}
	}
	if taken, limited := c.reader.values(jsonType); limited && !c.anyWriter(func(n *jsonSchema) bool {
		written, limited := n.values(jsonType)
		return limited && !slices.ContainsFunc(written, func(v string) bool { _, found := slices.BinarySearch(taken, v); return !found })
	}) {
		p.add(c.path, "the reader's enum or const lacks values that the writer allows")
	}
	for _, keyword := range slices.Concat(opaqueKeywords[""], opaqueKeywords[jsonType]) {
		if _, ok := c.reader.keywords[keyword]; ok && !c.anyWriter(func(n *jsonSchema) bool { return w.meansTheSame(keyword, c.reader, n) }) {
			p.add(c.path, "the reader's %q is new or has changed, or what it depends on has", keyword)
		}
	}
	if size, ok := sizes[jsonType]; ok {
		c.limit(&p, "max"+size, "", 1)
		c.limit(&p, "min"+size, "", -1)
	}
	switch jsonType {
	case "integer", "number":
		c.numbers(&p, jsonType)
	case "array":
		p.join(w.arrays(c))
	case "object":
		p.join(w.objects(c))
	}
	return p
}

func (c goal) anyWriter(proves func(*jsonSchema) bool) bool {
	return slices.ContainsFunc(c.writer, proves)
}

// below collects one schema from each of the writer's that has it.
func (c goal) below(find func(*jsonSchema) []*jsonSchema) (found []*jsonSchema) {
	for _, n := range c.writer {
		found = append(found, find(n)...)
	}
	return slices.DeleteFunc(found, func(n *jsonSchema) bool { return n == nil })
}

// limit checks an upper limit, or a lower one if sign is -1.
func (c goal) limit(p *problems, inclusive, exclusive string, sign float64) {
	bound := func(n *jsonSchema) float64 {
		least := math.Inf(1)
		if v, ok := number(n.keywords[inclusive]); ok {
			if least = sign * v; n.keywords[exclusive] == true { // as draft 4 has it
				least = math.Nextafter(least, math.Inf(-1))
			}
		}
		if v, ok := number(n.keywords[exclusive]); ok {
			least = min(least, math.Nextafter(sign*v, math.Inf(-1)))
		}
		if exclusive == "" && sign < 0 {
			least = min(least, 0) // no size is negative
		}
		return least
	}
	if !c.anyWriter(func(n *jsonSchema) bool { return bound(n) <= bound(c.reader) }) {
		p.add(c.path, "the reader's %q is stricter than the writer's", inclusive)
	}
}

func (c goal) numbers(p *problems, jsonType string) {
	c.limit(p, "maximum", "exclusiveMaximum", 1)
	c.limit(p, "minimum", "exclusiveMinimum", -1)
	step, ok := number(c.reader.keywords["multipleOf"])
	divides := func(v float64) bool { return v/step == math.Trunc(v/step) }
	if ok && !(jsonType == "integer" && divides(1)) && !c.anyWriter(func(n *jsonSchema) bool {
		v, ok := number(n.keywords["multipleOf"])
		return ok && divides(v)
	}) {
		p.add(c.path, `the reader's "multipleOf" is stricter than the writer's`)
	}
}

func (w *jsonWalk) arrays(c goal) (p problems) {
	unique := func(n *jsonSchema) bool { return n.keywords["uniqueItems"] == true }
	if unique(c.reader) && !c.anyWriter(unique) {
		p.add(c.path, "the reader wants unique items and the writer does not")
	}
	longest := len(c.reader.tuple)
	for _, n := range c.writer {
		longest = max(longest, len(n.tuple))
	}
	for i := range longest + 1 { // the last stands for all later items
		if !w.spend(len(c.writer)) {
			break
		}
		p.join(w.compare(c.path+"/items", c.reader.item(i), c.below(func(n *jsonSchema) []*jsonSchema { return []*jsonSchema{n.item(i)} })...))
	}
	return p
}

func (n *jsonSchema) item(i int) *jsonSchema {
	if i < len(n.tuple) {
		return n.tuple[i]
	} else if len(n.tuple) == 0 {
		return n.children["items"]
	}
	return cmp.Or(n.children["items"], n.children["additionalItems"])
}

func (w *jsonWalk) objects(c goal) (p problems) {
	alwaysWritten := map[string]bool{}
	for _, n := range c.writer {
		for _, name := range n.texts("required") {
			alwaysWritten[name] = true
		}
	}
	for _, name := range c.reader.texts("required") {
		property := c.reader.member("properties", name)
		_, hasDefault := cmp.Or(property, anything).keywords["default"]
		if !hasDefault && !alwaysWritten[name] && w.spend(len(c.path)/stepBytes) {
			p.add(c.path+"/"+name, "the reader requires this property and the writer does not")
		}
	}
	names, patterns := c.reader.names("properties"), c.reader.names("patternProperties")
	for _, n := range c.writer {
		names, patterns = append(names, n.names("properties")...), append(patterns, n.names("patternProperties")...)
	}
	if w.steps += len(names) * len(patterns); w.steps > maxJSONSteps {
		return p
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if !w.spend(len(c.writer) * (1 + len(name)/stepBytes)) {
			return p
		}
		written := c.below(func(n *jsonSchema) []*jsonSchema { return w.surelyPassed(n, name) })
		for _, reader := range w.perhapsAsked(c, name) {
			more := w.compare(c.path+"/"+name, reader, written...)
			if len(more) > 0 && len(written) == 0 {
				more = problems{c.path + "/" + name + `: the writer allows any value here, because it lacks "additionalProperties": false`}
			}
			p.join(more)
		}
	}
	// The empty pattern stands for the names that no other matches.
	for _, pattern := range append(patterns, "") {
		if !w.spend(len(c.writer) * (1 + len(pattern)/stepBytes)) {
			return p
		}
		asked := cmp.Or(c.reader.member("patternProperties", pattern), c.reader.children["additionalProperties"])
		written := c.below(func(n *jsonSchema) []*jsonSchema { return []*jsonSchema{w.passedUnder(n, pattern)} })
		p.join(w.compare(c.path+"/"+cmp.Or(pattern, "*"), asked, written...))
	}
	return p
}

// passedUnder returns a schema that the writer's members pass if their names match a pattern, or nil.
func (w *jsonWalk) passedUnder(writer *jsonSchema, pattern string) *jsonSchema {
	if own := writer.member("patternProperties", pattern); own != nil {
		return own
	}
	for _, other := range writer.names("patternProperties") {
		// A name that matches both is no additional property.
		if !w.spend(1+(len(pattern)+len(other))/stepBytes) || pattern != "" && !disjoint(pattern, other) {
			return nil
		}
	}
	return writer.children["additionalProperties"]
}

// property returns the schemas that a member of n with this name must pass, other than
// additionalProperties, and the patterns of which it cannot tell whether they apply.
func (w *jsonWalk) property(n *jsonSchema, name string) (found []*jsonSchema, unsure []string) {
	if own := n.member("properties", name); own != nil {
		found = append(found, own)
	}
	for _, pattern := range n.names("patternProperties") {
		switch {
		case w.matches(pattern, name):
			found = append(found, n.member("patternProperties", pattern))
		case w.patterns[pattern] == nil:
			unsure = append(unsure, pattern)
		}
	}
	return found, unsure
}

// surelyPassed returns schemas that the writer's member of this name passes.
func (w *jsonWalk) surelyPassed(writer *jsonSchema, name string) []*jsonSchema {
	found, unsure := w.property(writer, name)
	if len(found) == 0 && len(unsure) == 0 {
		return []*jsonSchema{writer.children["additionalProperties"]}
	}
	return found
}

// perhapsAsked returns all schemas that the reader may apply to a member of this name.
func (w *jsonWalk) perhapsAsked(c goal, name string) []*jsonSchema {
	found, unsure := w.property(c.reader, name)
	if len(found) == 0 {
		found = append(found, c.reader.children["additionalProperties"])
	}
	for _, pattern := range unsure {
		// One that the writer has too is compared with that, for all names at once.
		if !c.anyWriter(func(n *jsonSchema) bool { return n.member("patternProperties", pattern) != nil }) {
			found = append(found, c.reader.member("patternProperties", pattern))
		}
	}
	return found
}

// values returns the enum's or const's values of one type, sorted, if n has either.
func (n *jsonSchema) values(jsonType string) (texts []string, limited bool) {
	all, limited := n.keywords["enum"].([]any)
	if one, ok := n.keywords["const"]; ok {
		all, limited = []any{one}, true
	}
	for _, v := range all {
		if typeOf(v) == jsonType {
			text, _ := json.Marshal(v) // it came from JSON
			texts = append(texts, string(text))
		}
	}
	slices.Sort(texts)
	return texts, limited
}

func typeOf(value any) string {
	switch value.(type) {
	case bool:
		return "boolean"
	case string:
		return "string"
	case []any:
		return "array"
	case map[string]any:
		return "object"
	case json.Number:
		if v, _ := number(value); v == math.Trunc(v) {
			return "integer"
		}
		return "number"
	}
	return "null"
}

func number(value any) (float64, bool) {
	text, _ := value.(json.Number)
	v, err := text.Float64()
	return v, err == nil
}

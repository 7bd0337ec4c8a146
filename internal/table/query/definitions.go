package query

import (
	"regexp"
	"slices"
	"strings"
)

// A definition is a view, a macro or a prepared statement, as it was written. DuckDB's own copy
// has lost the quotes that tell the topic "orders.json" from the file 'orders.json'.
type definition struct {
	head     string // its kind and its whole name, which a later one must have to replace it
	name     string // without a schema, as DuckDB compares it
	body     string
	replaces bool
}

// definitions are those of one session. One that is dropped stays until it is replaced: to take
// too many can cost a request or a refusal, whereas to miss one reads a file in place of a topic.
type definitions []definition

// betweenTexts ends a comment, and keeps a text's last word from passing for a function that the next one calls.
const betweenTexts = "\n;\n"

// note keeps d in step with a statement that has run.
func (d *definitions) note(statement string) {
	made, ok := parseDefinition(statement)
	if from, to, renames := parseRename(statement); renames {
		made, ok = definition{head: "view " + to, name: to, body: d.behind(identifier(from))}, true
	}
	if !ok {
		return
	}
	if made.replaces {
		*d = slices.DeleteFunc(*d, func(old definition) bool { return old.head == made.head })
	}
	*d = append(*d, made)
}

// behind returns the bodies of all definitions that a statement may read, directly or through others.
func (d definitions) behind(statement string) string {
	if len(d) == 0 || (&words{statement}).take("drop", "alter", "deallocate") != "" {
		return ""
	}
	if made, ok := parseDefinition(statement); ok {
		statement = made.body // it does not read the one that it replaces
	}
	var bodies []string
	taken := make([]bool, len(d))
	for unread := []string{statement}; len(unread) > 0; unread = unread[1:] {
		names := namesIn(unread[0])
		for i, old := range d {
			if names[old.name] && !taken[i] {
				taken[i] = true
				bodies = append(bodies, old.body)
				unread = append(unread, old.body)
			}
		}
	}
	return strings.Join(bodies, betweenTexts)
}

func parseDefinition(statement string) (_ definition, ok bool) {
	w := words{statement}
	kind := w.take("prepare")
	if w.take("create") != "" {
		w.skip("or", "replace")
		temporary := w.take("temp", "temporary") != ""
		w.skip("recursive")
		if kind = w.take("view", "macro", "function"); kind != "" && temporary {
			kind = "temporary " + kind
		}
	}
	if kind == "" {
		return definition{}, false
	}
	replaces := !w.skip("if", "not", "exists")
	whole, name := w.takeName()
	return definition{head: kind + " " + whole, name: name, body: w.rest, replaces: replaces}, true
}

// parseRename takes ALTER TABLE too, which DuckDB allows for a view.
func parseRename(statement string) (from, to string, ok bool) {
	w := words{statement}
	if !w.skip("alter") || w.take("view", "table") == "" {
		return "", "", false
	}
	w.skip("if", "exists")
	_, from = w.takeName()
	ok = w.skip("rename", "to")
	_, to = w.takeName()
	return from, to, ok
}

// namesIn returns all that could be a name in a text. That includes strings, as in query_table('v').
func namesIn(text string) map[string]bool {
	names := map[string]bool{}
	for w := (words{withQueries(text)}); w.rest != ""; {
		names[bareName(w.next())] = true
	}
	return names
}

var queryInString = regexp.MustCompile(`(?i)\bquery(?:_table)?\s*\(\s*'((?:[^']|'')*)'`)

var (
	anyQuery   = regexp.MustCompile(`(?i)\bquery(?:_table)?"?\s*\(`)
	plainQuery = regexp.MustCompile(queryInString.String() + `\s*\)`)
)

// computesNames reports whether a text has DuckDB read as SQL anything but one plain string.
func computesNames(text string) bool {
	text = withQueries(text)
	return len(anyQuery.FindAllStringIndex(text, -1)) > len(plainQuery.FindAllStringIndex(text, -1))
}

// withQueries adds to a text the strings that it has DuckDB read as SQL, as in query('FROM v').
func withQueries(text string) string {
	for _, match := range queryInString.FindAllStringSubmatch(text, -1) {
		text += betweenTexts + strings.ReplaceAll(match[1], "''", "'")
	}
	return text
}

func bareName(word string) string { return strings.ToLower(strings.Trim(word, `"'`)) }

// words reads a statement from its beginning.
type words struct{ rest string }

func (w *words) next() (word string) {
	word, w.rest = nextWord(w.rest)
	return word
}

// take passes over the next word if it is one of these, and returns it.
func (w *words) take(choices ...string) string {
	word, rest := nextWord(w.rest)
	word = strings.ToLower(word)
	if !slices.Contains(choices, word) {
		return ""
	}
	w.rest = rest
	return word
}

// skip passes over a phrase if all of it comes next.
func (w *words) skip(phrase ...string) bool {
	ahead := *w
	for _, word := range phrase {
		if ahead.take(word) == "" {
			return false
		}
	}
	*w = ahead
	return true
}

// takeName returns a name with and without its schema.
func (w *words) takeName() (whole, last string) {
	last = bareName(w.next())
	for whole = last; w.skip("."); whole += "." + last {
		last = bareName(w.next())
	}
	return whole, last
}

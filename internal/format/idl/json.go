package idl

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/evolve"
	"github.com/tarnhq/tarn/internal/format/shred"
)

var jsonTypes = []string{"null", "boolean", "integer", "number", "string", "array", "object"}

// The keywords whose values are schemas, by how they hold them.
var (
	schemaKeywords = []string{"additionalProperties", "additionalItems", "items", "propertyNames", "contains", "not", "if", "then", "else", "unevaluatedProperties", "unevaluatedItems"}
	listKeywords   = []string{"allOf", "anyOf", "oneOf", "prefixItems", "items"}
	mapKeywords    = []string{"properties", "patternProperties", "dependentSchemas", "definitions", "$defs"}
)

// A jsonSchema is one node of a JSON Schema, of any draft from 4 on.
type jsonSchema struct {
	never    bool           // the schema "false"
	keywords map[string]any // as decoded
	// children are found by JSON pointer without the leading slash, such as
	// "items" or "properties/city".
	children map[string]*jsonSchema
	ref      *jsonSchema
	document string        // against which its $ref is resolved
	tuple    []*jsonSchema // of an array's first items
	draft    string        // the nearest $schema, if any

	// asDraft7 is a root's other reading, if it names no draft and that matters. Validators differ in what they assume.
	asDraft7 *jsonSchema
}

// A jsonLinker builds nodes, and then ties each $ref to its target.
type jsonLinker struct {
	targets map[string]*jsonSchema // by document + "#" + pointer or anchor
	refs    []jsonRef

	addressBytes int
}

type jsonRef struct {
	from         *jsonSchema
	document, to string
}

func (s *Schema) parseJSON(text string, references []shred.Reference) error {
	tree, compact, err := decodeJSON(text)
	if err != nil {
		return err
	}
	root, ambiguous, err := linkJSON(tree, references, false)
	if err == nil && ambiguous {
		root.asDraft7, _, err = linkJSON(tree, references, true)
	}
	if err != nil {
		return err
	}
	s.parsed = root
	s.Text = compact
	s.Canonical, err = json.Marshal(tree)
	return err
}

// linkJSON builds a schema with all that it refers to.
//
// Up to draft 7, the keywords beside a $ref count for nothing. A document that names no draft is
// read so if asDraft7 is set. ambiguous says that this makes a difference.
func linkJSON(tree any, references []shred.Reference, asDraft7 bool) (root *jsonSchema, ambiguous bool, err error) {
	l := jsonLinker{targets: map[string]*jsonSchema{}}
	for _, r := range references {
		tree, _, err := decodeJSON(r.Text)
		if err == nil {
			_, err = l.build(tree, []string{r.Name + "#"}, "")
		}
		if err != nil {
			return nil, false, fmt.Errorf("reference %s: %w", r.Name, err)
		}
	}
	if root, err = l.build(tree, []string{"#"}, ""); err != nil {
		return nil, false, err
	}
	if err := l.link(); err != nil {
		return nil, false, err
	}
	// Only now, since a pointer may lead through such keywords.
	for _, r := range l.refs {
		n := r.from
		draft := cmp.Or(n.draft, root.draft)
		isOld := strings.Contains(draft, "json-schema.org/draft-0")
		isUnknown := !isOld && !strings.Contains(draft, "json-schema.org/draft/")
		ambiguous = ambiguous || isUnknown && len(n.keywords) > 1
		if isOld || isUnknown && asDraft7 {
			n.keywords = map[string]any{"$ref": r.to}
			n.children = nil
			n.tuple = nil
		}
	}
	return root, ambiguous, nil
}

// build makes the node that can be reached at each of addresses.
func (l *jsonLinker) build(tree any, addresses []string, draft string) (*jsonSchema, error) {
	n := &jsonSchema{children: map[string]*jsonSchema{}}
	switch t := tree.(type) {
	case bool:
		n.never = !t
	case map[string]any:
		n.keywords = t
	default:
		return nil, errors.New("a schema must be an object or a boolean")
	}
	document, _, _ := strings.Cut(addresses[len(addresses)-1], "#")
	if id := strings.TrimSuffix(n.text("$id"), "#"); strings.HasPrefix(id, "#") {
		l.targets[document+id] = n
	} else if id != "" {
		document = evolve.ResolveURI(document, id)
		addresses = slices.Compact([]string{addresses[0], id + "#", document + "#"})
	}
	n.document = document
	n.draft = cmp.Or(n.text("$schema"), draft)
	if anchor := n.text("$anchor"); anchor != "" {
		l.targets[document+"#"+anchor] = n
	}
	for _, address := range addresses {
		l.targets[address] = n
	}
	if to := n.text("$ref"); to != "" {
		l.refs = append(l.refs, jsonRef{n, document, to})
	}
	for _, name := range n.typeNames() {
		if !slices.Contains(jsonTypes, name) {
			return nil, fmt.Errorf("%q is not a JSON type", name)
		}
	}
	if l.addressBytes += len(addresses[0]) + len(addresses[len(addresses)-1]); l.addressBytes > maxAddressBytes {
		return nil, errTooDeep
	}
	subtrees := n.subtrees()
	for _, pointer := range slices.Sorted(maps.Keys(subtrees)) {
		below := make([]string, len(addresses))
		for i, address := range addresses {
			below[i] = address + "/" + pointer
		}
		child, err := l.build(subtrees[pointer], below, n.draft)
		if err != nil {
			return nil, err
		}
		n.children[pointer] = child
	}
	n.tuple = append(n.list("prefixItems"), n.list("items")...)
	return n, nil
}

// maxAddressBytes bounds the addresses of one schema, which grow with the
// square of its depth.
const maxAddressBytes = 8 << 20

var (
	pointerEscaper   = strings.NewReplacer("~", "~0", "/", "~1")
	pointerUnescaper = strings.NewReplacer("~1", "/", "~0", "~")
)

func (n *jsonSchema) subtrees() map[string]any {
	found := map[string]any{}
	for keyword, value := range n.keywords {
		list, isList := value.([]any)
		members, isMap := value.(map[string]any)
		switch {
		case isList && slices.Contains(listKeywords, keyword):
			for i, tree := range list {
				found[keyword+"/"+strconv.Itoa(i)] = tree
			}
		case isMap && slices.Contains(mapKeywords, keyword):
			for name, tree := range members {
				found[keyword+"/"+pointerEscaper.Replace(name)] = tree
			}
		case isMap && keyword == "dependencies": // each is a schema, or a list of names
			for name, tree := range members {
				if _, isSchema := tree.(map[string]any); isSchema {
					found[keyword+"/"+pointerEscaper.Replace(name)] = tree
				}
			}
		case slices.Contains(schemaKeywords, keyword):
			found[keyword] = value
		}
	}
	return found
}

func (l *jsonLinker) link() error {
	// A target that is built here may add further refs.
	for i := 0; i < len(l.refs); i++ {
		r := l.refs[i]
		name, fragment, _ := strings.Cut(r.to, "#")
		if plain, err := url.PathUnescape(fragment); err == nil {
			fragment = plain
		}
		l.addressBytes += len(r.document)
		if l.addressBytes > maxAddressBytes {
			return errTooDeep
		}
		base, _ := path.Split(r.document)
		documents := []string{cmp.Or(name, r.document), base + name, path.Clean(name), evolve.ResolveURI(r.document, name)}
		for _, document := range documents {
			r.from.ref = cmp.Or(r.from.ref, l.targets[document+"#"+fragment])
		}
		for i := 0; r.from.ref == nil && i < len(documents); i++ {
			var err error
			if r.from.ref, err = l.buildAt(documents[i], fragment); err != nil {
				return err
			}
		}
		if r.from.ref == nil {
			return fmt.Errorf("$ref %q leads nowhere", r.to)
		}
	}
	return nil
}

// buildAt builds what a pointer finds under a keyword that is not JSON Schema's, such as
// OpenAPI's components. Only a $ref tells that a schema is there. It returns nil if nothing is.
func (l *jsonLinker) buildAt(document, pointer string) (*jsonSchema, error) {
	root := l.targets[document+"#"]
	if root == nil || !strings.HasPrefix(pointer, "/") {
		return nil, nil
	}
	var tree any = root.keywords
	for step := range strings.SplitSeq(pointer[1:], "/") {
		members, _ := tree.(map[string]any)
		list, _ := tree.([]any)
		tree = members[pointerUnescaper.Replace(step)]
		if i, err := strconv.Atoi(step); err == nil && 0 <= i && i < len(list) {
			tree = list[i]
		}
	}
	if tree == nil {
		return nil, nil
	}
	// Its own refs are relative to the document's $id, if that has one.
	addresses := []string{document + "#" + pointer, root.document + "#" + pointer}
	return l.build(tree, slices.Compact(addresses), root.draft)
}

func (n *jsonSchema) text(keyword string) string {
	text, _ := n.keywords[keyword].(string)
	return text
}

func (n *jsonSchema) texts(keyword string) (texts []string) {
	list, _ := n.keywords[keyword].([]any)
	for _, item := range list {
		texts = append(texts, fmt.Sprint(item))
	}
	return texts
}

func (n *jsonSchema) typeNames() []string {
	if name := n.text("type"); name != "" {
		return []string{name}
	}
	return n.texts("type")
}

// list returns the schemas under a keyword such as anyOf.
func (n *jsonSchema) list(keyword string) (list []*jsonSchema) {
	for {
		child := n.children[keyword+"/"+strconv.Itoa(len(list))]
		if child == nil {
			return list
		}
		list = append(list, child)
	}
}

// member returns the schema under a keyword such as properties, or nil.
func (n *jsonSchema) member(keyword, name string) *jsonSchema {
	return n.children[keyword+"/"+pointerEscaper.Replace(name)]
}

func (n *jsonSchema) names(keyword string) []string {
	members, _ := n.keywords[keyword].(map[string]any)
	return slices.Sorted(maps.Keys(members))
}

package evolve

import (
	"cmp"
	"encoding/json"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
)

// A jsonNode is a value in a JSON Schema document. Unlike a Go map it keeps
// the order of properties, which becomes the order of columns. The methods
// that only read accept nil.
type jsonNode struct {
	isObject, isArray bool
	keys              []string
	children          []*jsonNode
	scalar            any

	document *jsonNode
	// resource is the nearest node at or above it that has an $id, or else its document.
	resource *jsonNode
	uri      string // of a resource
	name     string // of a document
	label    string // made from the first $ref that led here
}

// addDocument parses text, and lets $ref find it by name and by its $id.
func (w *jsonWalk) addDocument(name, text string) (*jsonNode, error) {
	if err := json.Unmarshal([]byte(text), new(json.RawMessage)); err != nil {
		return nil, err // this also bounds the depth
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	root := &jsonNode{name: name}
	if err := root.decode(decoder, root); err != nil {
		return nil, err
	}
	root.uri = name
	w.noteResources(root, root)
	w.documents[name] = root
	return root, nil
}

// noteResources lets $ref find each node that has an $id, both as that is written and in full.
func (w *jsonWalk) noteResources(n, resource *jsonNode) {
	if id := strings.TrimSuffix(n.get("$id").text(), "#"); id != "" && id[0] != '#' && w.spend(uriWork*(len(id)+len(resource.uri))) {
		n.uri = ResolveURI(resource.uri, id)
		resource = n
		w.documents[n.uri] = n
		if n == n.document {
			w.documents[id] = n
		}
	}
	n.resource = resource
	for _, child := range n.children {
		w.noteResources(child, resource)
	}
}

// ResolveURI returns what a JSON Schema's $id or $ref, without its fragment, means within the schema that has the $id base.
// It returns ref itself unless base is an absolute URI.
func ResolveURI(base, ref string) string {
	baseURL, err := url.Parse(base)
	if err != nil || !baseURL.IsAbs() {
		return ref
	}
	refURL, err := url.Parse(ref)
	if err != nil {
		return ref
	}
	return baseURL.ResolveReference(refURL).String()
}

func (n *jsonNode) decode(d *json.Decoder, document *jsonNode) error {
	token, err := d.Token()
	n.document, n.isObject, n.isArray = document, token == json.Delim('{'), token == json.Delim('[')
	if !n.isObject && !n.isArray {
		n.scalar = token
		return err
	}
	places := map[string]int{}
	for d.More() {
		var key string
		if n.isObject {
			token, _ := d.Token() // the text is known to be JSON
			key, _ = token.(string)
		}
		child := &jsonNode{}
		if err := child.decode(d, document); err != nil {
			return err
		}
		// The last of a repeated key counts, as it does when the registry tells which schemas are the same.
		if i, repeated := places[key]; repeated {
			n.children[i] = child
			continue
		}
		if n.isObject {
			places[key] = len(n.keys)
			n.keys = append(n.keys, key)
		}
		n.children = append(n.children, child)
	}
	_, err = d.Token()
	return err
}

var pointerUnescaper = strings.NewReplacer("~1", "/", "~0", "~")

// resolve follows a $ref that occurs in from.
func (w *jsonWalk) resolve(from *jsonNode, ref string) *jsonNode {
	name, fragment, _ := strings.Cut(ref, "#")
	document := from.document
	w.spend(len(ref) + len(document.keys))
	if name == "" {
		// A schema that is bundled into another has pointers of its own.
		if n := w.within(from.resource, fragment); n != nil || from.resource == document {
			return n
		}
		return w.within(document, fragment)
	}
	base, _ := path.Split(document.get("$id").text())
	n := cmp.Or(w.documents[name], w.documents[base+name], w.documents[path.Clean(name)])
	if n == nil {
		w.spend(uriWork * (len(name) + len(from.resource.uri)))
		n = w.documents[ResolveURI(from.resource.uri, name)]
	}
	if n == nil {
		n = w.find(document, "$id", name)
	}
	return w.within(n, fragment)
}

// within follows the fragment of a $ref from n.
func (w *jsonWalk) within(n *jsonNode, fragment string) *jsonNode {
	fragment, err := url.PathUnescape(fragment)
	if err != nil || fragment == "" {
		return n
	}
	if fragment[0] != '/' {
		return cmp.Or(w.find(n, "$anchor", fragment), w.find(n, "$id", "#"+fragment))
	}
	for step := range strings.SplitSeq(fragment[1:], "/") {
		if i, err := strconv.Atoi(step); err == nil && 0 <= i && i < len(n.list()) {
			n = n.children[i]
		} else if n != nil {
			w.spend(nodeWork + len(n.keys))
			n = n.get(pointerUnescaper.Replace(step))
		}
	}
	return n
}

// find returns the first object in n that has the given member.
func (w *jsonWalk) find(n *jsonNode, key, text string) *jsonNode {
	w.spend(findWork)
	if n == nil || n.get(key).text() == text {
		return n
	}
	for _, child := range n.children {
		if found := w.find(child, key, text); found != nil {
			return found
		}
	}
	return nil
}

func (n *jsonNode) get(key string) *jsonNode {
	if n != nil {
		if i := slices.Index(n.keys, key); i >= 0 {
			return n.children[i]
		}
	}
	return nil
}

func (n *jsonNode) list() []*jsonNode {
	if n == nil || !n.isArray {
		return nil
	}
	return n.children
}

func (n *jsonNode) text() (s string) {
	if n != nil {
		s, _ = n.scalar.(string)
	}
	return s
}

// typeNames returns the types that schema n declares, or else those that its
// other keywords suggest.
func (n *jsonNode) typeNames() (names []string) {
	switch declared := n.get("type"); {
	case declared != nil && !declared.isArray:
		return []string{declared.text()}
	case declared != nil:
		for _, name := range declared.children {
			names = append(names, name.text())
		}
	case n.get("properties") != nil:
		return []string{"object"}
	case n.get("items") != nil:
		return []string{"array"}
	case n.get("const") != nil:
		return []string{n.get("const").typeName()}
	default:
		for _, value := range n.get("enum").list() {
			names = append(names, value.typeName())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// TypeName returns the type of the value n.
func (n *jsonNode) typeName() string {
	switch v := n.scalar.(type) {
	case string:
		return "string"
	case bool:
		return "boolean"
	case json.Number:
		if _, err := v.Int64(); err == nil {
			return "integer"
		}
		return "number"
	}
	switch {
	case n.isObject:
		return "object"
	case n.isArray:
		return "array"
	}
	return "null"
}

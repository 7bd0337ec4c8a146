package evolve

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

func parseJSONSchema(s shred.Schema) ([]shred.Plan, error) {
	w := jsonWalk{documents: map[string]*jsonNode{}}
	for _, r := range s.References {
		if _, err := w.addDocument(r.Name, r.Text); err != nil {
			return nil, invalid(fmt.Errorf("reference %s: %w", r.Name, err))
		}
	}
	main, err := w.addDocument("", s.Text)
	if err != nil {
		return nil, invalid(err)
	}
	root, err := w.field(main, "#")
	if err != nil {
		return nil, err
	}
	if root = settle(root); root.Kind != column.Struct {
		root = bare(root, shred.WireBare)
	}
	root.Allows = "" // it has no column that could give way to one of text
	return []shred.Plan{{Type: shred.JSON, Root: root}}, nil
}

type jsonWalk struct {
	expansion
	documents map[string]*jsonNode // by reference name and by $id
	work      int                  // see maxJSONWork
}

// maxJSONWork bounds the names that a walk compares, which is about half a second of a core.
// A definition is walked wherever it is used, so the schema's length does not bound them.
const maxJSONWork = 100_000_000

// What else counts towards maxJSONWork, as so many comparisons.
const (
	keywordLookups = 16 // for each keyword of a node
	nodeWork       = 64
	uriWork        = 8 // for each byte of a URI that is resolved
	findWork       = 4 // for each node that the search for an anchor passes
)

var errIntricate = notTable("it is too intricate")

// spend counts work, and reports whether the walk may go on.
func (w *jsonWalk) spend(work int) bool {
	w.work += work
	return w.work <= maxJSONWork
}

// While a schema is walked, a Field may be unsettled: with no Kind it is
// unconstrained so far (or only null, if its Wire says so), and a Struct may
// still lack fields, which an allOf can supply.

// field walks n. name is how n was referred to, if it was.
func (w *jsonWalk) field(n *jsonNode, name string) (*shred.Field, error) {
	if takesAll, ok := n.scalar.(bool); ok {
		w.spend(nodeWork) // its parent looks at the total
		return &shred.Field{Nullable: true, Open: takesAll}, nil
	}
	if !n.isObject {
		return nil, invalid(errors.New("a schema must be an object or a boolean"))
	}
	if name != "" {
		if n.label == "" {
			n.label = n.document.name + name
		}
		name = n.label
	}
	listed := len(n.get("enum").list()) + len(n.get("type").list())
	if !w.spend(nodeWork*(1+listed) + keywordLookups*len(n.keys)) {
		return nil, errIntricate
	}
	if w.enter(name) != nil {
		return jsonText(), nil
	}
	defer w.leave()

	f, err := w.ownType(n)
	if err != nil {
		return nil, err
	}
	if ref := n.get("$ref").text(); ref != "" {
		target := w.resolve(n, ref)
		if target == nil {
			return nil, invalid(fmt.Errorf("$ref %q leads nowhere", ref))
		}
		other, err := w.field(target, ref)
		if err != nil {
			return nil, err
		}
		f = w.combine(f, other, true)
	}
	for _, keyword := range []string{"allOf", "oneOf", "anyOf"} {
		var joined *shred.Field
		for _, branch := range n.get(keyword).list() {
			other, err := w.field(branch, "")
			if err != nil {
				return nil, err
			}
			joined = w.combine(joined, other, keyword == "allOf")
		}
		if joined != nil && keyword != "allOf" {
			markAlternative(joined)
		}
		f = w.combine(f, joined, true)
	}
	required := n.get("required").list()
	if !w.spend(len(required) * (1 + len(f.Fields))) {
		return nil, errIntricate
	}
	for _, name := range required {
		if member := memberNamed(f, name.text()); member != nil && f.Kind == column.Struct {
			member.Required = true
		}
	}
	return f, nil
}

// jsonText returns a Field that takes any value, and keeps it as JSON.
func jsonText() *shred.Field {
	return &shred.Field{Kind: column.String, Wire: shred.WireText, Nullable: true}
}

// ownType reads the keywords of n that do not lead to other schemas of the same value.
func (w *jsonWalk) ownType(n *jsonNode) (*shred.Field, error) {
	var f *shred.Field
	for _, name := range n.typeNames() {
		one := &shred.Field{}
		var err error
		switch name {
		case "null":
			one.Wire, one.Nullable = shred.WireNull, true
		case "boolean":
			one.Kind = column.Boolean
		case "integer":
			one = cmp.Or(countedTime(n.get("title").text()), &shred.Field{Kind: column.Long})
		case "number":
			one.Kind = column.Double
		case "string":
			if one.Kind = stringFormats[n.get("format").text()]; one.Kind == "" {
				one.Kind = column.String
			}
		case "array":
			one.Kind, err = column.List, w.addItems(one, n)
		case "object":
			err = w.addProperties(one, n)
		default:
			err = invalid(fmt.Errorf("unknown type %q", name))
		}
		if err != nil {
			return nil, err
		}
		f = w.combine(f, one, false)
	}
	if f == nil {
		f = &shred.Field{Nullable: true, Open: !slices.ContainsFunc(n.keys, mayConstrain)}
	}
	f.Nullable = f.Nullable || n.get("type") == nil && n.get("enum") == nil
	return f, nil
}

// mayConstrain reports whether a keyword is anything but an annotation.
func mayConstrain(keyword string) bool {
	return !slices.Contains([]string{"title", "description", "default", "examples", "deprecated", "$comment", "$id", "$schema"}, keyword)
}

var stringFormats = map[string]column.Kind{"date-time": column.TimestampTZ, "date": column.Date}

func (w *jsonWalk) addItems(list *shred.Field, n *jsonNode) error {
	items := n.get("items")
	if items == nil || items.isArray || n.get("prefixItems") != nil { // a tuple's items differ
		items = &jsonNode{scalar: true}
	}
	return w.addChild(list, "element", items)
}

func (w *jsonWalk) addProperties(f *shred.Field, n *jsonNode) error {
	f.Kind = column.Struct
	properties := n.get("properties")
	if properties != nil && !properties.isObject {
		return invalid(errors.New("properties must be an object"))
	}
	if properties != nil && len(properties.keys) > 0 {
		for i, name := range properties.keys {
			if err := w.addChild(f, name, properties.children[i]); err != nil {
				return err
			}
		}
	} else if values := n.get("additionalProperties"); values != nil && values.isObject && n.get("patternProperties") == nil {
		f.Kind, f.Fields = column.Map, []*shred.Field{{Name: "key", Kind: column.String}}
		return w.addChild(f, "value", values)
	}
	return nil
}

func (w *jsonWalk) addChild(parent *shred.Field, name string, n *jsonNode) error {
	f, err := w.field(n, "")
	if err == nil {
		f.Name, parent.Fields = name, append(parent.Fields, f)
	}
	return err
}

func memberNamed(f *shred.Field, name string) *shred.Field {
	if i := slices.IndexFunc(f.Fields, func(m *shred.Field) bool { return m.Name == name }); i >= 0 {
		return f.Fields[i]
	}
	return nil
}

// combine returns a Field for values that fit both of a and b, or either. It
// consumes them. Where no one type will do, the value is kept as text.
func (w *jsonWalk) combine(a, b *shred.Field, both bool) *shred.Field {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	nullable, required := a.Nullable || b.Nullable, a.Required && b.Required
	if both {
		nullable, required = a.Nullable && b.Nullable, a.Required || b.Required
	}
	open := a.Open || b.Open
	if both {
		open = open && leavesOpen(a) && leavesOpen(b)
	}
	yields := func(f *shred.Field) bool {
		return f.Kind == "" || both && f.Wire == shred.WireText
	}
	switch {
	case yields(b):
	case yields(a):
		a = b
	case a.Wire == b.Wire && (widerJSON[a.Kind] == b.Kind || widerJSON[b.Kind] == a.Kind):
		narrow, wide := a, b
		if widerJSON[b.Kind] == a.Kind {
			narrow, wide = b, a
		}
		if both && !narrow.Alternative {
			a.Kind, a.Alternative = narrow.Kind, false
		} else {
			a.Kind = wide.Kind
		}
	case !both && (isTextAndNumber(a, b) || isTextAndNumber(b, a)):
		a = &shred.Field{Name: a.Name, Kind: column.String, OrNumber: true}
	case a.Kind != b.Kind || a.Wire != b.Wire:
		a = &shred.Field{Name: a.Name, Kind: column.String, Wire: shred.WireText}
	case !w.spend(2 * len(a.Fields) * (1 + len(b.Fields))):
		// The walk is about to fail.
	default:
		for i, member := range a.Fields {
			if other := memberNamed(b, member.Name); other != nil {
				a.Fields[i] = w.combine(member, other, both)
			} else if !both {
				member.Required = false
			}
		}
		for _, member := range b.Fields {
			if memberNamed(a, member.Name) == nil {
				member.Required = member.Required && both
				a.Fields = append(a.Fields, member)
			}
		}
	}
	a.Nullable, a.Required = nullable, required
	a.Open = open
	a.OrNumber = a.OrNumber || b.OrNumber && !both && a.Kind == column.String && a.Wire == shred.WireNatural
	return a
}

// leavesOpen reports whether f rules out no type.
func leavesOpen(f *shred.Field) bool { return f.Open || f.Kind == "" && f.Wire != shred.WireNull }

// isTextAndNumber reports whether two alternatives are those of a decimal, as Pydantic describes one.
// As JSON text, its "12.50" would have quotes that no cast takes.
func isTextAndNumber(text, number *shred.Field) bool {
	isNumber := number.Kind == column.Double || number.Kind == column.Long && text.OrNumber
	return isNumber && text.Kind == column.String && text.Wire == shred.WireNatural
}

// widerJSON gives the kind that has all of another's values.
var widerJSON = map[column.Kind]column.Kind{column.Long: column.Double, column.TimestampTZ: column.String, column.Date: column.String}

func markAlternative(f *shred.Field) {
	f.Alternative = true
	for _, child := range f.Fields {
		markAlternative(child)
	}
}

// settle makes text of whatever the schema left open.
func settle(f *shred.Field) *shred.Field {
	if f.Kind == "" || f.Kind == column.Struct && len(f.Fields) == 0 {
		f.Kind, f.Wire = column.String, shred.WireText
	}
	// Beside an alternative that takes anything, a type is only a guess: see shred/outgrow.go.
	if f.Open && f.Wire != shred.WireText {
		f.Allows = column.String
	}
	for _, child := range f.Fields {
		settle(child)
	}
	return f
}

// countedTime returns the Field for an integer of that title, or nil if it is no such time.
func countedTime(title string) *shred.Field {
	f, ok := timeTypes["long "+title]
	if !ok {
		f, ok = timeTypes["int "+title]
	}
	// Avro's logical types are there too, but as a title "date" is only a word.
	if !ok || !isConnectName(title) {
		return nil
	}
	if f.Wire == shred.WireClock { // a time of day stays a number, with a column for each unit
		return &shred.Field{Kind: column.Long, Decimals: f.Decimals, Nuance: shred.Nuance{Unit: title}}
	}
	if f.Wire == shred.WireZigzag {
		f.Wire = shred.WireCount
	}
	return &f
}

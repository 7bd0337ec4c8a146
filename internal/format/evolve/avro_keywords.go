package evolve

import (
	"cmp"

	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/avroschema"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// usesNamedType reports whether n names a type that is defined elsewhere.
func usesNamedType(n *avro.SchemaNode) bool {
	switch n.Type {
	case "array":
		return n.Items == nil
	case "map":
		return n.Values == nil
	case "record", "error", "enum", "fixed":
		return n.Name == ""
	case "union":
		return n.Branches == nil
	}
	_, builtIn := avroPrimitives[n.Type]
	return !builtIn
}

// namedType is typeOf for such a node.
func (w *avroWalk) namedType(name, namespace string) (*shred.Field, error) {
	full := avroschema.FullName(namespace, name)
	_, isKeyword := avroPrimitives[name]
	if known := cmp.Or(w.named[full], w.named[name]); known != nil && !isKeyword {
		return new(*known), nil
	}
	// A definition that comes from a reference may use others there, whatever they are called.
	for _, candidate := range []string{full, name} {
		if known := w.named[candidate]; known != nil {
			return new(*known), nil
		}
		if definition := w.referredType(candidate); definition != nil {
			return w.typeOf(definition, namespace)
		}
	}
	return nil, notTable("the type %s cannot be found", name)
}

// referredType returns the definition that one of the schema's references has under a full name, or nil.
func (w *avroWalk) referredType(name string) *avro.SchemaNode {
	if w.referred == nil {
		w.referred = map[string]*avro.SchemaNode{}
		for _, r := range w.references {
			w.noteReferred(r.Root())
		}
	}
	return w.referred[name]
}

func (w *avroWalk) noteReferred(n *avro.SchemaNode) {
	if n == nil {
		return
	}
	if name := avroschema.FullName(n.Namespace, n.Name); n.Name != "" && w.referred[name] == nil {
		w.referred[name] = n
	}
	w.noteReferred(n.Items)
	w.noteReferred(n.Values)
	for i := range n.Branches {
		w.noteReferred(&n.Branches[i])
	}
	for i := range n.Fields {
		w.noteReferred(&n.Fields[i].Type)
	}
}

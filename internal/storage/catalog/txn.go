package catalog

// A Txn applies Then, and tries each of Parts, if all of If holds. No key may
// be written twice in one Txn.
type Txn struct {
	If    []Cond
	Then  []Op
	Parts []Part
}

// A Part travels with a Txn but succeeds or fails by itself. Its conditions
// see the state from before the Txn.
type Part struct {
	If   []Cond
	Then []Op
	Else Range // read if the part fails, unless it is the zero Range
}

// A Result describes a Txn whose own conditions held.
type Result struct {
	Revision Revision // of its writes, or the current one if it wrote nothing
	Parts    []PartResult
}

// A PartResult is the outcome of one Part.
type PartResult struct {
	Applied bool
	Else    []Item
}

type condKind uint8

const (
	condUnchanged condKind = iota
	condEmpty
	condEqual
	condBelow
)

// A Cond is a condition on the catalog's state.
type Cond struct {
	kind     condKind
	keys     Range
	revision Revision
	value    []byte
}

// Unchanged holds if key was last written at rev, or is absent and rev is zero.
func Unchanged(key string, rev Revision) Cond {
	return Cond{kind: condUnchanged, keys: Key(key), revision: rev}
}

// Empty holds if r has no key.
func Empty(r Range) Cond { return Cond{kind: condEmpty, keys: r} }

// Equal holds if key exists and has exactly this value.
func Equal(key string, value []byte) Cond {
	return Cond{kind: condEqual, keys: Key(key), value: value}
}

// Below holds if key exists and its value sorts before limit, bytewise.
func Below(key string, limit []byte) Cond {
	return Cond{kind: condBelow, keys: Key(key), value: limit}
}

// An Op is a write or a deletion.
type Op struct {
	keys   Range
	value  []byte
	delete bool
}

// Put sets key to value.
func Put(key string, value []byte) Op { return Op{keys: Key(key), value: value} }

// Delete removes every key of r.
func Delete(r Range) Op { return Op{keys: r, delete: true} }

package avroschema

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Two recursive schemas can meet in every pair of their types, each inside the one before.
const (
	// maxCompareDepth bounds the stack. A chain of the most types that a schema may have stays within it.
	maxCompareDepth = 50_000
	// maxCompareWork bounds the types, fields, symbols and aliases that one comparison looks at.
	maxCompareWork = 1_000_000
	// nameBytesPerWork makes a long name count as several.
	nameBytesPerWork = 64
	// indexEntryWork is added for an alias in a union's index, which is kept and not only looked at.
	indexEntryWork = 3
	// maxPathSteps is how much of the way to a problem its message has.
	maxPathSteps = 64
)

var errIntricate = errors.New("the schemas are too intricate to compare")

// promotions has the kinds that can read each kind, beside its own.
var promotions = map[string][]string{
	"int":    {"long", "float", "double"},
	"long":   {"float", "double"},
	"float":  {"double"},
	"string": {"bytes"},
	"bytes":  {"string"},
}

// CanRead returns the first reason why t cannot read every value of writer, or nil.
//
// It follows the specification's schema resolution, but lets a decimal change its precision, as Confluent's
// registry does: the digits are read the same. Another scale would make them another number.
func (t *Type) CanRead(writer *Type) error {
	c := comparison{seen: map[[2]*Type]bool{}, branches: map[*Type]map[string][]*Type{}}
	err := c.compare(t, writer)
	if c.work > maxCompareWork {
		return errIntricate
	}
	return err
}

type comparison struct {
	seen     map[[2]*Type]bool            // the pairs that agree, or are being compared
	branches map[*Type]map[string][]*Type // see branchFor
	path     []string
	depth    int
	work     int
}

// spend counts a look at each of some names, and reports whether the comparison may go on.
func (c *comparison) spend(name string, more ...string) bool {
	c.work += 1 + len(name)/nameBytesPerWork
	for _, other := range more {
		c.work += 1 + len(other)/nameBytesPerWork
	}
	return c.work <= maxCompareWork
}

func (c *comparison) problem(format string, args ...any) error {
	if len(c.path) == 0 {
		return fmt.Errorf(format, args...)
	}
	path := c.path[max(0, len(c.path)-maxPathSteps):]
	return fmt.Errorf("%s: %s", strings.Join(path, "."), fmt.Sprintf(format, args...))
}

func (c *comparison) compareAt(step string, reader, writer *Type) error {
	c.path = append(c.path, step)
	err := c.compare(reader, writer)
	c.path = c.path[:len(c.path)-1]
	return err
}

func (c *comparison) compare(reader, writer *Type) error {
	reader, writer = reader.resolved(), writer.resolved()
	if c.depth >= maxCompareDepth || !c.spend(writer.name, reader.aliases...) {
		return errIntricate
	}
	if c.seen[[2]*Type{reader, writer}] {
		return nil
	}
	c.seen[[2]*Type{reader, writer}] = true
	c.depth++
	defer func() { c.depth-- }()

	switch {
	case writer.kind == "union":
		for _, branch := range writer.branches {
			if err := c.compare(reader, branch); err != nil {
				return err
			}
		}
		return nil
	case reader.kind == "union":
		branch := c.branchFor(reader, writer)
		if branch == nil {
			return c.problem("the reader's union has no branch for the writer's %v", writer)
		}
		return c.compare(branch, writer)
	case slices.Contains(promotions[writer.kind], reader.kind):
		return nil
	case reader.kind != writer.kind || !reader.goesBy(writer.name):
		return c.problem("the reader has %v, and the writer %v", reader, writer)
	}
	return c.compareAlike(reader, writer)
}

// compareAlike is compare for two types of one kind and name.
func (c *comparison) compareAlike(reader, writer *Type) error {
	switch {
	case reader.size != writer.size:
		return c.problem("the reader's fixed has %d bytes, and the writer's %d", reader.size, writer.size)
	case reader.isDecimal && writer.isDecimal && reader.scale != writer.scale:
		return c.problem("the reader's decimal has the scale %d, and the writer's %d", reader.scale, writer.scale)
	case reader.kind == "array":
		return c.compareAt("items", reader.items, writer.items)
	case reader.kind == "map":
		return c.compareAt("values", reader.items, writer.items)
	case reader.kind == "record":
		return c.compareFields(reader, writer)
	case reader.kind == "enum" && !reader.hasDefaultSymbol:
		if !c.spend(reader.name, reader.symbols...) || !c.spend(writer.name, writer.symbols...) {
			return errIntricate
		}
		known := map[string]bool{}
		for _, symbol := range reader.symbols {
			known[symbol] = true
		}
		for _, symbol := range writer.symbols {
			if !known[symbol] {
				return c.problem("the reader's enum lacks the symbol %s, and has no default", symbol)
			}
		}
	}
	return nil
}

func (c *comparison) compareFields(reader, writer *Type) error {
	written := map[string]*field{}
	for _, f := range writer.fields {
		if !c.spend(f.name) {
			return errIntricate
		}
		written[f.name] = f
	}
	for _, f := range reader.fields {
		if !c.spend(f.name, f.aliases...) {
			return errIntricate
		}
		var source *field
		for _, name := range append([]string{f.name}, f.aliases...) {
			if source != nil && written[name] != nil && written[name] != source {
				return c.problem("the writer's fields %s and %s are both the reader's %s", source.name, name, f.name)
			}
			if source == nil {
				source = written[name]
			}
		}
		if source == nil && !f.hasDefault {
			return c.problem("the reader's field %s has no default, and the writer lacks it", f.name)
		}
		if source == nil {
			continue
		}
		if err := c.compareAt(f.name, f.typ, source.typ); err != nil {
			return err
		}
	}
	return nil
}

// branchFor returns the branch of a union that a reader picks for the writer's type, or nil.
func (c *comparison) branchFor(union, writer *Type) *Type {
	// A union may have thousands of branches, so they are found by their kinds, sizes and short names.
	key := func(kind string, size int, name string) string {
		return fmt.Sprint(kind, " ", size, " ", shortName(name))
	}
	index := c.branches[union]
	if index == nil {
		index = map[string][]*Type{}
		for _, branch := range union.branches {
			branch = branch.resolved()
			c.work += indexEntryWork * len(branch.aliases)
			if !c.spend(branch.name, branch.aliases...) {
				return nil // CanRead says why
			}
			for _, name := range append([]string{branch.name}, branch.aliases...) {
				k := key(branch.kind, branch.size, name)
				index[k] = append(index[k], branch)
			}
		}
		c.branches[union] = index
	}

	alike := index[key(writer.kind, writer.size, writer.name)]
	for _, matches := range []func(*Type) bool{
		func(branch *Type) bool { return branch.name == writer.name },
		func(branch *Type) bool { return slices.Contains(branch.aliases, writer.name) },
		func(branch *Type) bool { return branch.goesBy(writer.name) },
	} {
		for _, branch := range alike {
			if !c.spend(branch.name, branch.aliases...) {
				return nil // CanRead says why
			}
			if matches(branch) {
				return branch
			}
		}
	}
	for _, kind := range promotions[writer.kind] {
		if promoted := index[key(kind, 0, "")]; promoted != nil {
			return promoted[0]
		}
	}
	return nil
}

// goesBy reports whether t can stand for a type of some full name. A namespace matters only in an alias.
func (t *Type) goesBy(name string) bool {
	return shortName(t.name) == shortName(name) || slices.Contains(t.aliases, name)
}

// String names t in a message.
func (t *Type) String() string { return strings.TrimSpace(t.kind + " " + t.name) }

package evolve

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// A .proto file does not say which of its messages are produced, and columns for
// all of them would clutter the table. So those that are likely get theirs at once,
// and any other when a value first names it.
//
// Where two messages want one name for different types, neither gets it before a value has
// shown which one is produced. That goes for a message and its own parts too: an Order
// of Items looks just like a Batch of Orders. But once the table has the first message,
// which most files are written for, its later versions do not wait for a part.
//
// That cannot foresee a clash with a later version, and a column never gives up its name. So a
// topic's table asks for Schema.NoGuesses, where a value can add a plan.

// A choice has what it takes to pick the messages of one schema that get plans.
type choice struct {
	layout  *shred.Layout
	schema  shred.Schema
	parts   map[protoreflect.FullName]bool // the types of the file's fields
	earlier map[string]bool                // the messages that have plans: by name, or at format level 1 by index
}

func newChoice(l *shred.Layout, s shred.Schema, messages []indexedMessage) choice {
	c := choice{layout: l, schema: s, parts: map[protoreflect.FullName]bool{}, earlier: map[string]bool{}}
	for _, p := range l.Plans {
		c.earlier[cmp.Or(p.Name, fmt.Sprint(p.Message))] = true
	}
	if len(messages) == 0 {
		return c
	}
	// The first message is no part of its own parts, even if they refer back to it.
	first, withinFirst := messages[0].MessageDescriptor, map[protoreflect.FullName]bool{}
	addParts(withinFirst, first)
	for _, m := range messages {
		for i := range m.Fields().Len() {
			part := m.Fields().Get(i).Message()
			refersBack := part == m.MessageDescriptor || part == first && withinFirst[m.FullName()]
			if part != nil && !refersBack {
				c.parts[part.FullName()] = true
			}
		}
	}
	return c
}

// addParts adds the messages within m, at any depth.
func addParts(parts map[protoreflect.FullName]bool, m protoreflect.MessageDescriptor) {
	for i := range m.Fields().Len() {
		if part := m.Fields().Get(i).Message(); part != nil && !parts[part.FullName()] {
			parts[part.FullName()] = true
			addParts(parts, part)
		}
	}
}

func (c choice) isNamed(index []int) bool {
	return slices.ContainsFunc(c.schema.Messages, func(named []int) bool { return slices.Equal(named, index) })
}

// wasPlanned reports whether the layout has a plan for any version of a message.
func (c choice) wasPlanned(name string, index []int) bool {
	return c.earlier[name] || c.earlier[fmt.Sprint(index)]
}

// candidates returns the messages that values have named, and for a new schema the likely
// ones: those that are no part of another, and those that an earlier version planned. At
// format level 1, where no value can add a plan, the first is one too.
func (c choice) candidates(messages []indexedMessage) (chosen []indexedMessage) {
	isNew := !c.layout.Knows(c.schema.ID)
	for i, m := range messages {
		likely := i == 0 && !c.layout.Extra || !c.parts[m.FullName()] || c.wasPlanned(string(m.FullName()), m.index)
		wanted := isNew && likely || c.isNamed(m.index) && c.layout.LacksMessage(c.schema.ID, m.index)
		if wanted {
			chosen = append(chosen, m)
		}
	}
	return chosen
}

// settle returns those of the candidates' plans that are to be bound now, in that order.
// all has a plan for every message of the file that could get one.
func (c choice) settle(plans, all []shred.Plan) []shred.Plan {
	amongLikely, amongAll := contestedMessages(plans), contestedMessages(all)
	var now, last []shred.Plan
	for _, p := range plans {
		isGuess := len(all) > 1 && !c.isNamed(p.Message) && !c.wasPlanned(p.Name, p.Message)
		if isGuess && c.schema.NoGuesses && c.layout.Extra {
			continue // it waits to be named
		}
		established := slices.Equal(p.Message, []int{0}) && c.wasPlanned(p.Name, p.Message)
		contested := amongLikely[p.Name] || amongAll[p.Name] && !established
		switch {
		case !contested || c.isNamed(p.Message):
			now = append(now, p)
		case c.layout.Extra: // it waits to be named
		case c.parts[protoreflect.FullName(p.Name)]:
			last = append(last, p)
		default:
			now = append(now, p)
		}
	}
	return append(now, last...)
}

// A contender is the first field that wants the column at some path.
type contender struct {
	field     *shred.Field
	under     map[string]*contender
	contested bool // here or further down
}

// contestedMessages reports for each plan, by name, whether another wants one of its columns for something else.
func contestedMessages(plans []shred.Plan) map[string]bool {
	root := new(contender)
	contenders := make([][]*contender, len(plans))
	for i, p := range plans {
		contenders[i] = root.addMembers(p.Root)
	}
	contested := map[string]bool{}
	for i, p := range plans {
		contested[p.Name] = len(plans) > 1 && slices.ContainsFunc(contenders[i], func(c *contender) bool { return c.contested })
	}
	return contested
}

// addMembers returns the contenders for the columns of f's members.
func (parent *contender) addMembers(f *shred.Field) (contenders []*contender) {
	if parent.under == nil && len(f.Fields) > 0 {
		parent.under = map[string]*contender{}
	}
	for _, member := range f.Fields {
		if member.Awkward != nil || len(member.Name) > shred.MaxNameBytes {
			continue
		}
		name := column.FoldCase(member.Name)
		c := cmp.Or(parent.under[name], &contender{field: member})
		parent.under[name] = c

		first, next := c.field.ColumnType(), member.ColumnType()
		if c.field.Name != member.Name || !first.Holds(next) && !next.Holds(first) {
			c.contested = true
		}
		c.addMembers(member)
		parent.contested = parent.contested || c.contested
		contenders = append(contenders, c)
	}
	return contenders
}

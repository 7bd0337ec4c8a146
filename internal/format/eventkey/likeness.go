package eventkey

import (
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// maxShapes bounds the sets of members that a Likeness compares by.
const maxShapes = 16

// maxRenamedMembers bounds the objects that are also compared without their members' names.
const maxRenamedMembers = 12

// A Likeness finds values that are not among some others, but may stand for one of them: 17, "17" and {"id":17} are
// alike, and so are {"id":17} and {"id":17,"region":"eu"}, or that and {"no":17,"region":"eu"}. Only the topic's owner knows whether they are the same key.
type Likeness struct {
	cores   map[string]bool
	objects map[string][]map[string]any // by shapeOf
	shapes  map[string][]string         // the names of their members
	// narrowed has the objects with only the members of a smaller shape, by that. It is filled as such shapes are met.
	narrowed map[string]map[string]bool
	// whole has the objects by their members' values, whatever those are named. short has them by all but any one.
	whole, short map[string][]map[string]any
}

// NewLikeness returns that of some values. It is for one goroutine.
func NewLikeness(values [][]byte) *Likeness {
	l := &Likeness{cores: map[string]bool{}, objects: map[string][]map[string]any{}, shapes: map[string][]string{}, narrowed: map[string]map[string]bool{}}
	l.whole = map[string][]map[string]any{}
	l.short = map[string][]map[string]any{}
	for _, value := range values {
		members, isObject := objectOf(value)
		if all, fewer := bagsOf(members); all != "" {
			l.whole[all] = append(l.whole[all], members)
			for _, bag := range fewer {
				l.short[bag] = append(l.short[bag], members)
			}
		}
		l.cores[string(coreOf(value, members))] = true
		if names, shape := shapeOf(members); isObject && (l.shapes[shape] != nil || len(l.shapes) < maxShapes) {
			l.shapes[shape] = names
			l.objects[shape] = append(l.objects[shape], members)
		}
	}
	return l
}

// Resembles reports whether a value is like one of l's.
func (l *Likeness) Resembles(value []byte) bool {
	members, isObject := objectOf(value)
	if l.cores[string(coreOf(value, members))] {
		return true
	}
	if !isObject || len(members) == 0 {
		return false
	}
	names, _ := shapeOf(members)
	for _, others := range l.shapes {
		fewer := names
		if len(others) < len(names) {
			fewer = others
		}
		if isWithin(fewer, names) && isWithin(fewer, others) && l.narrowedTo(fewer)[narrow(members, fewer)] {
			return true
		}
	}
	return l.mayBeRenamed(members)
}

// mayBeRenamed reports whether one of l's objects has the same values under other names, with up to one member more or fewer.
func (l *Likeness) mayBeRenamed(members map[string]any) bool {
	agrees := func(other map[string]any) bool {
		for name := range members {
			if _, isShared := other[name]; isShared && narrow(members, []string{name}) != narrow(other, []string{name}) {
				return false
			}
		}
		return true
	}
	all, fewer := bagsOf(members)
	hasOne := func(bag string) bool { return slices.ContainsFunc(l.whole[bag], agrees) }
	return hasOne(all) || slices.ContainsFunc(l.short[all], agrees) || slices.ContainsFunc(fewer, hasOne)
}

// bagsOf spells the values of an object's members in order, and again without each one.
func bagsOf(members map[string]any) (all string, fewer []string) {
	if len(members) > maxRenamedMembers {
		return "", nil
	}
	var values []string
	for name := range members {
		values = append(values, narrow(members, []string{name})+"\x00")
	}
	slices.Sort(values)
	for i := 0; i < len(values) && len(values) > 1; i++ {
		fewer = append(fewer, strings.Join(slices.Concat(values[:i], values[i+1:]), ""))
	}
	return strings.Join(values, ""), fewer
}

// ResemblesFramed is Resembles for a key whose schema nobody has. It reads the key as JSON, and as an Avro string.
func (l *Likeness) ResemblesFramed(key, header []byte) bool {
	name, body := shred.NameInKey(key, header)
	if name == (shred.SchemaName{}) {
		return false
	}
	if length, size := binary.Varint(body); size > 0 && length > 0 && length == int64(len(body)-size) && l.Resembles(body[size:]) {
		return true
	}
	isStructured := len(body) > 0 && (body[0] == '"' || body[0] == '{')
	return isStructured && l.Resembles(body)
}

func (l *Likeness) narrowedTo(names []string) map[string]bool {
	shape := strings.Join(names, "\x00")
	if texts, done := l.narrowed[shape]; done {
		return texts
	}
	if len(l.narrowed) == 2*maxShapes {
		clear(l.narrowed)
	}
	texts := map[string]bool{}
	for other, objects := range l.objects {
		if !isWithin(names, l.shapes[other]) {
			continue
		}
		for _, members := range objects {
			texts[narrow(members, names)] = true
		}
	}
	l.narrowed[shape] = texts
	return texts
}

func shapeOf(members map[string]any) (names []string, shape string) {
	names = slices.Sorted(maps.Keys(members))
	return names, strings.Join(names, "\x00")
}

func isWithin(some, all []string) bool {
	return len(some) > 0 && !slices.ContainsFunc(some, func(name string) bool { return !slices.Contains(all, name) })
}

// narrow spells some members' values, so that a number and its digits in quotes are equal.
func narrow(members map[string]any, names []string) string {
	texts := make([]string, len(names))
	for i, name := range names {
		texts[i] = string(valueOfJSON(spell(members[name])))
	}
	return strings.Join(texts, "\x00")
}

// coreOf takes a value out of its quotes, and out of objects that have nothing else.
func coreOf(value []byte, members map[string]any) []byte {
	if len(members) == 1 {
		for _, member := range members {
			inner, _ := member.(map[string]any)
			return coreOf(spell(member), inner)
		}
	}
	if len(value) > 0 && value[0] == '"' && json.Valid(value) {
		return valueOfJSON(value)
	}
	return value
}

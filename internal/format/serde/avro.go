package serde

// The Avro library reads and writes the bytes. Its own JSON is not used: it shows a decimal as
// raw bytes, takes "12.50" for the bytes of one, and drops members that the schema lacks.
//
// Here bytes are base64, decimals are numbers, and times are RFC 3339. A union's value names
// its branch, as in {"long": 5}, unless there is only one beside null.

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/twmb/avro"

	"github.com/tarnhq/tarn/internal/format/avroschema"
	"github.com/tarnhq/tarn/internal/format/shred"
)

type avroCodec struct {
	schema *avro.Schema
	root   *avro.SchemaNode
	named  map[string]*avro.SchemaNode
	// meanings has the definition of each node that is only a name.
	meanings map[*avro.SchemaNode]*avro.SchemaNode
}

func newAvro(text string, references []shred.Reference) (*avroCodec, error) {
	c := &avroCodec{named: map[string]*avro.SchemaNode{}, meanings: map[*avro.SchemaNode]*avro.SchemaNode{}}
	var parser avroschema.Parser
	for _, file := range append(slices.Clone(references), shred.Reference{Text: text}) {
		var err error
		if c.schema, _, err = parser.Parse(file.Text); err != nil {
			return nil, err
		}
		c.root = c.schema.Root()
		c.link(c.root, "")
	}
	return c, nil
}

func (c *avroCodec) link(n *avro.SchemaNode, namespace string) {
	switch n.Type {
	case "null", "boolean", "int", "long", "float", "double", "bytes", "string":
	case "record", "error", "enum", "fixed":
		c.named[nameOf(n)] = n
		for i := range n.Fields {
			c.link(&n.Fields[i].Type, n.Namespace)
		}
	case "array":
		c.link(n.Items, namespace)
	case "map":
		c.link(n.Values, namespace)
	case "union":
		for i := range n.Branches {
			c.link(&n.Branches[i], namespace)
		}
	default:
		c.meanings[n] = cmp.Or(c.named[avroschema.FullName(namespace, n.Type)], c.named[n.Type])
	}
}

func (c *avroCodec) resolve(n *avro.SchemaNode) *avro.SchemaNode { return cmp.Or(c.meanings[n], n) }

// nameOf returns what a union calls a branch.
func nameOf(n *avro.SchemaNode) string {
	switch n.Type {
	case "record", "error", "enum", "fixed":
		return avroschema.FullName(n.Namespace, n.Name)
	}
	return n.Type
}

// branches returns those of a union, but for null.
func (c *avroCodec) branches(union *avro.SchemaNode) (list []*avro.SchemaNode) {
	for i := range union.Branches {
		if union.Branches[i].Type != "null" {
			list = append(list, c.resolve(&union.Branches[i]))
		}
	}
	return list
}

// namedBranch returns nil unless value is an object whose one member has the name of a branch.
func namedBranch(branches []*avro.SchemaNode, value any) (branch *avro.SchemaNode, inner any) {
	object, _ := value.(map[string]any)
	for _, branch := range branches {
		if inner, has := object[nameOf(branch)]; has && len(object) == 1 {
			return branch, inner
		}
	}
	return nil, nil
}

func (c *avroCodec) Decode(value []byte) ([]byte, error) {
	var decoded any
	rest, err := c.schema.Decode(value, &decoded, avro.TaggedUnions())
	if err != nil {
		return nil, err
	}
	if len(rest) > 0 {
		return nil, errors.New("it has more bytes than its schema reads")
	}
	p := printer{avroCodec: c}
	p.encoder = json.NewEncoder(&p.out)
	p.encoder.SetEscapeHTML(false)
	p.print(c.root, decoded)
	return p.out.Bytes(), p.err
}

// A printer writes a record's fields in the schema's order.
type printer struct {
	*avroCodec
	out     bytes.Buffer
	encoder *json.Encoder // to out
	err     error
}

func (p *printer) print(n *avro.SchemaNode, value any) {
	n = p.resolve(n)
	object, isObject := value.(map[string]any)
	list, isList := value.([]any)
	switch {
	case n.Type == "union" && isObject:
		branches := p.branches(n)
		branch, inner := namedBranch(branches, value)
		if branch == nil {
			p.err = errors.New("a union's branch is not known by its name")
		} else if len(branches) == 1 {
			p.print(branch, inner)
		} else {
			p.printEach("{}", 1, func(int) { p.printMember(nameOf(branch), branch, inner) })
		}
	case n.Type == "map" && isObject:
		keys := slices.Sorted(maps.Keys(object))
		p.printEach("{}", len(keys), func(i int) { p.printMember(keys[i], n.Values, object[keys[i]]) })
	case isObject:
		p.printEach("{}", len(n.Fields), func(i int) { p.printMember(n.Fields[i].Name, &n.Fields[i].Type, object[n.Fields[i].Name]) })
	case isList:
		p.printEach("[]", len(list), func(i int) { p.print(n.Items, list[i]) })
	default:
		p.printPlain(plain(n, value))
	}
}

func (p *printer) printEach(brackets string, count int, printOne func(int)) {
	p.out.WriteByte(brackets[0])
	for i := range count {
		if i > 0 {
			p.out.WriteByte(',')
		}
		printOne(i)
	}
	p.out.WriteByte(brackets[1])
}

func (p *printer) printMember(name string, n *avro.SchemaNode, value any) {
	p.printPlain(name)
	p.out.WriteByte(':')
	p.print(n, value)
}

func (p *printer) printPlain(value any) {
	if err := p.encoder.Encode(value); err != nil {
		p.err = err
		return
	}
	p.out.Truncate(p.out.Len() - len("\n"))
}

// plain returns a single value in a form that JSON has.
func plain(n *avro.SchemaNode, value any) any {
	switch v := value.(type) {
	case float32:
		return cmp.Or(nonFinite(float64(v)), value)
	case float64:
		return cmp.Or(nonFinite(v), value)
	case []byte:
		return base64.StdEncoding.EncodeToString(v)
	case *big.Rat:
		digits, _ := v.FloatPrec()
		return json.Number(v.FloatString(max(digits, n.Scale)))
	case time.Time:
		return plainTime(n, v)
	case time.Duration:
		if n.LogicalType == "time-millis" {
			return v.Milliseconds()
		}
		return v.Microseconds()
	case [16]byte:
		return uuid.UUID(v)
	case avro.Duration:
		fixed := v.Bytes()
		return fixed[:]
	}
	return value
}

func nonFinite(v float64) any {
	if math.IsNaN(v) || math.IsInf(v, 0) {
		return strconv.FormatFloat(v, 'g', -1, 64)
	}
	return nil
}

func plainTime(n *avro.SchemaNode, t time.Time) any {
	const secondsPerDay = 24 * 60 * 60
	hasText := 0 <= t.Year() && t.Year() <= 9999
	switch {
	case hasText && n.LogicalType == "date":
		return t.Format(time.DateOnly)
	case hasText:
		return t
	case n.LogicalType == "date":
		return t.Unix() / secondsPerDay
	case strings.HasSuffix(n.LogicalType, "millis"):
		return t.UnixMilli()
	}
	return t.UnixMicro()
}

package query

// DuckDB converts both sides of a comparison to one type, and rounds where it must. Two people's ids can then be equal.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/column"
)

// From these on, a float and a double stand for several integers.
const maxExactFloat, maxExactDouble = 1 << 24, 1 << 53

var (
	integerType = regexp.MustCompile(`^U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)$`)
	plainNumber = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d{1,3})?$`)
	// A parsedType is no number, and has several spellings of one value: 'yes' and '1' are true, and a date ignores a time.
	parsedType  = regexp.MustCompile(`^(BOOLEAN|DATE|TIME[A-Z_ ]*|INTERVAL|UUID)$`)
	writtenCast = regexp.MustCompile(`(?is)^date\s*\(|^(::|(try_)?cast\b.*\bas\s)\s*` +
		`(\w*int\w*|long|short|signed|dec\w*|numeric|float\d?|real|double|bool\w*|logical|date\w*|time\w*|uuid)\b[^:]*$`)
	// These match what a date has no room for, and a timestamp.
	timeOfDay       = regexp.MustCompile(`\d[ T][0:.]*[1-9]`)
	finerThanMicros = regexp.MustCompile(`:\d\d\.\d{6}0*[1-9]`)
)

// casts are the conversions of columns that a statement may make without its writer's knowledge.
type casts struct {
	toDouble, toFloat bool     // of integers and decimals
	fromText          bool     // to numbers
	textTo            []string // each parsedType that text is converted to
}

// An expression is a node of a plan.
type expression struct {
	Type     string
	Alias    string
	Name     struct{ Path []string } `json:"qname"`
	Result   castType                `json:"return_type"`
	At       uint64                  `json:"query_location"`
	Length   uint64                  `json:"query_location_length"`
	Children []expression
}

// text returns the part of the statement that x came from, or "".
func (x expression) text(statement string) string {
	if x.At >= uint64(len(statement)) {
		return ""
	}
	return statement[x.At:min(x.At+x.Length, uint64(len(statement)))]
}

// isCell reports whether x is a typed column of t, or a member of one.
func (x expression) isCell(t *table) bool {
	extracts := slices.Contains(x.Name.Path, "struct_extract") || slices.Contains(x.Name.Path, "array_extract")
	if extracts && len(x.Children) > 0 {
		return x.Children[0].isCell(t)
	}
	c := columnNamed(t.columns, x.Alias)
	return x.Type == "BOUND_REF" && c != nil && !strings.HasPrefix(c.Name, column.OwnPrefix)
}

type castType struct {
	ID   string
	Info struct{ Scale int64 } `json:"type_info"`
}

// castsOf needs stand-ins for the statement's tables. It refuses one that rounds where no row could be checked for that.
func (e *Engine) castsOf(ctx context.Context, t *table, statement string) (found casts, _ error) {
	rows, err := e.conn.QueryContext(ctx, `
		SELECT value::VARCHAR FROM json_tree(json_serialize_plan(`+literal(statement)+`, optimize := false, skip_null := true, skip_empty := true))
		WHERE type = 'OBJECT' AND (value->>'type') = 'OPERATOR_CAST'`)
	if err != nil {
		return found, err
	}
	defer rows.Close()
	for rows.Next() {
		var text []byte
		var cast expression
		if err := rows.Scan(&text); err != nil {
			return found, err
		}
		if err := json.Unmarshal(text, &cast); err != nil {
			return found, err
		}
		for _, child := range cast.Children {
			if err := found.note(cast, child, t, statement); err != nil {
				return found, err
			}
		}
	}
	return found, rows.Err()
}

func (k *casts) note(cast, child expression, t *table, statement string) error {
	from, to := child.Result.ID, cast.Result.ID
	toNumber := integerType.MatchString(to) || slices.Contains([]string{"DECIMAL", "FLOAT", "DOUBLE"}, to)
	// A cast that DuckDB adds has the place of what it converts. Whoever writes one has said what the text means.
	isWritten := writtenCast.MatchString(cast.text(statement)) && cast.text(statement) != child.text(statement)
	switch {
	case child.Type == "VALUE_CONSTANT":
		if cast.Result.rounds(child.text(statement)) {
			return fmt.Errorf("a constant of the condition would be rounded to %s, and could match other people's events; compare text in _kafka_original instead", to)
		}
	case integerType.MatchString(from) || from == "DECIMAL":
		k.toDouble = k.toDouble || to == "DOUBLE"
		k.toFloat = k.toFloat || to == "FLOAT"
	case from != "VARCHAR" || isWritten:
	case toNumber:
		if !child.isCell(t) {
			return errors.New("the condition compares text with a number, so '017' and '16.6' would equal 17; put the number in quotes, or cast the text")
		}
		k.fromText = true
	case parsedType.MatchString(to):
		if !child.isCell(t) {
			return fmt.Errorf("the condition compares text with %s, so different texts would be equal; compare it with text in quotes, or cast it", to)
		}
		if !slices.Contains(k.textTo, to) {
			k.textTo = append(k.textTo, to)
		}
	}
	return nil
}

// rounds reports whether a constant, as it is written, would become another value.
func (t castType) rounds(constant string) bool {
	constant = strings.Trim(constant, "' ")
	switch {
	case t.ID == "DATE":
		return timeOfDay.MatchString(constant)
	case strings.HasPrefix(t.ID, "TIMESTAMP"):
		return finerThanMicros.MatchString(constant)
	case !plainNumber.MatchString(constant):
		return false
	}
	exact, _ := new(big.Rat).SetString(constant)
	if bits := map[string]int{"FLOAT": 32, "DOUBLE": 64}[t.ID]; bits > 0 {
		// A cell stands for the shortest number that rounds to it.
		nearest, _ := strconv.ParseFloat(constant, bits)
		shortest, isFinite := new(big.Rat).SetString(strconv.FormatFloat(nearest, 'e', -1, bits))
		return !isFinite || shortest.Cmp(exact) != 0
	}
	scale := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(t.Info.Scale), nil))
	return (integerType.MatchString(t.ID) || t.ID == "DECIMAL") && !exact.Mul(exact, scale).IsInt()
}

// isRespelled returns the condition under which a cell of text converts to a value that is spelled otherwise.
func (k casts) isRespelled(cell string) string {
	either := []string{"false"}
	if k.fromText { // '017' and '16.6' equal 17
		either = append(either, fmt.Sprintf("TRY_CAST(%[1]s AS DOUBLE) IS NOT NULL AND TRY_CAST(%[1]s AS HUGEINT)::VARCHAR IS DISTINCT FROM %[1]s", cell))
	}
	for _, to := range k.textTo {
		either = append(either, fmt.Sprintf("TRY_CAST(%[1]s AS %[2]s)::VARCHAR <> %[1]s", cell, to))
	}
	return "(" + strings.Join(either, " OR ") + ")"
}

// mayRound returns the condition under which a cell could pass for another value.
func (k casts) mayRound(cell string, c *column.Column) string {
	beyond := func(bound int64) string { return fmt.Sprintf("abs(%s::DOUBLE) >= %d", cell, bound) }
	isExact := c.Kind == column.Int || c.Kind == column.Long || c.Kind == column.Decimal
	item := fmt.Sprint("_kafka_item", c.ID)
	anyOf := func(list string, c *column.Column) string {
		return fmt.Sprintf("len(list_filter(%s, lambda %s: %s)) > 0", list, item, k.mayRound(item, c))
	}
	switch {
	case c.Kind == column.Float, isExact && k.toFloat:
		return beyond(maxExactFloat)
	case c.Kind == column.Double, isExact && k.toDouble:
		return beyond(maxExactDouble)
	case c.Kind == column.String:
		return k.isRespelled(cell)
	case c.Kind == column.List:
		return anyOf(cell, &c.Children[0])
	case c.Kind == column.Map:
		return anyOf("map_values("+cell+")", &c.Children[1])
	case c.Kind == column.Struct:
		members := []string{"false"}
		for i, member := range c.Children {
			members = append(members, k.mayRound("struct_extract("+cell+", "+literal(member.Name)+")", &c.Children[i]))
		}
		return "(" + strings.Join(members, " OR ") + ")"
	}
	return "false"
}

package shred

import (
	"slices"
	"strings"
	"unicode"

	"github.com/tarnhq/tarn/internal/format/column"
)

// NotePaths adds the columns' names to paths, as a binder has them.
func NotePaths(paths map[string]bool, columns []column.Column, parent string) {
	for _, c := range columns {
		path := JoinPath(parent, c.Name)
		paths[path] = true
		NotePaths(paths, c.Children, path)
	}
}

// SameInSQL compares two names as engines do.
func SameInSQL(a, b string) bool { return a == b || column.FoldCase(a) == column.FoldCase(b) }

// reservedNames are engines' own metadata columns. A table with one of them is refused or misread.
// They keep only new columns out: one that a table has already goes on being filled.
var reservedNames = []string{
	"_partition", "_file", "_pos", "_deleted", "_spec_id", "_row_id", "_last_updated_sequence_number", // Spark
	"$partition", "$path", "$file_modified_time", "$row_id", "$last_updated_sequence_number", // Trino
	"__filename", "__fragment_index", "__batch_index", "__last_in_fragment", // PyArrow, and so PyIceberg
}

// How keys that are really data, such as ids, are told from the names of fields.
const (
	// A name with this many digits looks like data.
	dataDigits = 5
	// Such a name is a field all the same if half of the rows have it, and this many.
	SteadyRows = 8
	// An object is flooded if more rows than this each bring a key that no other row has.
	floodRows = 64
)

// CanInfer reports whether Infer may still add to l. Once a table has a schema, only schemas add columns.
func (l Layout) CanInfer() bool { return l.Extra && !l.Whole && len(l.Plans) == 0 && !l.LostCarried() }

// JoinPath adds a name, in one case, to a dotted path.
func JoinPath(path, name string) string {
	if path == "" {
		return column.FoldCase(name)
	}
	return path + "." + column.FoldCase(name)
}

// IsIDName accepts such names as id, order_id, orderId and order_ids.
func IsIDName(name string) bool {
	name = strings.TrimSuffix(name, "s")
	lastWord := name[strings.LastIndexAny(name, "_-. ")+1:]
	return strings.EqualFold(lastWord, "id") || strings.HasSuffix(name, "Id") || strings.HasSuffix(name, "ID") && name != strings.ToUpper(name)
}

// IsColumnName reports whether engines can take a column of this name.
func IsColumnName(name string, topLevel bool) bool {
	lower := column.FoldCase(name)
	reserved := topLevel && (strings.HasPrefix(lower, column.OwnPrefix) || slices.Contains(reservedNames, lower))
	unspeakable := strings.ContainsAny(name, `"\`+"\ufffd") || strings.ContainsFunc(name, unicode.IsControl)
	blank := strings.TrimSpace(name) == "" // Flink refuses the whole table
	return !blank && !reserved && !unspeakable
}

// IsNumeric reports whether a member's name is such as 1043, user83921 or a UUID.
func IsNumeric(name string) bool {
	digits := 0
	for i := range len(name) {
		if isDigit(name[i]) {
			digits++
		}
	}
	return digits >= dataDigits || digits > 0 && !strings.ContainsFunc(name, unicode.IsLetter)
}

// IsFlooded reports whether an object's keys are too many and too rare to be fields.
func IsFlooded(object *Sighting) bool {
	rows := map[int]bool{}
	for _, m := range object.Members {
		if m.Rows == 1 {
			rows[m.firstRow] = true
		}
	}
	return object.flooded || len(rows) > floodRows
}

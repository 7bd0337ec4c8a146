package column

import (
	"fmt"
	"strings"
)

// Iceberg finds a column by its full name: its own and those around it, with dots between.
// Engines refuse a whole table in which two columns have the same, and most of them ignore case.

// IncompleteSuffix marks a column that some rows lack.
const IncompleteSuffix = "_incomplete"

// FoldCase makes alike all names that any engine takes for one. Java, for instance, lowers
// İ to an i with a combining dot and a final Σ to ς, and then refuses the whole table.
func FoldCase(name string) string {
	return strings.ReplaceAll(strings.ToLower(strings.ToUpper(name)), "\u0307", "")
}

// Distinct returns a copy of columns in which no two have the same full name, and the full names
// that it has taken away. Such a column gets its id after its name.
//
// Of a column "a.b" and the member b of a, the outer one keeps the name. Of two in one struct
// neither does, since nothing tells which of them a query would mean.
func Distinct(columns []Column) (distinct []Column, renamed []string) {
	type siblings struct {
		prefix  string
		columns []Column
	}
	distinct = Clone(columns)
	taken := map[string]bool{}
	for queue := []siblings{{"", distinct}}; len(queue) > 0; queue = queue[1:] {
		s := queue[0]
		uses := map[string]int{}
		for _, c := range s.columns {
			uses[FoldCase(s.prefix+c.Name)]++
		}
		for i := range s.columns {
			c := &s.columns[i]
			full := FoldCase(s.prefix + c.Name)
			if taken[full] || uses[full] > 1 {
				renamed = append(renamed, s.prefix+c.Name)
				for taken[full] || uses[full] > 0 {
					c.Name = fmt.Sprint(c.Name, "_", c.ID)
					full = FoldCase(s.prefix + c.Name)
				}
			}
			taken[full] = true
			if c.Nested() {
				queue = append(queue, siblings{s.prefix + c.Name + ".", c.Children})
			}
		}
	}
	return distinct, renamed
}

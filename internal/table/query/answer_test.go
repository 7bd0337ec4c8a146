package query

import (
	"database/sql"
	"strings"
	"testing"
)

// printed is an Output with a line for the names, and one for each row.
type printed []string

func (p *printed) Columns(names []string) error {
	*p = append(*p, strings.Join(names, " "))
	return nil
}

func (p *printed) Row(values []sql.NullString) error {
	var line []string
	for _, v := range values {
		line = append(line, v.String)
	}
	return p.Columns(line)
}

func TestNoStatementPrintsAValueAsTheDriverHoldsIt(t *testing.T) {
	e, err := Open(t.Context(), Config{Dir: t.TempDir(), Threads: 1})
	must(t, err)
	defer e.Close()
	const id = "5f0c21aa-0000-4000-8000-0000000000ff"
	const merge = "MERGE INTO mine USING (SELECT 1 AS k) ON n >= k WHEN MATCHED THEN UPDATE SET n = n + 1 RETURNING "
	for _, step := range []struct{ sql, want string }{
		{"CREATE TABLE mine AS SELECT 1 AS n, '" + id + "'::UUID AS u, [1.5] AS l, DATE '2020-01-02' AS d", ""},
		{"CREATE MACRO all_mine() AS TABLE FROM mine", ""},
		{"CALL all_mine()", `n u l d|1 "` + id + `" [1.5] "2020-01-02"`},

		{`PREPARE "Some" /* of them */ AS -- all` + "\nSELECT u, d, $1 AS given FROM mine WHERE n = $1", ""},
		{`EXECUTE "some"(1)`, `u d given|"` + id + `" "2020-01-02" 1`},
		{`DEALLOCATE "some"`, ""},
		{`EXECUTE "some"(1)`, "error"},
		{"PREPARE change AS UPDATE mine SET n = $n RETURNING n, l", ""},
		{"EXECUTE change(n := 2)", "n l|2 [1.5]"},
		{"PREPARE change AS UPDATE mine SET n = 3", ""},
		{"EXECUTE change", "Count|1"},

		{merge + "u", "error"},
		{merge + "n, u::VARCHAR AS u", `n u|4 "` + id + `"`}, // the one before was rolled back
	} {
		var got printed
		if _, err := e.Run(t.Context(), Request{SQL: step.sql, JSON: true}, &got); err != nil {
			t.Log(err)
			got = append(got, "error")
		}
		if strings.Join(got, "|") != step.want {
			t.Errorf("%s printed %q, want %s", step.sql, got, step.want)
		}
	}
}

package query

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/duckdb/duckdb-go/v2"
)

// blindOptimizers move filters without looking at any data. The others would
// see that the tables are empty, and drop their scans.
const blindOptimizers = "'expression_rewriter', 'filter_pushdown', 'cte_inlining', 'cte_filter_pusher'"

// An operator is one node of the output of EXPLAIN.
type operator struct {
	Children []operator
	Info     struct{ Table, Filters lines } `json:"extra_info"`
}

// lines is a text that EXPLAIN splits into a list if it has more than one line.
type lines string

func (l *lines) UnmarshalJSON(data []byte) error {
	var list []string
	if json.Unmarshal(data, &list) == nil {
		*l = lines(strings.Join(list, "\n"))
		return nil
	}
	return json.Unmarshal(data, (*string)(l))
}

// plan finds each table's scans. Where it cannot tell, all files are read.
func (s *Session) plan(ctx context.Context, statement string, tables []*table) error {
	pivots := slices.ContainsFunc(tokens(statement), func(word string) bool { return strings.EqualFold(word, "pivot") })
	plan, err := s.explain(ctx, statement)
	if err == nil && !pivots && assignScans(plan, tables) {
		return nil
	}
	// Report a mistake now, and not after fetching everything. But the columns
	// of a pivot come from its rows, so it cannot be bound without them.
	if !pivots && errorIs(err, duckdb.ErrorTypeBinder, duckdb.ErrorTypeCatalog) {
		return err
	}
	var mistyped bool
	if err := s.exec(ctx, "ROLLBACK; BEGIN; RESET disabled_optimizers"); err != nil {
		return err
	}
	const parse = "SELECT coalesce(json_serialize_sql(?::VARCHAR)->>'error_type' = 'parser', false)"
	if err := s.conn.QueryRowContext(ctx, parse, statement).Scan(&mistyped); err != nil || mistyped {
		return err // with no scans nothing is fetched, and the run reports it
	}
	for _, t := range tables {
		t.scans = []filter{everything}
	}
	return nil
}

func (s *Session) explain(ctx context.Context, statement string) (plan []operator, err error) {
	var others, kind, text string
	err = s.conn.QueryRowContext(ctx, "SELECT string_agg(name, ',') FROM duckdb_optimizers() WHERE name NOT IN ("+blindOptimizers+")").Scan(&others)
	if err != nil {
		return nil, err
	}
	if err := s.exec(ctx, "SET disabled_optimizers = %s", quoteText(others)); err != nil {
		return nil, err
	}
	err = s.conn.QueryRowContext(ctx, "EXPLAIN (FORMAT json)\n"+statement).Scan(&kind, &text)
	if reset := s.exec(context.WithoutCancel(ctx), "RESET disabled_optimizers"); err == nil {
		err = reset
	}
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal([]byte(text), &plan)
	return plan, err
}

// assignScans reports false if it meets a table's name in a form that it does not know.
func assignScans(plan []operator, tables []*table) bool {
	for _, op := range plan {
		if !assignScans(op.Children, tables) {
			return false
		}
		if op.Info.Table == "" {
			continue
		}
		path := tokens(string(op.Info.Table)) // database.schema.table
		if len(path) != 5 {
			return false
		}
		namespace, _ := unquote(path[2], `"`)
		name, _ := unquote(path[4], `"`)
		if i := slices.IndexFunc(tables, func(t *table) bool { return t.namespace == namespace && t.name == name }); i >= 0 {
			tables[i].scans = append(tables[i].scans, parseFilter(string(op.Info.Filters), tables[i].columns))
		} else if namespace == "live" || namespace == "tables" {
			return false
		}
	}
	return true
}

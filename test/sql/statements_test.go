package sql

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/table/query"
	"github.com/tarnhq/tarn/test/harness"
)

func TestEveryStatementThatHasRowsPrintsThem(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	for script, want := range map[string]string{
		"\ufeffSELECT 42 AS n;":         "n\n42\n",
		"\u200bSELECT 42 AS \"Count\";": "Count\n42\n",
		"CREATE TABLE mine (n INT); INSERT INTO mine VALUES (42) RETURNING n;":                                    "n\n42\n",
		"CREATE TABLE mine (\"Count\" INT); INSERT INTO mine VALUES (42) RETURNING *;":                            "Count\n42\n",
		"CREATE TABLE mine (n INT); WITH a(n) AS (SELECT 42), b AS (FROM a) INSERT INTO mine FROM b RETURNING n;": "n\n42\n",
		"WITH a AS (SELECT 42 AS n), update AS (FROM a) SELECT (n) AS delete FROM update;":                        "delete\n42\n",
		"CREATE TABLE mine (s TEXT); INSERT INTO mine VALUES ('returning'); SET threads = 1; DROP TABLE mine;":    "",
	} {
		cmd := c.Command("sql", "--format", "csv")
		cmd.Stdin = strings.NewReader(script)
		if got := harness.Output(t, cmd); got != want {
			t.Errorf("%q printed %q, want %q", script, got, want)
		}
	}
}

func TestATopicIsFoundThoughItIsNamedLikeAFileOrIsPivotedIntoATable(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	harness.Must(t, c.Feed("orders.json", 1).Send(3))
	harness.Must(t, c.Feed("json", 1).Send(2))
	dir := t.TempDir()
	for _, name := range []string{"orders.json", "other.json", "live.json"} {
		harness.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(`{"n":1}`), 0o600))
	}

	s := open(t, c, query.Config{})
	s.ask("SET file_search_path = '" + dir + "'")
	s.want(`SELECT count(*) FROM "orders.json"`, "3")
	s.want(`SELECT (SELECT count(*) FROM live."orders.json"), (SELECT count(*) <= 3 FROM tables."orders.json")`, "3|true")
	s.want(`SELECT count(*) FROM 'orders.json'`, "1")
	s.want(`SELECT count(*) FROM "other.json"`, "1")

	s.ask(`CREATE TABLE counts AS PIVOT orders_json ON _kafka_partition USING count(*) GROUP BY _kafka_error`)
	s.want(`SELECT sum("0") FROM counts`, "3")

	const pivot = `PIVOT orders_json ON _kafka_partition USING count(*) GROUP BY _kafka_error`
	s.ask(`INSERT INTO counts ` + pivot)
	s.ask(`CREATE TABLE "my counts" AS ` + pivot)
	s.ask(`COPY (` + pivot + `) TO '` + filepath.Join(dir, "counts.csv") + `'`)
	s.want(`SELECT (SELECT sum("0") FROM counts), (SELECT "0" FROM "my counts"), (SELECT "0" FROM 'counts.csv')`, "6|3|3")

	s.want(`SELECT (SELECT count(*) FROM live.json), (SELECT count(*) FROM 'live.json'), (SELECT count(*) <= 2 FROM tables.json)`, "2|1|true")
	s.want(`SELECT 'orders.json', count(*) FROM "orders.json"`, "orders.json|3")
	s.want(`SELECT count(*) FROM "orders.json", './orders.json' file`, "3")
	s.want(`PIVOT (SELECT 'orders_json' label FROM "orders_json") ON label USING count(*)`, "3")
	for _, both := range []string{
		`SELECT count(*) FROM "orders.json", 'orders.json' file`,
		`SELECT count(*) FROM "ORDERS.json", 'orders.json' file`,
		`SELECT count(*) FROM (FROM "orders.json" UNION ALL BY NAME FROM 'orders.json')`,
		`PIVOT (SELECT 'a' s FROM "orders.json" UNION ALL SELECT 'b' FROM 'orders.json') ON s USING count(*)`,
	} {
		if _, _, err := s.try(both); err == nil || !strings.Contains(strings.ToLower(err.Error()), `'./orders.json'`) {
			t.Errorf("%s, with both the topic and the file, gave %v", both, err)
		}
	}

	// The table may not have the events yet.
	s.ask(`USE tables`)
	s.want(`SELECT count(_kafka_offset) <= 3 FROM "orders.json"`, "true")
	s.want(`SELECT count(*) FROM live."orders.json"`, "3")
	s.want(`SELECT count(n) FROM 'orders.json'`, "1")
	s.want(`SELECT (SELECT count(*) FROM live.json), (SELECT count(n) FROM 'live.json')`, "2|1")
	for _, topic := range []string{`"orders.json"`, `tables."orders.json"`} {
		if _, _, err := s.try(`FROM 'orders.json' file, ` + topic); err == nil || !strings.Contains(err.Error(), `'./orders.json'`) {
			t.Errorf("after USE, %s beside the file gave %v", topic, err)
		}
	}
}

func TestAViewFindsATopicThatIsNamedLikeAFile(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	harness.Must(t, c.Feed("orders.json", 1).Send(3))
	dir := t.TempDir()
	harness.Must(t, os.WriteFile(filepath.Join(dir, "orders.json"), []byte(`{"n":1}`), 0o600))

	s := open(t, c, query.Config{})
	s.ask("SET file_search_path = '" + dir + "'")
	s.ask(`CREATE VIEW counted AS SELECT count(*) FROM "orders.json"`)
	s.ask(`CREATE TEMP VIEW "Outer one" AS FROM main.counted`)
	s.ask(`CREATE MACRO main.n() AS (SELECT count(*) FROM "orders.json")`)
	s.ask(`CREATE MACRO IF NOT EXISTS n() AS 0`)
	s.ask(`CREATE MACRO rows_of() AS TABLE FROM "orders.json"`)
	s.ask(`PREPARE p AS SELECT count(*) FROM "orders.json"`)
	s.ask(`CREATE VIEW file AS SELECT count(*) FROM 'orders.json'`)
	for _, statement := range []string{`FROM counted`, `FROM "outer ONE"`, `SELECT n()`, `SELECT count(*) FROM rows_of()`, `EXECUTE p`, `FROM query('FROM counted')`} {
		s.want(statement, "3")
	}
	s.want(`FROM file`, "1")
	s.want(`SELECT count(*) FROM 'orders.json'`, "1")

	for _, both := range []string{`FROM counted, file`, `FROM counted, 'orders.json'`, `FROM "orders.json", file`} {
		if _, _, err := s.try(both); err == nil || !strings.Contains(err.Error(), `'./orders.json'`) {
			t.Errorf("%s, with both the topic and the file, gave %v", both, err)
		}
	}
	s.ask(`CREATE OR REPLACE VIEW file AS SELECT count(*) FROM './orders.json'`)
	s.want(`FROM counted, file`, "3|1")

	s.ask(`ALTER VIEW counted RENAME TO renamed`)
	s.ask(`CREATE VIEW counted AS SELECT count(*) FROM 'orders.json'`)
	s.want(`FROM renamed`, "3")
	s.want(`FROM counted`, "1")
}

func TestATopicHidesABuiltInViewOfItsName(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	for _, name := range []string{"pg-type", "sqlite_master", "duckdb_tables"} {
		harness.Must(t, c.Feed(name, 1).Send(3))
	}
	s := open(t, c, query.Config{})
	s.ask(`CREATE VIEW v AS FROM pg_type`)
	for _, source := range []string{`pg_type`, `"SQLite_master"`, `duckdb_tables`, `live.pg_type`, `v`, `query_table('pg_type')`, `query('FROM pg_type')`, `query('(SELECT 1)'), pg_type`} {
		s.want(`SELECT count(_kafka_offset) FROM `+source, "3")
	}
	s.ask(`CREATE MACRO f(x) AS x + 1`)
	s.want(`SELECT f(count(*)) FROM pg_type`, "4")
	s.want(`SELECT count(typname) > 3 FROM pg_catalog.pg_type`, "true")
	s.want(`SELECT count(name) > 3 FROM pg_settings`, "true")
	s.want(`SELECT count(*) FROM duckdb_tables()`, "0")

	// The table may not have the events yet.
	s.ask(`USE tables`)
	for _, source := range []string{`pg_type`, `"SQLite_master"`, `live.pg_type`, `main.v`, `query_table('pg_type')`} {
		s.want(`SELECT count(_kafka_offset) <= 3 FROM `+source, "true")
	}
	s.want(`SELECT count(typname) > 3 FROM pg_catalog.pg_type`, "true")
	s.want(`SELECT count(name) > 3 FROM pg_settings`, "true")
}

func TestAComputedNameFindsATopicThatIsNamedLikeABuiltInView(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	harness.Must(t, c.Feed("pg_type", 1).Send(3))
	s := open(t, c, query.Config{})
	s.ask(`SET VARIABLE source = 'pg_' || 'type'`)
	s.ask(`CREATE MACRO rows_of(name) AS TABLE FROM query_table(name)`)
	for _, source := range []string{`query_table(getvariable('source'))`, `query('FROM pg_' || 'type')`, `query_table(['pg_type'])`, `rows_of('pg_type')`} {
		s.want(`SELECT count(*) FROM `+source, "3")
	}
	s.want(`SELECT count(name) > 3 FROM query_table('pg_' || 'settings')`, "true")
}

func TestAPivotFindsItsTopicsInAnyStatement(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	harness.Must(t, c.Feed("orders", 1).Send(3))
	harness.Must(t, c.Feed("visits", 1).Send(2))
	pivot := func(source string) string {
		return `PIVOT (SELECT 1 AS k, _kafka_partition FROM ` + source + `) ON _kafka_partition USING count(*) GROUP BY k`
	}

	s := open(t, c, query.Config{})
	s.ask(`CREATE TABLE größe AS ` + pivot("orders"))
	s.want(`FROM größe`, "1|3")
	s.want(`INSERT INTO größe `+pivot("visits")+` RETURNING *`, "1|2")
	s.ask(`WITH p AS (` + pivot("orders JOIN visits USING (_kafka_partition)") + `) INSERT INTO größe FROM p`)
	s.want(`SELECT count(*), sum("0") FROM größe`, "3|11")

	s.ask(`CREATE TABLE counts (k INT PRIMARY KEY, n INT)`)
	for source, want := range map[string]string{"orders": "1|3", "visits": "1|2"} {
		s.ask(`INSERT INTO counts ` + pivot(source) + ` ON CONFLICT DO UPDATE SET n = excluded.n`)
		s.want(`FROM counts`, want)
	}
	for _, source := range []string{"absent", "main.orders"} {
		if _, _, err := s.try(`INSERT INTO größe ` + pivot(source) + ` RETURNING *`); err == nil {
			t.Errorf("a pivot of %s gave no error", source)
		}
	}
}

func TestValuesArePrintedAsTheirTypesAsk(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	const id, half = "5f0c21aa-0000-4000-8000-0000000000ff", "0.5000000000000000"
	const table = "CREATE TABLE mine AS SELECT 1 AS n, '" + id + "'::UUID AS u, [1.5] AS l, DATE '2020-01-02' AS d; "
	const row = `[{"n":1,"u":"` + id + `","l":[1.5],"d":"2020-01-02"}]`
	for script, want := range map[string]string{
		"SELECT 0.5::DECIMAL(16,16) AS a, -a AS b":                    `[{"a":` + half + `,"b":-` + half + `}]`,
		`SELECT {'s': '\" .5', 'l': [0.5::DECIMAL(16,16)]} AS nested`: `[{"nested":{"s":"\\\" .5","l":[` + half + `]}}]`,
		table + "INSERT INTO mine SELECT * FROM mine RETURNING *":     row,
		table + "UPDATE mine SET n = 1 RETURNING * -- all":            row,
		table + "DELETE FROM mine RETURNING *; FROM mine":             row + "\n[]",
	} {
		if got := c.Run("sql", "--format", "json", script); got != want+"\n" {
			t.Errorf("%s printed %s, want %s", script, got, want)
		}
	}
}

package sql

import (
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestEveryStatementThatHasRowsPrintsThem(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	for script, want := range map[string]string{
		"\ufeffSELECT 42 AS n;":         "n\n42\n",
		"\u200bSELECT 42 AS \"Count\";": "Count\n42\n",
		"CREATE TABLE mine (n INT); INSERT INTO mine VALUES (42) RETURNING n;":                                 "n\n42\n",
		"CREATE TABLE mine (\"Count\" INT); INSERT INTO mine VALUES (42) RETURNING *;":                         "Count\n42\n",
		"CREATE TABLE mine (s TEXT); INSERT INTO mine VALUES ('returning'); SET threads = 1; DROP TABLE mine;": "",
	} {
		cmd := c.Command("sql", "--format", "csv")
		cmd.Stdin = strings.NewReader(script)
		if got := harness.Output(t, cmd); got != want {
			t.Errorf("%q printed %q, want %q", script, got, want)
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

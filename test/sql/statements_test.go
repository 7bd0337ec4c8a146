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

package estate

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

// awaitSameRows waits until some expressions give the same text over latest as over the table payments.
// Each is for both engines, or else a pair: Postgres's, and DuckDB's.
func awaitSameRows(t *testing.T, c *harness.Cluster, db *postgres, expressions ...[]string) {
	listing := func(engine int) string {
		var cells []string
		for _, e := range expressions {
			cells = append(cells, "coalesce(("+e[min(engine, len(e)-1)]+")::text, 'null')")
		}
		return "SELECT string_agg(id || '|' || " + strings.Join(cells, " || '|' || ") + ", '/' ORDER BY id) AS listing FROM "
	}
	want := strings.TrimSpace(db.run(listing(0) + "payments"))
	harness.Eventually(t, func() error {
		out, err := c.Command("sql", "--format", "csv", listing(1)+"(SELECT unnest(payload.after) FROM latest.bank_public_payments)").CombinedOutput()
		if err != nil || !strings.Contains(string(out), "listing\n"+want+"\n") {
			return errors.Join(fmt.Errorf("latest has\n%s\nand Postgres\n%s", out, want), err)
		}
		return nil
	})
}

func TestLatestOfDebeziumsDefaultJSONHasThePostgresTablesTypesAsItIsAltered(t *testing.T) {
	const topic = "bank.public.payments"
	c := startTarn(t)
	harness.NeedSQL(t)
	c.CreateTopic(topic, 3, "table.latest=true")
	w := startWorker(t, c.Info().Kafka, "plugin.path="+filepath.Join(harness.Installed(t, "estate"), "debezium"))
	db := startPostgres(t)
	db.run(`CREATE TABLE payments (id int PRIMARY KEY, amount numeric(10,2), wide numeric(30,4), free numeric, vast numeric(50,3),
		due date, seen timestamp, seen_ms timestamp(3), zoned timestamptz, clock time, rate real, ratio double precision,
		tries smallint, paid boolean, receipt bytea, parts numeric(6,1)[], state text NOT NULL DEFAULT 'new', note text)`)
	insert := func(first, last int) {
		db.run(fmt.Sprintf(`INSERT INTO payments (id, amount, wide, free, vast, due, seen, seen_ms, zoned, clock, rate, ratio, tries, paid, receipt, parts)
			SELECT n, 12.5 * (3 - n), 1e24 / n, round(1.0 / n, n), -1e44 / n, date '1969-12-29' + n, timestamp '2024-03-01 10:15:30.123456' + n * interval '1 day',
			'1950-01-01 00:00:00.125', '2024-03-01 10:15:30.000001+02', time '23:59:58.000001' + n * interval '1 s', n + 0.1, 1.0 / n, -n, n > 2,
			decode(md5(n::text), 'hex'), ARRAY[n + 0.5, -n] FROM generate_series(%d, %d) n`, first, last))
	}
	insert(1, 8)
	db.run("INSERT INTO payments (id) VALUES (100)")
	w.addConnector("bank", map[string]string{
		"connector.class": "io.debezium.connector.postgresql.PostgresConnector", "plugin.name": "pgoutput", "topic.prefix": "bank",
		"database.hostname": "127.0.0.1", "database.port": db.port, "database.user": "postgres", "database.dbname": "postgres",
	})

	// Sums and differences fail on a column of the wrong type.
	columns := [][]string{
		{"amount + amount"}, {"wide"}, {"vast"}, {"due + 1"}, {"seen + interval '1 hour'"}, {"seen_ms"}, {"tries"}, {"NOT paid"}, {"state"},
		{"(extract(epoch FROM zoned) * 1000000)::bigint", "epoch_us(zoned)"}, {"clock", "clock::time"},
		{"trim_scale(free)", "free"}, // Debezium drops the last zeros where a column has no scale
		{"rate::double precision"}, {"round(ratio * 1e15)::bigint"}, {"md5(receipt)"}, {"parts[1] + parts[2]"},
	}
	awaitSameRows(t, c, db, append(columns, []string{"note"})...)

	insert(9, 12)
	db.run("UPDATE payments SET amount = -0.01, state = 'paid', note = 'late' WHERE id % 3 = 0; DELETE FROM payments WHERE id % 4 = 1")
	awaitSameRows(t, c, db, append(columns, []string{"note"})...)

	// Postgres sends no event for the rows that an ALTER leaves behind, so their cells must be converted.
	db.run(`ALTER TABLE payments ALTER amount TYPE numeric(20,4), ALTER tries TYPE bigint, ALTER seen_ms TYPE timestamp(6),
		ALTER rate TYPE double precision, ADD fee numeric(4,3), DROP note`)
	insert(13, 16)
	db.run("UPDATE payments SET amount = 1234567890123.4567, tries = 1e15, fee = 0.125 WHERE id IN (2, 14); DELETE FROM payments WHERE id IN (3, 15)")
	awaitSameRows(t, c, db, append(columns, []string{"fee * 2"})...)

	const untyped = "SELECT 'untyped ' || count(*) FILTER (_kafka_value IS NOT NULL OR _kafka_extra IS NOT NULL) FROM bank_public_payments"
	if out := harness.Output(t, c.Command("sql", "--format", "csv", untyped)); !strings.Contains(out, "untyped 0\n") {
		t.Errorf("some events are not wholly in columns: %s", out)
	}
	check(t, c)
}

package sql

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/table/query"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const (
	waves      = 4
	waveEvents = 50
	// The later schema widens n, and adds a field at each depth.
	parcelSchema = `{"type": "record", "name": "Parcel", "fields": [
		{"name": "n", "type": "%s"},
		{"name": "f", "type": "float"},
		{"name": "g", "type": "double"},
		{"name": "s", "type": ["null", "string"]},
		{"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 9, "scale": 2}},
		{"name": "due", "type": {"type": "int", "logicalType": "date"}},
		{"name": "place", "type": {"type": "record", "name": "Place", "fields": [{"name": "x", "type": "%[1]s"}%[2]s]}},
		{"name": "stops", "type": {"type": "array", "items": "Place"}}%[2]s]}`
	addedField = `, {"name": "added", "type": ["null", "int"], "default": null}`
)

// parcel returns the Avro for event i of all the waves. n runs from -100 to 99.
func parcel(schemaID, i int, later bool) []byte {
	n, wave := int64(i-100), i/waveEvents
	b := binary.AppendVarint(binary.BigEndian.AppendUint32([]byte{0}, uint32(schemaID)), n)
	f := float64(n) / 10
	if i == 120 {
		f = math.NaN()
	}
	b = binary.LittleEndian.AppendUint32(b, math.Float32bits(float32(f)))
	b = binary.LittleEndian.AppendUint64(b, math.Float64bits(f))
	// Only the second wave has nulls, and the last has strings longer than a bound.
	if s := fmt.Sprintf([]string{"A%02d", "b%02d", "é%02d", "😀 and a long way on %02d"}[wave], i%waveEvents); wave == 1 && i%2 == 0 {
		b = append(b, 0)
	} else {
		b = append(binary.AppendVarint(append(b, 2), int64(len(s))), s...)
	}
	b = binary.AppendVarint(binary.BigEndian.AppendUint16(append(b, 4), uint16(n*25)), n)
	added := func(b []byte) []byte {
		if later {
			return binary.AppendVarint(append(b, 2), n)
		}
		return b
	}
	place := func(b []byte) []byte { return added(binary.AppendVarint(b, -n)) }
	return added(append(place(append(place(b), 2)), 0))
}

// parcels returns a session on a table that has at least one file for each wave,
// two waves for each schema, and a local table with the same rows, "plain".
func parcels(t *testing.T) session {
	c := harness.Start(t, harness.Options{Compactors: 1, StoreProfile: "none"}) // for hundreds of queries
	c.CreateTopic("parcels", 1)
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	s, client := open(t, c, query.Config{}), c.Client()
	for wave := range waves {
		later, schema := wave >= 2, fmt.Sprintf(parcelSchema, "int", "")
		if later {
			schema = fmt.Sprintf(parcelSchema, "long", addedField)
		}
		id, err := registry.RegisterSchema(t.Context(), "parcels-value", sr.Schema{Schema: schema}, -1, -1)
		harness.Must(t, err)
		var records []*kgo.Record
		for i := wave * waveEvents; i < (wave+1)*waveEvents; i++ {
			records = append(records, &kgo.Record{Topic: "parcels", Value: parcel(id, i, later), Timestamp: time.Now()})
		}
		if wave == waves-1 {
			records[0].Timestamp = time.Now().Add(-24 * time.Hour)
			c.Kill("compactor-0") // so the last wave is the tail
		}
		harness.Must(t, client.ProduceSync(t.Context(), records...).FirstErr())
		if wave < waves-1 {
			s.await("parcels", (wave+1)*waveEvents)
		}
	}
	s.ask("CREATE TABLE plain AS FROM parcels")
	return s
}

func TestPruningAndSchemaChanges(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	whole := parcels(t)
	run := func(name string, test func(session)) {
		t.Run(name, func(t *testing.T) { test(session{whole.Engine, t}) })
	}

	run("old files take the new schema", func(s session) {
		s.want("SELECT count(*), sum(n), count(added), count(place.added), count(_kafka_error) FROM parcels", "200|-100|100|100|0")
		s.want("SELECT typeof(n), f, s, price, due, place, stops, added FROM parcels WHERE n IN (-95, 5) ORDER BY n",
			"BIGINT|-9.5|A05|-23.75|1969-09-28|{'x': 95, 'added': NULL}|[{'x': 95, 'added': NULL}]|NULL\n"+
				"BIGINT|0.5|é05|1.25|1970-01-06|{'x': -5, 'added': 5}|[{'x': -5, 'added': 5}]|5")
		s.want("SELECT typeof(n), place.added, added FROM parcels WHERE n = -95", "BIGINT|NULL|NULL")
	})

	run("files are skipped", func(s session) {
		for _, condition := range []string{
			"n = 7", "n < -60", "n IN (1, 5, 9)", "n = 1 OR n = 70", "n + 1 > 90", "f > 9", "g > 9", "s = 'b01'", "s LIKE 'é%'", "s IS NULL",
			"price BETWEEN -1 AND -0.5", "due > DATE '1970-03-01'", "place.x > 60", "_kafka_offset >= 150",
			"_kafka_timestamp < now() - INTERVAL 12 HOURS",
		} {
			if answer, work := s.ask("SELECT count(*) FROM parcels WHERE " + condition); answer == "0" || work.SkippedFiles < 2 {
				s.t.Errorf("where %s: %s rows, %+v", condition, answer, work)
			}
		}
		for statement, files := range map[string]int{
			"FROM parcels LIMIT 1": 1, "DESCRIBE parcels": 0, "FROM parcels WHERE _kafka_commit_time < now() - INTERVAL 2 HOURS": 0,
		} {
			if _, work := s.ask(statement); work.Files != files {
				s.t.Errorf("%s: %+v", statement, work)
			}
		}
	})

	run("no answer changes", func(s session) {
		same := func(statement string) query.Work {
			s.t.Helper()
			want, _ := s.ask(strings.ReplaceAll(statement, "parcels", "plain"))
			got, work := s.ask(statement)
			if got != want {
				s.t.Errorf("%s\n got: %s\nwant: %s", statement, got, want)
			}
			return work
		}
		for _, statement := range shapes {
			same(statement)
		}
		for _, condition := range edges() {
			same("SELECT count(*), sum(_kafka_offset) FROM parcels WHERE " + condition)
		}
		seed, pruned := rand.Uint64(), 0
		s.t.Log("seed", seed)
		random, conditions := rand.New(rand.NewPCG(seed, 0)), edges()
		pick := func(from ...string) string { return from[random.IntN(len(from))] }
		for range 100 {
			condition := fmt.Sprintf("%s(%s %s %s) %s %s", pick("", "", "NOT "), pick(conditions...), pick("AND", "OR"), pick(conditions...), pick("AND", "AND", "OR"), pick(conditions...))
			pruned += min(1, same("SELECT count(*), sum(_kafka_offset) FROM parcels WHERE "+condition).SkippedFiles)
		}
		if pruned == 0 {
			s.t.Error("no random condition skipped a file")
		}
	})
}

// edges compares columns with the bounds of the files, in each way.
func edges() []string {
	conditions := []string{
		"s IS NULL", "s IS NOT NULL", "added IS NULL", "place.added IS NULL", "place IS NULL", "stops[1].x = 3", "n NOT IN (0, NULL)",
		"s COLLATE NOCASE = 'a01'", "s ILIKE 'B%'", "n::VARCHAR > '5'", "place.x::VARCHAR > '5'", "TRY_CAST(s AS INT) IS NULL",
		"TRY_CAST(place.x AS UTINYINT) IS NULL", "-n > 60", "abs(n) = 99", "isnan(f)", "isnan(g)", "n < place.x", "n % 50 = 0",
	}
	for column, constants := range map[string][]string{
		"n":       {"-51", "-50", "49.5"},
		"f":       {"-5.1", "-5.1::FLOAT", "9.9", "'nan'::DOUBLE"},
		"g":       {"-5.1", "-5.1::FLOAT", "9.9", "'nan'::DOUBLE"},
		"s":       {"'A49'", "'é00'", "'😀 and a long way on 49'"},
		"price":   {"-0.25", "12.251"},
		"due":     {"DATE '1969-12-31'", "TIMESTAMP '1969-12-31 12:00'"},
		"place.x": {"50"},
		"added":   {"49"},
	} {
		for _, constant := range constants {
			for _, operator := range []string{"=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM"} {
				conditions = append(conditions, "("+column+" "+operator+" "+constant+")")
			}
		}
	}
	slices.Sort(conditions) // so that a seed repeats a run
	return conditions
}

// shapes have a filter or a limit that must not be applied to every scan.
var shapes = []string{
	"SELECT count(*), sum(a.n) FROM parcels a JOIN parcels b ON a.n = -b.n WHERE a.n > 60",
	"SELECT count(*), count(b.s) FROM parcels a LEFT JOIN parcels b ON a.n = b.n AND a.n > 60",
	"SELECT count(*) FROM parcels a FULL JOIN parcels b ON a.n = b.n + 100 WHERE b.n IS NULL",
	"SELECT count(*) FROM parcels WHERE n > 60 AND f > (SELECT min(f) + 18 FROM parcels)",
	"SELECT count(*) FROM parcels a WHERE n > 60 AND EXISTS (FROM parcels b WHERE b.n = a.place.x)",
	"WITH p AS MATERIALIZED (FROM parcels) SELECT (SELECT count(s) FROM p WHERE n > 60), (SELECT sum(price) FROM p)",
	"WITH p AS (FROM parcels) SELECT sum(n) FROM (FROM p WHERE n > 60 UNION ALL FROM p WHERE n < -60)",
	"SELECT r FROM (SELECT n, row_number() OVER (ORDER BY n) AS r FROM parcels) WHERE n = 60",
	"SELECT count(*) FROM (FROM parcels ORDER BY n LIMIT 160) WHERE n > 55",
	"SELECT n FROM parcels ORDER BY n DESC LIMIT 1",
	"SELECT count(*) FROM (FROM parcels LIMIT 60 OFFSET 60)",
	"SELECT count(*) FROM (FROM parcels WHERE n % 50 = 0 LIMIT 4)",
	"SELECT count(*) FROM (FROM parcels WHERE s <> 'A00' LIMIT 50)",
	"SELECT count(*) FROM (SELECT DISTINCT n // 50 FROM parcels LIMIT 4)",
	"SELECT count(*) FROM (FROM parcels LIMIT 50 PERCENT)",
	"SELECT count(*) OVER () FROM parcels LIMIT 1",
	"SELECT count(*) FROM (SELECT DISTINCT * FROM parcels)",
	"SELECT count(*) FROM (FROM parcels EXCEPT FROM parcels WHERE n > 0)",
	"SELECT sum(hash(p)) FROM parcels p",
	"SELECT count(*) FROM query_table('parcels') JOIN range(70) ON n = range",
	"SELECT column_name, min, max FROM (SUMMARIZE SELECT n, s FROM parcels)",
	`SELECT "true", "false" FROM (PIVOT (SELECT n > 60 AS high FROM parcels) ON high)`,
}

func TestFiltersOnAWidenedFloatAgreeWithItsCells(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("rates", 1)
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	s, client := open(t, c, query.Config{}), c.Client()
	send := func(kind string, value []byte) {
		schema := sr.Schema{Schema: `{"type": "record", "name": "Rate", "fields": [{"name": "f", "type": "` + kind + `"}]}`}
		id, err := registry.RegisterSchema(t.Context(), "rates-value", schema, -1, -1)
		harness.Must(t, err)
		framed := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(id)), value...)
		harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "rates", Value: framed}).FirstErr())
	}
	for _, f := range []float32{0.1, 0.5, 0} {
		send("float", binary.LittleEndian.AppendUint32(nil, math.Float32bits(f)))
	}
	s.await("rates", 3)
	send("double", binary.LittleEndian.AppendUint64(nil, math.Float64bits(0.1)))

	// The name is withheld until the backfill has ended.
	harness.Eventually(t, func() error {
		got, _, err := s.try("SELECT count(f), min(typeof(f)) FROM tables.rates")
		if err == nil && got != "4|DOUBLE" {
			return fmt.Errorf("the table has %s", got)
		}
		return err
	})
	for _, namespace := range []string{"tables", "live"} {
		for condition, want := range map[string]string{"f = 0.1": "1", "f <> 0.1": "3", "f > 0.1": "2", "f <= 0.1": "2", "f = 0.1::FLOAT": "1"} {
			s.want("SELECT count(*) FROM "+namespace+".rates WHERE "+condition, want)
		}
	}
}

package schemas

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// A format has two versions of a schema. The second widens n and adds city.
type format struct {
	topic    string
	kind     sr.SchemaType
	versions [2]string
	// encode takes no city for the first version.
	encode func(n int64, city string) []byte
}

func optional(city string, prefix ...byte) []byte {
	if city == "" {
		return nil
	}
	return append(prefix, city...)
}

var formats = []format{
	{"in_avro", sr.TypeAvro, [2]string{
		`{"type":"record","name":"R","fields":[{"name":"n","type":"int"}]}`,
		`{"type":"record","name":"R","fields":[{"name":"n","type":"long"},{"name":"city","type":["null","string"],"default":null}]}`,
	}, func(n int64, city string) []byte {
		return append(binary.AppendVarint(nil, n), optional(city, 2, byte(2*len(city)))...)
	}},
	{"in_protobuf", sr.TypeProtobuf, [2]string{
		`syntax = "proto3"; message R { int32 n = 1; }`,
		`syntax = "proto3"; message R { int64 n = 1; string city = 2; }`,
	}, func(n int64, city string) []byte {
		return append(binary.AppendUvarint([]byte{0, 1 << 3}, uint64(n)), optional(city, 2<<3|2, byte(len(city)))...)
	}},
	{"in_json", sr.TypeJSON, [2]string{
		`{"type":"object","properties":{"n":{"type":"integer"}},"additionalProperties":false}`,
		`{"type":"object","properties":{"n":{"type":"integer"},"city":{"type":"string"}},"additionalProperties":false}`,
	}, func(n int64, city string) []byte {
		if city == "" {
			return fmt.Appendf(nil, `{"n":%d}`, n)
		}
		return fmt.Appendf(nil, `{"n":%d,"city":"%s"}`, n, city)
	}},
}

func topics() (names []string) {
	for _, f := range formats {
		names = append(names, f.topic)
	}
	return names
}

// Each key holds what the columns must, so SQL can check every row.
const agrees = `concat(n, ' ', city) = decode(_kafka_key)`

func (f format) event(id int, n int64, city string) *kgo.Record {
	return &kgo.Record{Topic: f.topic, Key: fmt.Append(nil, n, " ", city), Value: frame(id, f.encode(n, city)...)}
}

func TestASchemaEvolvesAndIsDeletedWhileTrafficFlows(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 2, Grace: 5 * time.Second})
	var wg sync.WaitGroup
	var stopped atomic.Bool
	stop := func() { stopped.Store(true); wg.Wait() }
	defer stop()
	flow := func(f format, version int, base int64, city string) {
		id := s.register(f.topic+"-value", f.kind, f.versions[version])
		wg.Go(func() {
			for n := base; n == base || !stopped.Load(); n += 2 {
				if err := s.produce(f.event(id, n+1, city), f.event(id, n+2, city)); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	awaitRows := func(f format, rows int64) (now int64) {
		harness.Eventually(t, func() error {
			contents, err := s.Tables().Read(t.Context(), "tables."+f.topic)
			if now = contents.Rows; err == nil && now <= rows {
				err = fmt.Errorf("%s has %d rows", f.topic, now)
			}
			return err
		})
		return now
	}
	for _, f := range formats {
		s.CreateTopic(f.topic, 3)
		flow(f, 0, 0, "")
	}
	rows := make([]int64, len(formats))
	for i, f := range formats {
		rows[i] = awaitRows(f, 0)
	}
	// No fold comes between the second version and its deletion.
	s.Kill("compactor-0")
	s.Pause("compactor-1")
	for _, f := range formats {
		flow(f, 1, 1<<40, "Oslo")
		for _, how := range []sr.DeleteHow{sr.SoftDelete, sr.HardDelete} {
			_, err := s.registry.DeleteSubject(t.Context(), f.topic+"-value", how)
			harness.Must(t, err)
		}
	}
	s.Restart("compactor-0")
	s.Resume("compactor-1")
	for i, f := range formats {
		awaitRows(f, awaitRows(f, rows[i]))
	}
	stop()

	expectTyped := func(namespace string) {
		for _, f := range formats {
			// Protobuf's older rows get an empty city, and the name is unavailable until they have it.
			query := `SELECT count(*) FILTER (` + agrees + ` AND _kafka_value IS NULL), count(nullif(city, '')) > 0, count(nullif(city, '')) < count(*) FROM ` + namespace + f.topic
			harness.Eventually(t, func() error {
				if _, failure := s.ask(query); strings.Contains(failure, "being backfilled") {
					return errors.New(failure)
				}
				return nil
			})
			s.expect(query, fmt.Sprint(s.acked[f.topic].Rows, ",true,true"))
		}
	}
	expectTyped("live.")
	s.expectStreamFromTables(topics()...)
	expectTyped("tables.")
}

func TestOldRowsGainARenamedFieldAndADefault(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, Grace: 5 * time.Second})
	s.CreateTopic("fares", 1)
	register := func(fields string) int {
		return s.register("fares-value", sr.TypeAvro, `{"type":"record","name":"R","fields":[`+fields+`]}`)
	}
	send := func(id int, body ...byte) {
		harness.Must(t, s.produce(&kgo.Record{Topic: "fares", Value: frame(id, body...)}))
	}
	first := register(`{"name":"price","type":"int"}`)
	send(first, 2)
	s.awaitFolded("fares")
	second := register(`{"name":"cost","type":"int","aliases":["price"]},{"name":"tip","type":"int","default":7}`)
	send(first, 4)
	send(second, 6, 8)

	s.awaitRight("live", change{topic: "fares", columns: "cost, tip", want: []string{"1,7", "2,7", "3,4"}})
	s.awaitRight("tables", change{topic: "fares", columns: "cost, tip", want: []string{"1,7", "2,7", "3,4"}})
	if rows, failure := s.ask("SELECT price FROM fares"); !strings.Contains(failure, "renamed cost, which has its values") {
		t.Errorf("the old name gives %q %s", rows, failure)
	}
	s.expectStreamFromTables("fares")
}

func TestASchemaMayArriveAfterTheFirstEvents(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, Grace: 5 * time.Second})
	s.CreateTopic("late", 1, "table.columns=schema")
	send := func(text string) { harness.Must(t, s.produce(&kgo.Record{Topic: "late", Value: []byte(text)})) }
	send(`{"n": 1}`)
	s.awaitFolded("late")
	s.register("late-value", sr.TypeJSON, formats[2].versions[0])
	send(`{"n": 2}`)
	s.awaitRight("live", change{topic: "late", columns: "n", want: []string{"1", "2"}})
	harness.Eventually(t, func() error {
		if filled := s.Run("sql", "--format", "csv", "SELECT count(*) AS typed FROM tables.late WHERE _kafka_value IS NULL"); filled != "typed\n2\n" {
			return fmt.Errorf("the table has %q", filled)
		}
		return nil
	})
	s.expectStreamFromTables("late")
	s.expect("SELECT _kafka_offset, n, _kafka_value IS NULL FROM tables.late ORDER BY 1", "0,1,true", "1,2,true")
}

func TestABadValueKeepsItsRowAndItsBytesAndIsCounted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, Grace: 5 * time.Second})
	total, unfit := 0, map[string][]string{}
	for _, f := range formats {
		s.CreateTopic(f.topic, 1)
		id := s.register(f.topic+"-value", f.kind, f.versions[1])
		good := f.encode(7, "Oslo")
		bad := map[string][]byte{
			"null":        nil,
			"empty":       {},
			"unknown id":  frame(9999, good...),
			"no frame":    []byte("plain words"),
			"cut short":   frame(id, good[:len(good)-2]...),
			"not UTF-8":   frame(id, f.encode(7, "O\xff\xfe")...),
			"half a head": {0, 0},
		}
		switch f.kind {
		case sr.TypeJSON:
			bad["null for a number"] = []byte(`{"n":null,"city":"Oslo"}`)
			bad["absurd nesting"] = []byte(`{"n":7,"x":` + strings.Repeat("[", 200_000) + strings.Repeat("]", 200_000) + `}`)
		case sr.TypeProtobuf:
			bad["absurd nesting"] = frame(id, slices.Concat(good, slices.Repeat([]byte{9<<3 | 3}, 200_000), slices.Repeat([]byte{9<<3 | 4}, 200_000))...)
			bad["no such message"] = frame(id, append([]byte{2, 8}, good[1:]...)...)
		case sr.TypeAvro:
			bad["absurd length"] = frame(id, binary.AppendVarint([]byte{14}, 1<<50)...)
		}
		records := []*kgo.Record{f.event(id, 7, "Oslo")}
		for name, value := range bad {
			unfit[f.topic] = append(unfit[f.topic], fmt.Sprintf("%d,%s,%v", len(records), name, value == nil))
			records = append(records, &kgo.Record{Topic: f.topic, Key: []byte(name), Value: value}, f.event(id, 7, "Oslo"))
		}
		harness.Must(t, s.produce(records...))
		total += len(bad)
	}
	s.expectStreamFromTables(topics()...)
	for _, f := range formats {
		s.expect(`SELECT _kafka_offset, decode(_kafka_key), _kafka_value IS NULL FROM tables.`+f.topic+` WHERE _kafka_error IS NOT NULL ORDER BY 1`, unfit[f.topic]...)
		s.expect(`SELECT count(*) FROM tables.`+f.topic+` WHERE _kafka_error IS NULL AND `+agrees, fmt.Sprint(len(unfit[f.topic])+1))
	}
	s.expect(`SELECT city FROM tables.in_json WHERE _kafka_key = 'null for a number'`, "Oslo")
	// A fold that is done again counts its rows again.
	for kind, want := range map[string]int{"unfit": total - len(formats), "tombstone": len(formats)} {
		if got := s.Sum(up.Compactor, "tarn_fold_rows_total", "value", kind); got < float64(want) {
			t.Errorf("the metric counts %v values as %s, want %d", got, kind, want)
		}
	}
}

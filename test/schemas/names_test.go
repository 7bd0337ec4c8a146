package schemas

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

const fiveAndAHalf = "\x00\x00\x00\x00\x00\x00\x16\x40"

// A change is a topic whose table has some events, and then gets others of another type.
type change struct {
	topic         string
	before, after []step
	columns       string // that a query selects
	want          []string
}

// A step registers a schema, if it has one, and sends values. Those of Avro and Protobuf name it.
type step struct {
	kind   sr.SchemaType
	schema string
	values []string
}

func avroStep(fields string, values ...string) step {
	return step{sr.TypeAvro, `{"type":"record","name":"R","fields":[` + fields + `]}`, values}
}

func protobufStep(fields string, values ...string) step {
	return step{sr.TypeProtobuf, `syntax = "proto3"; message R {` + fields + `}`, values}
}

func plainStep(values ...string) step { return step{values: values} }

func nestedPrices(kind string) string {
	return `{"name":"at","type":["null",{"type":"record","name":"P","fields":[{"name":"price","type":"` + kind + `"}]}]},
		{"name":"stops","type":{"type":"array","items":"P"}},{"name":"legs","type":{"type":"map","values":"P"}}`
}

var changes = []change{
	{
		"fraction", []step{avroStep(`{"name":"price","type":"int"}`, "\x0a")}, []step{avroStep(`{"name":"price","type":"double"}`, fiveAndAHalf)},
		"price", []string{"5", "5.5"},
	},
	{
		"nested", []step{avroStep(nestedPrices("int"), "\x02\x0a\x02\x0a\x00\x02\x02k\x0a\x00", "\x00\x00\x00")},
		[]step{avroStep(nestedPrices("double"), "\x02"+fiveAndAHalf+"\x02"+fiveAndAHalf+"\x00\x02\x02k"+fiveAndAHalf+"\x00")},
		`"at" IS NULL, "at".price, stops[1].price, legs['k'].price`, []string{"false,5,5,5", "true,,,", "false,5.5,5.5,5.5"},
	},
	{
		"either", []step{avroStep(`{"name":"id","type":"int"}`, "\x22")}, []step{avroStep(`{"name":"id","type":["int","string"]}`, "\x02\x08A-18")},
		"id.int, id.string", []string{"17,", ",A-18"},
	},
	{
		"defaulted", []step{avroStep(`{"name":"id","type":"int"}`, "\x02")},
		[]step{avroStep(`{"name":"id","type":"int"},{"name":"tip","type":"int","default":7}`, "\x04\x10")},
		"tip", []string{"7", "8"},
	},
	{"moved", []step{plainStep(`{"qty":2}`)}, []step{avroStep(`{"name":"qty","type":"int"}`, "\x06")}, "qty", []string{"2", "3"}},
	{
		"zeros", []step{protobufStep("int32 id = 1;", "\x00\x08\x01")}, []step{protobufStep("int32 id = 1; bool gift = 2;", "\x00\x10\x01")},
		"gift", []string{"false", "true"},
	},
	{
		"drifted", []step{plainStep(`{"id":17}`)}, []step{plainStep(slices.Repeat([]string{`{"id":"A-18"}`}, 10)...)},
		// An earlier release has given those rows an error.
		"coalesce(id::VARCHAR, CASE WHEN _kafka_error LIKE 'id: %' THEN 'A-18' END)", append([]string{"17"}, slices.Repeat([]string{"A-18"}, 10)...),
	},
}

func (s *scene) play(topic string, steps []step) {
	s.t.Helper()
	// The library waits five seconds, which is a speed that busy cores may not have.
	registry, err := sr.NewClient(sr.URLs(s.Info().Registry), sr.HTTPClient(&http.Client{Timeout: harness.Timeout}))
	harness.Must(s.t, err)
	for _, step := range steps {
		var prefix []byte
		if step.schema != "" {
			id, err := registry.RegisterSchema(s.t.Context(), topic+"-value", sr.Schema{Type: step.kind, Schema: step.schema}, -1, -1)
			harness.Must(s.t, err)
			prefix = frame(id)
		}
		var records []*kgo.Record
		for _, value := range step.values {
			records = append(records, &kgo.Record{Topic: topic, Value: append(slices.Clip(prefix), value...)})
		}
		harness.Must(s.t, s.produce(records...))
	}
}

// ask returns a query's rows in CSV, or what it fails with.
func (s *scene) ask(query string) (rows []string, failure string) {
	var stderr strings.Builder
	cmd := exec.CommandContext(s.t.Context(), harness.Binary(s.t)+"-sql", "--cluster", s.Dir, "--format", "csv", query)
	cmd.Stderr = &stderr
	csv, err := cmd.Output()
	if err != nil {
		return nil, fmt.Sprint(err, ": ", stderr.String())
	}
	return strings.Split(strings.TrimSuffix(string(csv), "\n"), "\n")[1:], ""
}

// awaitRight asks until a change's query has all rows. Until then each answer must be right for the rows that it has, or say why there is none.
func (s *scene) awaitRight(namespace string, c change) {
	s.t.Helper()
	query := fmt.Sprintf("SELECT %s FROM %s.%s ORDER BY _kafka_offset", c.columns, namespace, c.topic)
	harness.Eventually(s.t, func() error {
		rows, failure := s.ask(query)
		for i, row := range rows {
			rows[i] = strings.ReplaceAll(row+",", ".0,", ",")
			rows[i] = strings.TrimSuffix(rows[i], ",")
		}
		switch {
		case failure != "":
			return fmt.Errorf("%s: %s", query, failure)
		case len(rows) > len(c.want) || !slices.Equal(rows, c.want[:len(rows)]), namespace == "live" && len(rows) < len(c.want):
			s.t.Fatalf("%s gives %q, want %q or an error", query, rows, c.want)
		case len(rows) < len(c.want):
			return fmt.Errorf("%s has only %q", query, rows)
		}
		return nil
	})
}

func (s *scene) beginChanges() (topics []string) {
	for _, c := range changes {
		s.CreateTopic(c.topic, 1)
		s.play(c.topic, c.before)
		topics = append(topics, c.topic)
	}
	for _, topic := range topics {
		s.awaitFolded(topic)
	}
	return topics
}

func TestAFieldThatChangesGivesTheRightAnswerOrAnErrorThatSaysWhy(t *testing.T) {
	tier.Slow(t)
	harness.NeedSQL(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, StoreProfile: "none", Grace: 5 * time.Second})
	topics := s.beginChanges()

	s.Kill("compactor-0")
	for _, c := range changes {
		s.play(c.topic, c.after)
	}
	for _, name := range []string{"price FROM fraction", `"at".price FROM nested`, "id FROM either", "tip FROM defaulted", "gift FROM zeros", "id FROM drifted"} {
		if rows, failure := s.ask("SELECT " + name); !strings.Contains(failure, "older rows are being backfilled") {
			t.Errorf("without a backfill, SELECT %s gives %q %s", name, rows, failure)
		}
	}
	s.expect("SELECT sum(qty)::INT FROM moved", "5")

	s.Restart("compactor-0")
	for _, c := range changes {
		s.awaitRight("tables", c)
		s.awaitRight("live", c)
	}
	s.expect("SELECT count(id), count(_kafka_error) FROM tables.drifted", "11,0")
	s.expectStreamFromTables(topics...)
}

func TestQuotedNumbersAreNumbersAndAStrayValueNamesItsField(t *testing.T) {
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, StoreProfile: "none", Grace: 5 * time.Second})
	s.CreateTopic("drift", 1)
	s.play("drift", []step{plainStep(slices.Repeat([]string{`{"customer_id": 17, "total": 10}`}, 3)...)})
	s.awaitFolded("drift")
	s.play("drift", []step{plainStep(`{"customer_id": "17", "total": "10.00"}`, `{"customer_id": "17", "total": "10.00"}`, `{"total": "n/a"}`)})
	for _, table := range []string{"live.drift", "tables.drift"} {
		s.expect("SELECT count(*), sum(total)::INT FROM "+table+" WHERE customer_id = 17", "5,50")
		s.expect("SELECT _kafka_error, _kafka_extra->>'total' FROM "+table+" WHERE _kafka_error IS NOT NULL", "total: not a number that fits a double,n/a")
		s.awaitFolded("drift")
	}
	s.expectStreamFromTables("drift")
}

func TestTheTablesOfThePreviousReleaseGiveTheRightAnswersAfterAnUpgrade(t *testing.T) {
	tier.Slow(t)
	harness.NeedSQL(t)
	t.Parallel()
	s := start(t, harness.Options{Release: "ed0a052", Compactors: 1, StoreProfile: "none", Grace: 5 * time.Second})
	quoted := change{"quoted", []step{plainStep(`{"total":10}`)}, []step{plainStep(`{"total":"20"}`)}, "total", []string{"10", "20"}}
	s.CreateTopic(quoted.topic, 1)
	s.play(quoted.topic, quoted.before)
	topics := append(s.beginChanges(), quoted.topic)
	s.awaitFolded(quoted.topic)
	all := append(slices.Clip(changes), quoted)
	for _, c := range all {
		s.play(c.topic, c.after)
	}
	for _, topic := range topics {
		s.awaitFolded(topic)
	}

	s.Upgrade()
	// Plain JSON whose type had drifted is right or unavailable, whether or not the backfill has come to it.
	for _, c := range all {
		if c.topic == quoted.topic || c.topic == "drifted" {
			s.awaitRight("live", c)
		}
	}
	for _, c := range all {
		// Until its files have been rewritten, a table may answer as it did.
		harness.Eventually(t, func() error {
			table, err := s.Tables().Load(t.Context(), "live."+c.topic)
			if err != nil {
				return err
			}
			if _, rows := table.Metadata.Properties.Pending(); rows > 0 {
				return fmt.Errorf("%s has %d rows to backfill", c.topic, rows)
			}
			return nil
		})
		s.awaitRight("live", c)
		s.awaitRight("tables", c)
	}
	s.expect("SELECT count(id), count(_kafka_error) FROM tables.drifted", "11,0")
	s.expectStreamFromTables(topics...)
}

func TestAnUpgradedTableThatNoCompactorHasCommittedIsRightOrFails(t *testing.T) {
	tier.Slow(t)
	harness.NeedSQL(t)
	t.Parallel()
	s := start(t, harness.Options{Release: "ed0a052", Compactors: 1, StoreProfile: "none", Grace: 5 * time.Second})
	s.CreateTopic("quoted", 1)
	for _, value := range []string{`{"total":10}`, `{"total":"20"}`} {
		s.play("quoted", []step{plainStep(value)})
		s.awaitFolded("quoted")
	}
	s.Kill("compactor-0")
	s.Upgrade()

	rightOrUnavailable := func(namespace string) error {
		rows, failure := s.ask("SELECT sum(total)::INT FROM " + namespace + ".quoted")
		if slices.Equal(rows, []string{"30"}) || strings.Contains(failure, "older rows are being backfilled") {
			return nil
		}
		if failure != "" {
			t.Fatal(failure)
		}
		return fmt.Errorf("the sum in %s is %q, want 30 or an error", namespace, rows)
	}
	harness.Must(t, rightOrUnavailable("live"))
	harness.Must(t, rightOrUnavailable("tables"))
}

// With the later version's columns, the long list would have 200 million nulls. So its file is never merged or backfilled.
func TestDeletedRowsLeaveAFileThatIsTooCostlyToBackfill(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, StoreProfile: "none", Grace: 5 * time.Second})
	s.CreateTopic("long", 1)
	version := func(members int, values ...string) []step {
		var fields []string
		for i := range members {
			fields = append(fields, fmt.Sprintf(`{"name":"f%d","type":"null","default":null}`, i))
		}
		element := `{"type":"record","name":"E","fields":[` + strings.Join(fields, ",") + `]}`
		return []step{avroStep(`{"name":"pad","type":"string"},{"name":"list","type":{"type":"array","items":`+element+`}}`, values...)}
	}
	const padBytes, elements = 20_000, 200_000
	long := append(binary.AppendVarint(nil, padBytes), strings.Repeat("x", padBytes)...)
	long = append(binary.AppendVarint(long, elements), 0)
	s.play("long", version(1, "\x0csecret\x00", string(long)))
	s.awaitFolded("long")
	s.play("long", version(990, "\x00\x00"))
	s.awaitFolded("long")

	offsets := kadm.Offsets{}
	offsets.AddOffset("long", 0, 1, -1)
	deleted, err := kadm.NewClient(s.producer).DeleteRecords(t.Context(), offsets)
	harness.Must(t, err, deleted.Error())
	s.awaitTrimmed("long", 2)
	s.expect("SELECT _kafka_offset, length(pad), _kafka_error IS NULL FROM tables.long ORDER BY 1", "1,20000,true", "2,0,true")
}

func (s *scene) awaitTrimmed(topic string, rows int64) {
	s.t.Helper()
	harness.Eventually(s.t, func() error {
		table, err := s.Tables().Load(s.t.Context(), "tables."+topic)
		if err == nil && table.Metadata.Current().Summary.Rows != rows {
			return fmt.Errorf("%s has %d rows, want %d", topic, table.Metadata.Current().Summary.Rows, rows)
		}
		return err
	})
}

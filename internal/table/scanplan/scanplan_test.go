package scanplan_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/table/scanplan"
)

const bucket iceberg.Bucket = "b"

var (
	midnight = time.Date(2027, 1, 5, 0, 0, 0, 0, time.UTC)
	schema   = iceberg.Schema{Columns: append(column.Own(),
		column.Column{ID: 32, Name: "City", Kind: column.String},
		column.Column{ID: 33, Name: "at", Kind: column.Struct, Children: []column.Column{{ID: 34, Name: "n", Kind: column.Long}}},
	)}
)

type countingStore struct {
	objstore.Store
	gets atomic.Int64
}

func (s *countingStore) Get(ctx context.Context, name string, r objstore.Range) ([]byte, error) {
	s.gets.Add(1)
	return s.Store.Get(ctx, name, r)
}

func long(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }

// fourHours makes a table with the files a to d, each in a manifest of its own hour. The
// events of each are from its hour's minutes 0 to 30, but d also has one of b's hour.
// Snapshot 1 has only a.
func fourHours(t testing.TB) (*scanplan.Planner, []byte, *countingStore) {
	store := &countingStore{Store: objstore.NewMemory()}
	put := func(name string, data []byte) {
		if err := store.Put(t.Context(), name, data); err != nil {
			t.Fatal(err)
		}
	}
	var manifests []iceberg.Manifest
	var metadata iceberg.Metadata
	for i, name := range []string{"a", "b", "c", "d"} {
		hour := midnight.Add(time.Duration(i) * time.Hour)
		times := column.Stats{ID: column.TimestampID, Values: 5, Lower: long(hour.UnixMicro()), Upper: long(hour.Add(30 * time.Minute).UnixMicro())}
		city := column.Stats{ID: 32, Values: 5, Lower: []byte(name), Upper: []byte(name + "z")}
		n := column.Stats{ID: 34, Values: 5, Lower: long(int64(i) - 1), Upper: long(int64(i) - 1)}
		switch name {
		case "a": // from before the column was widened
			n.Lower, n.Upper = n.Lower[:4], n.Upper[:4]
		case "c":
			city = column.Stats{ID: 32, Values: 5, Nulls: 5}
		case "d":
			times.Lower = long(midnight.Add(70 * time.Minute).UnixMicro())
			times.Nulls = 1
			city.Upper = nil
		}
		file := iceberg.DataFile{Object: name, Hour: iceberg.HourOf(hour.UnixMilli()), Size: 1, Rows: 5, Stats: []column.Stats{times, city, n}}
		gone := file
		gone.Object = "deleted"
		entries := []iceberg.Entry{{Status: iceberg.Added, SnapshotID: 1, Sequence: 1, DataFile: file}, {Status: iceberg.Deleted, SnapshotID: 1, Sequence: 1, DataFile: gone}}
		data, m := bucket.EncodeManifest(iceberg.Manifest{Object: name + ".avro", SnapshotID: 1, Sequence: 1}, schema, entries)
		put(m.Object, data)
		manifests = append(manifests, m)

		s := iceberg.Snapshot{ID: int64(i + 1), Sequence: int64(i + 1), ListURL: bucket.URL(name + "-list.avro")}
		put(name+"-list.avro", bucket.EncodeList(&s, manifests))
		metadata.Snapshots = append(metadata.Snapshots, s)
	}
	metadata.UUID = "u"
	metadata.SetSchema(schema)
	return scanplan.New(snapshot.NewReader(store, string(bucket)), 32<<20), metadata.Encode(), store
}

func names(files []iceberg.DataFile) (all string) {
	for _, f := range files {
		all += f.Object
	}
	return all
}

func compare(name, operator, value string) string {
	return fmt.Sprintf(`{"type": %q, "term": %q, "value": %s}`, operator, name, value)
}

func both(operator, left, right string) string {
	return fmt.Sprintf(`{"type": %q, "left": %s, "right": %s}`, operator, left, right)
}

func TestAPlanHasEveryFileThatMayMatch(t *testing.T) {
	planner, metadata, _ := fourHours(t)
	for filter, want := range map[string]string{
		`null`: "abcd", `true`: "abcd", `false`: "",

		compare("_kafka_timestamp", "lt", `"2027-01-05T01:00:00+00:00"`):    "a",
		compare("_kafka_timestamp", "lt-eq", `"2027-01-05T02:00:00+01:00"`): "ab",
		compare("_kafka_timestamp", "eq", `"2027-01-05T01:15:00"`):          "bd",
		compare("_kafka_timestamp", "gt", `"2027-01-05T02:30:00Z"`):         "d",
		compare("_kafka_timestamp", "gt-eq", `"2027-01-05T02:30:00Z"`):      "cd",
		compare("_kafka_commit_time", "lt", `"2027-01-05T02:00:00Z"`):       "ab",
		compare("at.n", "lt", "0"):                                          "a",
		compare("City", "eq", `"bern"`):                                     "b",
		compare("City", "gt", `"x"`):                                        "d",
		`{"type": "in", "term": "at.n", "values": [0, 2]}`:                  "bd",
		`{"type": "is-null", "term": "_kafka_timestamp"}`:                   "d",
		`{"type": "is-null", "term": "City"}`:                               "c",
		`{"type": "not-null", "term": "City"}`:                              "abd",

		both("or", compare("at.n", "eq", "1"), compare("City", "lt", `"b"`)):       "ac",
		both("and", compare("at.n", "gt", "0"), compare("City", "not-eq", `"x"`)):  "cd",
		both("or", compare("at.n", "eq", "1"), compare("City", "sounds", `"x"`)):   "abcd",
		`{"type": "not", "child": ` + compare("at.n", "eq", "0") + `}`:             "abcd",
		`{"type": "eq", "term": {"type": "transform", "term": "at.n"}, "value":9}`: "abcd",
		compare("at.n", "gt", "1.5"):                                               "abcd",
		compare("city", "eq", `"bern"`):                                            "abcd",
		compare("_kafka_timestamp", "lt", "5"):                                     "abcd",
	} {
		request := scanplan.Request{MaxFiles: 4}
		if err := json.Unmarshal([]byte(filter), &request.Filter); err != nil {
			t.Fatal(filter, err)
		}
		if files, err := planner.Plan(t.Context(), metadata, request); err != nil || names(files) != want {
			t.Errorf("%s gives %q (%v), want %q", filter, names(files), err, want)
		}
	}
}

// Spark does not apply such a filter again, so a file too many is a wrong answer.
func TestAPlanForWholeHoursHasExactlyTheirFiles(t *testing.T) {
	planner, metadata, _ := fourHours(t)
	two := midnight.Add(2 * time.Hour)
	at := func(operator string, micros int64) string {
		return compare("_kafka_commit_time", operator, fmt.Sprint(two.UnixMicro()+micros))
	}
	hour := func(operator, constants string) string {
		return fmt.Sprintf(`{"type": %q, "term": {"type": "transform", "transform": "hour", "term": "_kafka_commit_time"}, %s}`, operator, constants)
	}
	not := func(filter string) string { return `{"type": "not", "child": ` + filter + `}` }
	h := iceberg.HourOf(two.UnixMilli())
	for filter, want := range map[string]string{
		at("gt-eq", 0): "cd", at("gt", -1): "cd", at("lt", 0): "ab", at("lt-eq", -1): "ab",
		not(at("lt", 0)): "cd", not(both("or", at("gt", -1), "false")): "ab",

		hour("eq", fmt.Sprint(`"value": `, h)):                      "c",
		hour("not-eq", fmt.Sprint(`"value": `, h)):                  "abd",
		hour("gt", fmt.Sprint(`"value": `, h)):                      "d",
		hour("not-in", fmt.Sprintf(`"values": [%d, %d]`, h, h-2)):   "bd",
		`{"type": "is-null", "term": "_kafka_commit_time"}`:         "",
		both("and", at("gt-eq", 0), compare("at.n", "not-eq", "9")): "cd",

		// These cut through an hour, or ask about something else.
		at("gt", 5): "cd", at("lt", 5): "abc", at("not-eq", 5): "abcd", not(at("gt", 5)): "abc",
		not(both("and", at("gt-eq", 0), compare("at.n", "eq", "1"))): "abcd",
	} {
		request := scanplan.Request{MaxFiles: 4}
		if err := json.Unmarshal([]byte(filter), &request.Filter); err != nil {
			t.Fatal(filter, err)
		}
		if files, err := planner.Plan(t.Context(), metadata, request); err != nil || names(files) != want {
			t.Errorf("%s gives %q (%v), want %q", filter, names(files), err, want)
		}
	}
}

func TestTheNewerFormOfAFilterGetsTheSamePlan(t *testing.T) {
	planner, metadata, _ := fourHours(t)
	const (
		city      = `{"type": "reference", "name": "City"}`
		n         = `{"type": "reference", "id": 34}`
		time      = `{"type": "reference", "name": "_kafka_commit_time"}`
		twoOClock = `{"type": "literal", "value": "2027-01-05T02:00:00+00:00", "data-type": "timestamptz"}`
		refused   = "refused"
	)
	apply := func(function string) string {
		return `{"type": "apply", "function": ` + function + `, "arguments": [` + time + `]}`
	}
	hour := fmt.Sprint(iceberg.HourOf(midnight.UnixMilli()) + 1)
	for filter, want := range map[string]string{
		both("eq", city, `"bern"`):                       "b",
		both("gt", `{"type": "literal", "value": 0}`, n): "a",
		both("eq", `"City"`, `"bern"`):                   "abcd", // two constants
		both("eq", city, n):                              "abcd",
		`{"type": "is-null", "child": ` + city + `}`:     "c",
		`{"type": "in", "child": ` + n + `, "values": {"type": "literals", "values": [0, 2], "data-type": "long"}}`: "bd",

		both("lt", time, twoOClock):                                                             "ab",
		both("lt-eq", twoOClock, time):                                                          "cd",
		`{"type": "not", "child": ` + both("lt", time, twoOClock) + `}`:                         "cd",
		both("eq", apply(`"hour"`), hour):                                                       "b",
		both("not-eq", apply(`{"catalog": "iceberg_functions", "identifier": ["hour"]}`), hour): "acd",
		both("eq", apply(`["day"]`), `"2027-01-05"`):                                            "abcd",
		both("gt", apply(`"day"`), `"2027-01-05"`):                                              "",
		both("eq", apply(`"month"`), "684"):                                                     "abcd",
		both("lt", apply(`"year"`), "57"):                                                       "",

		both("eq", apply(`{"catalog": "mine", "identifier": ["hour"]}`), hour): refused,
		both("lt", n, time): refused,
		compare("_kafka_commit_time", "lt", `"teatime"`):                 refused,
		both("or", "true", compare("_kafka_commit_time", "sounds", "5")): refused,
	} {
		request := scanplan.Request{MaxFiles: 4}
		if err := json.Unmarshal([]byte(filter), &request.Filter); err != nil {
			t.Fatal(filter, err)
		}
		files, err := planner.Plan(t.Context(), metadata, request)
		got := names(files)
		if errors.Is(err, scanplan.ErrUnknownFilter) {
			got, err = refused, nil
		}
		if err != nil || got != want {
			t.Errorf("%s gives %q (%v), want %q", filter, got, err, want)
		}
	}
}

func TestOnlyManifestsWithEventsOfTheHourAreRead(t *testing.T) {
	planner, metadata, store := fourHours(t)
	request := scanplan.Request{MaxFiles: 4, IgnoreCase: true}
	hour := both("and", compare("_KAFKA_timestamp", "gt-eq", `"2027-01-05T01:00:00Z"`), compare("_kafka_timestamp", "lt", `"2027-01-05T02:00:00Z"`))
	if err := json.Unmarshal([]byte(hour), &request.Filter); err != nil {
		t.Fatal(err)
	}
	files, err := planner.Plan(t.Context(), metadata, request)
	if err != nil || names(files) != "bd" || store.gets.Load() != 3 {
		t.Errorf("got %q (%v) in %d GETs, want b and d from the list and two manifests", names(files), err, store.gets.Load())
	}
}

func TestAPlanIsOfTheSnapshotAskedForAndNeverCutShort(t *testing.T) {
	planner, metadata, _ := fourHours(t)
	if files, err := planner.Plan(t.Context(), metadata, scanplan.Request{SnapshotID: 1, MaxFiles: 4}); err != nil || names(files) != "a" {
		t.Errorf("the first snapshot has %q (%v)", names(files), err)
	}
	if _, err := planner.Plan(t.Context(), metadata, scanplan.Request{SnapshotID: 9, MaxFiles: 4}); !errors.Is(err, scanplan.ErrNoSnapshot) {
		t.Errorf("an unknown snapshot gives %v", err)
	}
	if _, err := planner.Plan(t.Context(), metadata, scanplan.Request{MaxFiles: 3}); !errors.Is(err, scanplan.ErrTooLarge) {
		t.Errorf("too many files give %v", err)
	}
}

func FuzzAnyFilterCanBePlanned(f *testing.F) {
	f.Add(both("and", compare("at.n", "gt", "0"), `{"type": "in", "term": "City", "values": ["a", 1, null]}`))
	f.Add(strings.Repeat(`{"type": "or", "left":`, 50) + "true" + strings.Repeat("}", 50))
	planner, metadata, _ := fourHours(f)
	f.Fuzz(func(t *testing.T, filter string) {
		request := scanplan.Request{MaxFiles: 4}
		if json.Unmarshal([]byte(filter), &request.Filter) != nil {
			return
		}
		if _, err := planner.Plan(t.Context(), metadata, request); err != nil && !errors.Is(err, scanplan.ErrUnknownFilter) {
			t.Error(err)
		}
	})
}

//go:build cgo

package tablefile

import (
	"crypto/md5"
	"database/sql"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	_ "github.com/duckdb/duckdb-go/v2"

	"github.com/tarnhq/tarn/internal/format/record"
)

// wantSQL checks that DuckDB finds each condition true for the given number of rows.
func wantSQL(t *testing.T, data []byte, conditions map[string]int) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file.parquet")
	check(t, os.WriteFile(path, data, 0o600))
	db, err := sql.Open("duckdb", "?autoinstall_known_extensions=false&threads=1")
	check(t, err)
	defer db.Close()
	for condition, want := range conditions {
		var got int
		if err := db.QueryRow(fmt.Sprintf("SELECT count(*) FROM '%s' WHERE %s", path, condition)).Scan(&got); err != nil || got != want {
			t.Errorf("%d rows (%v), want %d, where %s", got, err, want, condition)
		}
	}
}

func TestDuckDBSeesTheValuesOfEveryType(t *testing.T) {
	conditions := map[string]map[string]int{
		"json": {
			`id = -12 AND name = 'plain é' AND price = 12.5 AND ok AND "at" = TIMESTAMPTZ '2027-01-04 09:34:05.123456Z'`: 20,
			`day = DATE '2027-01-04' AND place = {lat: 0.1, tags: ['a', 'b']} AND grid = [[1, 2], []]`:                   20,
			`stops[1] IS NULL AND stops[2].lat = 1e-7 AND scores['k'] = 0 AND extra = '[1, {}]'`:                         20,
			`starts_with(name, 'é😀') AND place IS NULL AND epoch_us("at") = -500000`:                                     20,
			`NOT ok AND name IS NULL AND grid IS NULL`:                                                                   20,

			`_kafka_partition = 1 AND _kafka_offset BETWEEN 140 AND 160`:                         21,
			`epoch_ms(_kafka_timestamp) = (_kafka_offset - 100) ** 2 - 1`:                        59,
			`decode(_kafka_key) = 'key ' || (_kafka_offset - 100) AND len(_kafka_headers) = 0`:   60,
			`epoch_ms(_kafka_commit_time) = 1800000000000 AND _kafka_value IS NULL`:              60,
			`_kafka_error IS NOT NULL AND _kafka_value = '?' AND _kafka_raw_timestamp = 2 ** 62`: 1,
			`_kafka_headers[1].raw_key = 'h\xFF'::BLOB AND _kafka_headers[1].value IS NULL
				AND _kafka_headers[2].key = 'h' AND _kafka_headers[2].value = '' AND _kafka_key IS NULL`: 1,
		},
		"avro": {
			`id = -12 AND count = 2 AND name = 'hi' AND ok AND ratio = 1.5 AND price = 1.5 AND color = 'BLUE'`:  60,
			`blob = '\xFF'::BLOB AND hash = '\xAB\xCD'::BLOB AND day = DATE '1970-01-02'`:                       60,
			`epoch_ms("at") = 1000 AND local = TIMESTAMP '1970-01-01 00:00:00.000001'`:                          60,
			`small = -12.34 AND medium = 1.2345 AND large = -604462909807314587.353087`:                         60,
			`place.tags = ['a', 'b'] AND len(stops) = 1 AND scores['k'] = 1.5 AND either.string = 'w' AND mark`: 60,
		},
		"protobuf": {
			`id = 7 AND count = -1 AND name = 'hi' AND color = 'GREEN' AND epoch_us("at") = 1000001 AND deltas = [-1, 2]`: 30,
			`u64 = 18446744073709551615 AND f64 = u64 AND f32 = 4294967295 AND len(place.tags[1]) = 130 AND mark`:         30,
			`id = 0 AND u64 = 0 AND name IS NULL AND color = 'RED' AND place IS NULL AND cardinality(scores) = 0`:         30,
		},
	}
	for name, schema := range goldenSchemas(t) {
		data, _ := write(t, layoutOf(t, schema), goldenEvents(name), 50)
		wantSQL(t, data, conditions[name])
	}
}

func TestDuckDBSeesNewColumnsAsNullAfterAMerge(t *testing.T) {
	events := eventsOf(framed+"\x03\x00\x00\xc0\x3f\x02", `{"l":[{"m":[1,2]},null,{}]}`, `{"l":[]}`, `{"n":4294967296,"l":[{"k":["a"]}],"o":{}}`)
	var files [][]byte
	for i, n := range []int{1, 2, 2, 3} {
		data, _ := write(t, layoutOf(t, versions[:n]...), events[i:i+1], 1)
		files = append(files, data)
	}
	data, _, err := merge(t, layoutOf(t, versions...), files, maxWindowMemory)
	check(t, err)
	wantSQL(t, data, map[string]int{
		`n = -2 AND f = 1.5 AND e = 'B' AND l IS NULL AND o IS NULL`:                   1,
		`l::TEXT = '[{''m'': [1, 2], ''k'': NULL}, NULL, {''m'': NULL, ''k'': NULL}]'`: 1,
		`len(l) = 0 AND o IS NULL`:                            1,
		`n = 4294967296 AND l[1].k = ['a'] AND o IS NOT NULL`: 1,
	})
}

// A filter that lacked a value would hide its rows.
func TestDuckDBSkipsByBloomFiltersAndMissesNoRow(t *testing.T) {
	const rows = 60
	var values []string
	for i := range rows {
		values = append(values, fmt.Sprintf(`{"n":%d,"s":"id-%d"}`, int64(i-rows/2)<<33, 2*i))
	}
	w := must(NewWriter(layoutOf(t, versions...)))
	w.SetOptions(Options{Blooms: []string{"n", "s", "absent", "f"}})
	for i, e := range eventsOf(values...) {
		check(t, w.Add(e.Partition, e.Offset, e.CommitMillis, &e.Record))
		if i == rows/2 {
			w.endGroup()
		}
	}
	data, _ := finish(t, w)
	present := map[string]int{}
	for i := range rows {
		present[fmt.Sprintf("s = 'id-%d'", 2*i)] = 1
		present[fmt.Sprintf("n = %d", int64(i-rows/2)<<33)] = 1
	}
	wantSQL(t, data, present)

	// These lie within the columns' bounds, so only a filter can keep DuckDB from the pages.
	clear(must(Open(data)).Groups[0].rowGroup().Of(data))
	wantSQL(t, data, map[string]int{"s = 'id-1'": 0, "s = 'id-33'": 0, "n = 1": 0, "n = -5": 0})
}

// Large chunks take other encodings and other kinds of zstd block.
func TestDuckDBAgreesWithItsOwnJSONParserOnLargeGroups(t *testing.T) {
	var values []string
	for i := range uint64(30_000) {
		x := (i + 1) * 0x9e3779b97f4a7c15
		x *= x >> 17
		values = append(values, fmt.Sprintf(`{"n":%d,"f":%d.%d,"s":"%x","l":[{"m":[%d],"k":["%s"]}]}`,
			int64(x), x%1000, x%99991, x, x%7, strings.Repeat("ab", int(x%9))+fmt.Sprint(x%20_000)))
	}
	events := eventsOf(values...)
	for i := range events {
		events[i].Key = events[i].Value
	}
	data, _ := write(t, layoutOf(t, versions...), events, len(events))
	wantEvents(t, data, nil, events)
	wantSQL(t, data, map[string]int{
		`n = (decode(_kafka_key)->>'n')::BIGINT AND f = (decode(_kafka_key)->>'f')::DOUBLE AND s = (decode(_kafka_key)->>'s')`: len(events),
		`l[1].m[1] = (decode(_kafka_key)->>'$.l[0].m[0]')::BIGINT AND l[1].k[1] = (decode(_kafka_key)->>'$.l[0].k[0]')`:        len(events),
	})
}

// Tarn writes these frames itself, and reads them back with another zstd than engines have.
func TestDuckDBReadsPagesWhoseMatchesAreWholeValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	w := must(NewWriter(Layout{}))
	rows, pagesOfRepeats := 0, 0
	for range 40 {
		text, offsets := repeatingValues(random, 20_000+random.IntN(300_000), 6)
		clear(w.file.habits)
		w.file.habits[keyLeaf].repeats = true
		for i := range min(len(offsets)-1, 20_000) {
			key := text[offsets[i]:offsets[i+1]]
			sum := md5.Sum(key)
			check(t, w.Add(0, record.Offset(rows), 0, &record.Record{Key: key, Value: sum[:4]}))
			rows++
		}
		w.endGroup()
		if w.file.habits[keyLeaf].text.method == repeated {
			pagesOfRepeats++
		}
	}
	if pagesOfRepeats < 15 {
		t.Errorf("only %d pages were written by their repeats", pagesOfRepeats)
	}
	data, _ := finish(t, w)
	wantSQL(t, data, map[string]int{"starts_with(md5(_kafka_key), lower(hex(_kafka_value)))": rows})
}

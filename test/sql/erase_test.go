package sql

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/internal/format/shred"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/table/query"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func spellOffsets(offsets erasure.Set) string {
	var all []string
	for _, r := range offsets {
		for offset := r.First; offset < r.End; offset++ {
			all = append(all, fmt.Sprint(offset))
		}
	}
	return strings.Join(all, " ")
}

func TestAnErasuresConditionTakesExactMatchesAndCountsWhatItCannotJudge(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	s, client := open(t, c, query.Config{}), c.Client()
	send := func(values ...string) {
		for _, value := range values {
			harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte(value)}).FirstErr())
		}
	}
	send(`{"buyer":{"email":"ana","phone":"17"},"account":1.5,"user_id":17,"shop":"a","cards":[0.5]}`)
	s.await("orders", 1)
	send([]string{
		1: `{"buyer":{"email":"bo","phone":"017"},"account":9007199254740992,"user_id":9007199254740992,"shop":"a","cards":[9007199254740992]}`,
		2: `{"buyer":"ana","account":2,"user_id":2,"shop":"b"}`,
		3: `{"buyer":[{"email":"ana"}],"account":3,"user_id":3,"shop":"c"}`,
		4: `{"buyer":{"email":"ana","phone":"4"},"account":"n/a","user_id":4,"shop":"c"}`,
		5: `ana, as text`,
		6: `{"buyer":{"email":"cy","phone":"6","123456":1},"account":6,"user_id":9007199254740993,"shop":"c"}`,
	}[1:]...)
	harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Key: []byte("tombstone")}).FirstErr())
	s.await("orders", 8)

	for condition, want := range map[string]string{
		"buyer.email = 'ana' -- or not":                               "0 4 ? 2 3 5",
		"buyer['email'] = 'cy' OR buyer.phone = '4'":                  "4 6 ? 2 3 5",
		"buyer.email = 'ana' OR shop = 'b'":                           "0 2 4 ? 3 5",
		"buyer.email IS NULL AND shop = 'b'":                          " ? 2 3 5",
		"CASE WHEN false OR shop = 'b' THEN true END":                 "2 ? 5",
		"orders.shop = 'b' OR orders::VARCHAR LIKE '%cy%'":            "2 ? 3 4 5 6",
		"_kafka_offset = 2":                                           "2 ? ",
		"contains(_kafka_original::VARCHAR, 'ana')":                   "0 2 3 4 5 ? ",
		"contains(decode(_kafka_value), 'as text')":                   "5 ? 0 1 6",
		"account = 1.5":                                               "0 ? 4 5",
		"account IN (SELECT unnest([9007199254740993]))":              " ? 1 4 5",
		"list_has_any(cards, [9007199254740993]) AND shop='a'":        " ? 1 2 3 4 5",
		"user_id = 9007199254740993":                                  "6 ? 5",
		"user_id = 9007199254740993e0":                                " ? 1 5 6",
		"buyer.phone = 17":                                            "0 ? 1 2 3 5",
		"buyer.phone = 17 AND shop::VARCHAR <> '::1'":                 "0 ? 1 2 3 5",
		"buyer.phone::VARCHAR = 17":                                   "0 ? 1 2 3 5",
		"buyer.phone::INT = 17":                                       "0 1 ? 2 3 5",
		"TRY_CAST(trim(buyer.phone) AS BIGINT) = 17":                  "0 1 ? 2 3 5",
		"trim(buyer.phone) = 17":                                      "compares text with a number",
		"(buyer.phone::INT)::VARCHAR = 17":                            "compares text with a number",
		"(try(decode(_kafka_original)::JSON)->>'$.buyer.phone') = 17": "compares text with a number",
		"account = 9007199254740993":                                  "would be rounded to DOUBLE",
		"shop = 'ø' OR account = '9007199254740993'":                  "would be rounded to DOUBLE",
		"user_id = '17.4'":                                            "would be rounded to BIGINT",
		"true) UNION SELECT 1 WHERE (true":                            "a bracket too many",
		"nothing = 1":                                                 `"nothing" not found`,
	} {
		selected, err := s.Select(t.Context(), "orders", condition)
		if got := spellOffsets(selected.Sure) + " ? " + spellOffsets(selected.Unsure); got != want && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %q, %v; want %q", condition, got, err, want)
		}
	}

	// Whether or not the column takes it, a value in another letter case is not passed over.
	send(`{"Buyer":{"Email":"ana"}}`, `{"buyer":{"email":"ana","email":"bo"}}`)
	selected, err := s.Select(t.Context(), "orders", "buyer.email = 'ana'")
	if !selected.Sure.Has(0, 8) && !selected.Unsure.Has(0, 8) {
		t.Errorf("the other case is in neither of %+v (%v)", selected, err)
	}
	if !selected.Unsure.Has(0, 9) {
		t.Errorf("a member that occurs twice is not counted in %+v", selected)
	}

	// The column cannot hold this. Either it loses its name, or the row is counted, and the account before it is not taken.
	send(`{"account":9007199254740993}`)
	for _, condition := range []string{"account IN (SELECT 9007199254740993)", "account = 1.5"} {
		selected, err := s.Select(t.Context(), "orders", condition)
		isRefused := strings.Contains(fmt.Sprint(err), "no column has all values of account")
		if !isRefused && (err != nil || selected.Sure.Has(0, 1) || !selected.Unsure.Has(0, 10)) {
			t.Errorf("%s gives %+v, %v", condition, selected, err)
		}
	}
}

func TestAnErasureTakesNoTextThatOnlyConvertsToTheValue(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	s, client := open(t, c, query.Config{}), c.Client()
	for _, text := range []string{
		0: "no answer",
		1: "true",
		2: "yes",
		3: "1",
		4: "2025-01-02",
		5: "2025-01-02 03:04:05",
		6: "2025-01-02 03:04:05+06",
		7: "01",
	} {
		value := fmt.Appendf(nil, `{"b":%q,"tags":[%[1]q],"pair":{"b":%[1]q}}`, text)
		harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: value}).FirstErr())
	}
	s.await("orders", 8)

	for condition, want := range map[string]string{
		"try(b = true)":                            "1 ? 2 3",
		"try(pair.b IN (true))":                    "1 ? 2 3",
		"try(b IS TRUE)":                           "1 ? 2 3",
		"try(tags = [true])":                       "1 ? ",
		"try(tags = [1])":                          "3 ? ",
		"try(pair = {'b': 1})":                     "3 ? ",
		"try(b = DATE '2025-01-02')":               "4 ? 5 6",
		"try(b = TIMESTAMP '2025-01-02 03:04:05')": "5 ? 6",
		"b = 'true'":                               "1 ? ",
		"TRY_CAST(b AS BOOLEAN)":                   "1 2 3 ? ",
		"try(b::DATE = '2025-01-02')":              "4 5 6 ? ",
		"try(date(b) = '2025-01-02')":              "4 5 6 ? ",
		"try(tags::INT[] = [1])":                   "3 7 ? ",
		"try(trim(b) = true)":                      "compares text with BOOLEAN",
	} {
		selected, err := s.Select(t.Context(), "orders", condition)
		if got := spellOffsets(selected.Sure) + " ? " + spellOffsets(selected.Unsure); got != want && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %q, %v; want %q", condition, got, err, want)
		}
	}
}

func TestAnErasureRefusesASubqueryThatCannotJudgeItsRows(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	s, client := open(t, c, query.Config{}), c.Client()
	send := func(topic string, total int, values ...string) {
		for _, value := range values {
			harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: topic, Value: []byte(value)}).FirstErr())
		}
		s.await(topic, total)
	}
	for _, topic := range []string{"orders", "people", "consents"} {
		c.CreateTopic(topic, 1)
	}
	send("orders", 2, `{"buyer":"ana","phone":"17"}`, `{"buyer":"bo","phone":"017"}`)
	send("people", 2, `{"name":"ana","phone":"17"}`, `{"name":"bo","phone":"017"}`)
	send("consents", 1, `{"name":"ana"}`)
	send("consents", 2, `bo, as text`)

	for condition, want := range map[string]string{
		"buyer IN (SELECT name FROM people WHERE phone = '17')":    "0 ? ",
		"buyer IN (SELECT name FROM people WHERE phone = 17)":      "live.people, in which it cannot judge 1 of the rows exactly, such as 0:1",
		"buyer NOT IN (SELECT name FROM consents WHERE name > '')": "live.consents, in which it cannot judge 1 of the rows exactly, such as 0:1",
		"buyer IN (SELECT name FROM tables.consents)":              "tables.consents, in which",
	} {
		selected, err := s.Select(t.Context(), "orders", condition)
		if got := spellOffsets(selected.Sure) + " ? " + spellOffsets(selected.Unsure); got != want && !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s gives %q, %v; want %q", condition, got, err, want)
		}
	}
}

func TestEraseTakesKeysByTheirValuesAndFailsIfAnyMayBeLeft(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("people", 1)
	registry, err := sr.NewClient(sr.URLs(c.Info().Registry))
	harness.Must(t, err)
	frameOf := func(subject, text string) string {
		registered, err := registry.CreateSchema(t.Context(), subject, sr.Schema{Schema: text})
		harness.Must(t, err)
		return string(binary.BigEndian.AppendUint32([]byte{0}, uint32(registered.ID)))
	}
	harness.Must(t, registry.SetCompatibility(t.Context(), sr.SetCompatibility{Level: sr.CompatNone})[0].Err)
	first, second := frameOf("people-key", `"string"`), frameOf("people-key", `["null","string"]`)
	number, foreign := frameOf("people-key", `"long"`), frameOf("other-key", `["string","null"]`)
	record := func(name string) string {
		return frameOf("people-key", `{"type":"record","name":"`+name+`","fields":[{"name":"id","type":"long"}]}`)
	}
	client := c.Client()
	for _, r := range []kgo.Record{
		0:  {Key: []byte("ana")},
		1:  {Key: []byte(first + "\x06ana")},
		2:  {Key: []byte(second + "\x02\x06ana")},
		3:  {Key: []byte(`{"schema":{"type":"string"},"payload":"ana"}`)},
		4:  {Key: []byte("\x06ana"), Headers: []kgo.RecordHeader{{Key: shred.KeySchemaHeader, Value: []byte(first)}}},
		5:  {Key: []byte(first + "\x0canabel")},
		6:  {Key: []byte("bo")},
		7:  {Key: []byte(foreign + "\x00\x04bo")},
		8:  {Key: []byte(`"bo"`)},
		9:  {Key: []byte{}},
		10: {Key: []byte{}},
		11: {Key: []byte("2"), Headers: []kgo.RecordHeader{{Key: shred.KeySchemaHeader, Value: []byte(number)}}},
		12: {Key: []byte("cy"), Value: []byte(`{"buyer":{"email":"cy"}}`)},
		13: {Key: []byte(record("Customer") + "\x22")},
		14: {Key: []byte(record("Driver") + "\x22")},
	} {
		r.Topic = "people"
		harness.Must(t, client.ProduceSync(t.Context(), &r).FirstErr())
	}

	list := filepath.Join(t.TempDir(), "keys")
	harness.Must(t, os.WriteFile(list, []byte("\xff\xfec\x00y\x00\r\x00\n\x00\r\x00\n\x00a\x00n\x00a\x00 \x00"), 0o600))
	expect := func(succeeds bool, args []string, wants ...string) string {
		t.Helper()
		said, err := c.Command(append([]string{"erase", "people"}, args...)...).CombinedOutput()
		for _, want := range wants {
			if (err == nil) != succeeds || !strings.Contains(string(said), want) {
				t.Errorf("%q must say %q, and succeed: %v. It gives %v:\n%s", args, want, succeeds, err, said)
			}
		}
		return string(said)
	}
	dry := func(args ...string) []string { return append(args, "--dry-run") }
	expect(true, dry("--key", "ana"), "Found 5 events")
	expect(true, dry("--key", "25"), "Found 1 event")
	expect(false, dry("--key", "2"), "No event of people matches")
	expect(true, dry("--key", fmt.Sprintf("%x", first+"\x06ana"), "--key-format", "hex"), "Found 5 events")
	expect(true, dry("--offset", "0:2", "--whole-keys"), "Found 5 events")
	expect(true, dry("--offset", "0:9", "--whole-keys"), "Found 1 event", "The empty key is nobody's")
	expect(false, dry("--offset", "0:13", "--whole-keys"), "Found 1 event", "1 (0:14)")
	expect(false, dry("--key", `{"id":17}`), "several types")
	expect(false, dry("--key", "bo", "--allow-unmatched"), "Found 1 event", "2 (0:7 0:8)")
	expect(false, dry("--keys-from", list, "--allow-unmatched"), "Found 1 event", "line 3 of "+list+", and it begins or ends with a space")
	expect(false, dry("--key", "ana,2027-01-10", "--allow-unmatched"), "a row of several columns")
	expect(false, []string{"--keys-from", "-"}, "no question can be answered")
	expect(false, []string{"--where", "buyer.email = 'nobody'", "--yes"}, "nothing was erased")
	expect(false, []string{"--key", "nobody", "--yes"}, "nothing was erased", "--allow-unmatched")
	if said := expect(true, []string{"--list"}, "RECEIPT"); strings.Count(said, "\n") != 1 {
		t.Errorf("a search that found nothing has a receipt:\n%s", said)
	}

	expect(true, []string{"--key", "nobody", "--yes", "--allow-unmatched"}, "No event has --key number 1", "Receipt g")
	said := expect(false, []string{"--key", "ana", "--key", "nobody", "--yes", "--wait"}, "No event has --key number 2", "5 events of people", "INCOMPLETE")
	_, id, _ := strings.Cut(said, "Receipt ")
	id, _, _ = strings.Cut(id, "\n")
	expect(false, []string{"--receipt", id}, "INCOMPLETE", "hidden")
	var left []int64
	c.Stream("people", func(r *kgo.Record) { left = append(left, r.Offset) })
	if got := fmt.Sprint(left); got != "[5 6 7 8 9 10 11 12 13 14]" {
		t.Errorf("the stream has the offsets %s", got)
	}
}

func TestAnErasuresSubqueryOnItsOwnTopicTakesNobodyElsesEvents(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	s, client := open(t, c, query.Config{}), c.Client()
	for _, value := range []string{`{"buyer":"ana","phone":"17"}`, `{"buyer":"bo","phone":"017"}`, `{"buyer":"bo","phone":"99"}`} {
		harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte(value)}).FirstErr())
	}
	s.await("orders", 3)

	check := func(condition, want string) {
		t.Helper()
		selected, err := s.Select(t.Context(), "orders", condition)
		got := spellOffsets(selected.Sure) + " ? " + spellOffsets(selected.Unsure)
		if err == nil && got != want || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %q, %v; want %q", condition, got, err, want)
		}
	}
	const refused = "live.orders, in which it cannot judge 1 of the rows exactly, such as "
	check("buyer IN (SELECT buyer FROM live.orders WHERE phone = 17)", refused+"0:1")
	check("EXISTS (FROM orders o WHERE o.buyer = orders.buyer AND o.phone = 17)", refused+"0:1")
	check("buyer IN (WITH o AS (FROM orders) SELECT buyer FROM o WHERE phone = 17)", refused+"0:1")
	check("buyer IN (SELECT buyer FROM orders WHERE phone = '017')", "1 2 ? ")
	check("phone = 17", "0 ? 1")
	check("phone = 17 AND buyer IN (SELECT unnest(['ana', 'bo']))", "0 ? 1")

	harness.Must(t, client.ProduceSync(t.Context(), &kgo.Record{Topic: "orders", Value: []byte("bo, as text")}).FirstErr())
	s.await("orders", 4)
	check("buyer NOT IN (SELECT buyer FROM orders WHERE phone = '17')", refused+"0:3")
}

package schemas

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func avroLong(n int64) []byte { return binary.AppendVarint(nil, n) }

func avroBytes(b string) []byte { return append(avroLong(int64(len(b))), b...) }

// await is expect for one row, which a backfill is yet to reach.
func (s *scene) await(query, want string) {
	s.t.Helper()
	harness.NeedSQL(s.t)
	harness.Eventually(s.t, func() error {
		if rows, failure := s.ask(query); !slices.Equal(rows, []string{want}) {
			return fmt.Errorf("%s gives %q (%s), want %q", query, rows, failure, want)
		}
		return nil
	})
}

func TestWhatOtherSystemsSendIsRightInSQLAndUnchangedInTheStream(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, Grace: 5 * time.Second})
	all := []string{"changes", "refunds", "readings", "orders"}
	for _, topic := range all[:3] {
		s.CreateTopic(topic, 1)
	}
	key := s.register("changes-key", sr.TypeAvro, `{"type":"record","name":"Key","fields":[{"name":"id","type":"int"}]}`)
	change := s.register("changes-value", sr.TypeAvro, `{"type":"record","name":"Row","namespace":"db-1.shop","fields":[
		{"name":"seen","type":{"type":"long","connect.name":"io.debezium.time.MicroTimestamp"}},
		{"name":"amount","type":{"type":"bytes","logicalType":"decimal","precision":64,"scale":4}},
		{"name":"rate","type":{"type":"record","name":"io.debezium.data.VariableScaleDecimal","fields":[
			{"name":"scale","type":"int"},{"name":"value","type":"bytes"}]}}]}`)
	tip := s.register("tips-value", sr.TypeAvro, `{"type":"record","name":"Tip","fields":[{"name":"tip_cents","type":"long"}]}`)
	order := s.register("orders-value", sr.TypeProtobuf, `syntax = "proto3"; import "google/protobuf/struct.proto";
		message Order { int32 qty = 1; google.protobuf.Struct props = 2; }`)
	s.CreateTopic("orders", 1, fmt.Sprint("table.value.schema.id=", order))

	row := slices.Concat(avroLong(1709288130123456), avroBytes("\x12\xd6\x44"), avroLong(3), avroBytes("\x30\x39"))
	orderBody := []byte("\x08\x03\x12\x0c\x0a\x0a\x0a\x04gift\x12\x02\x20\x01")
	harness.Must(t, s.produce(
		&kgo.Record{Topic: "changes", Key: frame(key, avroLong(1042)...), Value: frame(change, row...)},
		&kgo.Record{Topic: "changes", Key: frame(key, avroLong(1042)...)},
		&kgo.Record{Topic: "refunds", Value: frame(tip, avroLong(500)...)},
		&kgo.Record{Topic: "readings", Value: []byte("\xef\xbb\xbf" + `{"load":20}`)},
		&kgo.Record{Topic: "readings", Value: []byte(`{"load": NaN}`)},
		&kgo.Record{Topic: "readings", Value: []byte(`{"load":169299987.35345112}`)},
		&kgo.Record{Topic: "readings", Value: []byte(`{}`)},
		&kgo.Record{Topic: "readings"},
		&kgo.Record{Topic: "orders", Value: frame(order, orderBody...)},
		&kgo.Record{Topic: "orders", Value: orderBody},
	))
	check := func(namespace string) {
		s.expect(`SELECT _kafka_key_text->>'id', seen::VARCHAR, amount + 1, rate::DECIMAL(9, 3) * 2 FROM `+namespace+`.changes WHERE _kafka_error IS NULL`,
			"1042,2024-03-01 10:15:30.123456,124.4500,24.690")
		s.expect(`SELECT _kafka_key_text->>'id' FROM `+namespace+`.changes WHERE _kafka_error = 'the value is null'`, "1042")
		s.expect(`SELECT _kafka_error LIKE '%belongs to another topic%', _kafka_value IS NULL FROM `+namespace+`.refunds`, "true,false")
		s.expect(`SELECT coalesce(_kafka_error, regexp_extract(_kafka_extra, '[0-9.]+'), load::VARCHAR, 'nothing') FROM `+namespace+`.readings ORDER BY _kafka_offset`,
			"20.0", "nan", "169299987.35345112", "nothing", "the value is null")
		s.expect(`SELECT sum(qty), count(*) FILTER (props->>'gift' = 'true') FROM `+namespace+`.orders`, "6,2")
	}
	check("live")
	s.expectStreamFromTables(all...)
	check("tables")
}

func TestRowsCatchUpWithSchemasThatComeAfterThem(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1, Grace: 5 * time.Second})
	s.CreateTopic("retries", 1)
	const keyText, valueText = `"string"`, `{"type":"record","name":"Order","fields":[{"name":"cents","type":"long"}]}`
	key := frame(s.register("orders-key", sr.TypeAvro, keyText), avroBytes("drv_17")...)
	value := frame(s.register("orders-value", sr.TypeAvro, valueText), avroLong(500)...)
	harness.Must(t, s.produce(&kgo.Record{Topic: "retries", Key: key, Value: value}, &kgo.Record{Topic: "retries", Key: key}))
	s.awaitFolded("retries")
	s.expect(`SELECT count(_kafka_error) FROM tables.retries`, "2")

	s.register("retries-key", sr.TypeAvro, keyText)
	s.register("retries-value", sr.TypeAvro, valueText)
	s.await(`SELECT count(_kafka_error) FROM tables.retries`, "1")
	s.await(`SELECT count(*), sum(cents) FROM tables.retries WHERE _kafka_key_text = 'drv_17'`, "2,500")
	s.expectStreamFromTables("retries")
}

func TestThePreviousReleasesRowsGetTheirRightValuesInAnUpgrade(t *testing.T) {
	tier.Slow(t)
	harness.NeedSQL(t)
	t.Parallel()
	s := start(t, harness.Options{Release: "ed0a052", Compactors: 1, StoreProfile: "none", Grace: 5 * time.Second})
	all := []string{"changes", "refunds", "blobs", "readings", "shared"}
	for _, topic := range all {
		s.CreateTopic(topic, 1)
	}
	const tipText = `{"type":"record","name":"Tip","fields":[{"name":"tip_cents","type":"long"}]}`
	key := frame(s.register("changes-key", sr.TypeAvro, `"int"`), avroLong(1042)...)
	change := s.register("changes-value", sr.TypeAvro, `{"type":"record","name":"Row","fields":[
		{"name":"seen","type":{"type":"long","connect.name":"io.debezium.time.Timestamp"}},
		{"name":"amount","type":{"type":"bytes","logicalType":"decimal","precision":64,"scale":2}}]}`)
	tip := s.register("tips-value", sr.TypeAvro, tipText)
	fee := s.register("shop.Fee", sr.TypeAvro, `{"type":"record","name":"shop.Fee","fields":[{"name":"fee_cents","type":"long"}]}`)
	harness.Must(t, s.produce(
		&kgo.Record{Topic: "changes", Key: key, Value: frame(change, slices.Concat(avroLong(1709288130123), avroBytes("\x04\xe2"))...)},
		&kgo.Record{Topic: "changes", Key: key},
		&kgo.Record{Topic: "refunds", Value: frame(tip, avroLong(500)...)},
		&kgo.Record{Topic: "shared", Value: frame(tip, avroLong(500)...)},
		&kgo.Record{Topic: "shared", Value: frame(fee, avroLong(7)...)},
		&kgo.Record{Topic: "blobs", Value: frame(s.register("blobs-value", sr.TypeAvro, `"bytes"`), []byte("\nHello")...)},
		&kgo.Record{Topic: "readings", Value: []byte(`{"load":169299987.35345112}`)},
		&kgo.Record{Topic: "readings", Value: []byte("\xef\xbb\xbf" + `{"load":20}`)},
		&kgo.Record{Topic: "readings", Value: []byte(`{"load":NaN}`)},
		&kgo.Record{Topic: "readings"},
	))
	for _, topic := range all {
		s.awaitFolded(topic)
	}

	s.Upgrade()
	s.await(`SELECT max(seen)::VARCHAR, sum(amount), count(_kafka_key_text) FROM tables.changes`, "2024-03-01 10:15:30.123,12.50,2")
	s.await(`SELECT octet_length(value) FROM tables.blobs`, "6")
	s.await(`SELECT count(load), count(_kafka_extra), max(_kafka_error) FROM tables.readings`, "3,1,the value is null")
	s.await(`SELECT count(_kafka_error) FROM tables.refunds`, "1")
	s.await(`SELECT count(_kafka_error), sum(fee_cents) FROM tables.shared`, "1,7")
	for _, topic := range []string{"refunds", "shared"} {
		s.expect(`SELECT count(*) FROM (DESCRIBE FROM tables.`+topic+`) WHERE column_name LIKE 'tip%'`, "0")
	}

	s.register("refunds-value", sr.TypeAvro, tipText)
	s.await(`SELECT count(_kafka_error), sum(tip_cents) FROM tables.refunds`, "0,500")
	s.expectStreamFromTables(all...)
}

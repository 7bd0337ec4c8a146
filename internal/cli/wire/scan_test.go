package wire

import (
	"reflect"
	"testing"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

func someEvents() (events []*larkfield.Event) {
	for i, topic := range larkfield.Topics(100)[:9] {
		events = append(events, new(larkfield.Source).Make(larkfield.NewFeed(topic, 1, 1), larkfield.ID{}, 1e12+100*int64(i)))
	}
	return append(events, &larkfield.Event{TimestampMs: 1e12 + 1e7, Value: []byte{}, Headers: []larkfield.Header{{Key: []byte("null")}}})
}

func TestABatchIsWhatFranzGoWouldWrite(t *testing.T) {
	var batch Batch
	var records []byte
	events := someEvents()
	for i, e := range events {
		batch.Add(e)
		record := kmsg.Record{TimestampDelta64: e.TimestampMs - 1e12, OffsetDelta: int32(i), Key: e.Key, Value: e.Value}
		for _, h := range e.Headers {
			record.Headers = append(record.Headers, kmsg.Header{Key: string(h.Key), Value: h.Value})
		}
		record.Length = int32(len(record.AppendTo(nil)) - 1)
		records = record.AppendTo(records)
	}
	var got kmsg.RecordBatch
	if err := got.ReadFrom(batch.AppendTo(nil, Identity{ID: 7, Epoch: 2}, 40)); err != nil {
		t.Fatal(err)
	}
	want := kmsg.RecordBatch{
		Length: int32(49 + len(records)), PartitionLeaderEpoch: -1, Magic: 2, CRC: got.CRC, LastOffsetDelta: 9, FirstTimestamp: 1e12, MaxTimestamp: 1e12 + 1e7,
		ProducerID: 7, ProducerEpoch: 2, FirstSequence: 40, NumRecords: 10, Records: records,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v\nwant %+v", got, want)
	}
}

func FuzzRecordsParseAsWithFranzGosReader(f *testing.F) {
	for _, e := range someEvents() {
		var batch Batch
		batch.Add(e)
		record, _ := field(batch.records, 0)
		f.Add(record)
		f.Add(record[:len(record)-1])
		f.Add(append(record, 0))
	}
	f.Fuzz(func(t *testing.T, record []byte) {
		var got, want larkfield.Event
		r := kbin.Reader{Src: record}
		r.Int8()
		wantDelay, wantDelta := r.Varlong(), r.Varint()
		want.Key, want.Value = r.VarintBytes(), r.VarintBytes()
		for range r.VarintArrayLen() {
			want.Headers = append(want.Headers, larkfield.Header{Key: r.VarintBytes(), Value: r.VarintBytes()})
		}
		delay, delta, ok := parseRecord(record, &got)
		if ok != (r.Ok() && len(r.Src) == 0) || ok && (delay != wantDelay || delta != int64(wantDelta) || !reflect.DeepEqual(got, want)) {
			t.Errorf("got %+v, %v; want %+v", got, ok, want)
		}
	})
}

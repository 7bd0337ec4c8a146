package ingest_test

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/ingest"
)

func TestAStoredBatchIsNotRefusedForADamagedTopic(t *testing.T) {
	twoBrokers(t, func(t *testing.T, r *rig, a, _ *broker, orders *topic.Topic) {
		const key = "topics/name/orders"
		sound := must(r.catalog.Read(t.Context(), catalog.Latest, catalog.Key(key))).First(0).Value
		// A change that leaves no list of its keys has a broker read all topics again.
		rewrite := func(value []byte, another string) {
			sentinel := must(catalog.Get(t.Context(), r.catalog, topic.SentinelKey))
			must(r.catalog.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(key, value), catalog.Put(sentinel.Key, sentinel.Value)}}))
			a.create(another, 1)
		}
		expect(t, a.produce(event(orders, 0, record.NoProducer, 0)), 0, nil)
		a.onFirstAppend(func(do send) (catalog.Result, error) {
			rewrite([]byte("damaged"), "second")
			return do()
		})
		expect(t, a.produce(event(orders, 0, record.NoProducer, 1)), -1, ingest.ErrUnknown)
		rewrite(sound, "third")
		a.expectLog(t, orders, "-1/0", "-1/1")
	})
}

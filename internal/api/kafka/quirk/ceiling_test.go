package quirk

import "testing"

func TestACeilingIsNamedOnlyIfBatchesCannotGrow(t *testing.T) {
	const kafkaGo, rdkafka = "", "librdkafka"
	for name, c := range map[string]struct {
		client string
		Sending
		setting string
	}{
		"an import":                       {java, Sending{Window: 5, Stalled: 0.78, Late: true, Events: 26, BatchBytes: 15938, MostBatchBytes: 15938}, "batch.size"},
		"full batches that keep up":       {java, Sending{Window: 5, Stalled: 0.7, Events: 19, BatchBytes: 12216, MostBatchBytes: 15938}, ""},
		"a slow copy of old events":       {java, Sending{Window: 5, Stalled: 0.8, Late: true, Events: 1, BatchBytes: 610, MostBatchBytes: 610}, ""},
		"a copy with room in its batches": {java, Sending{Window: 5, Stalled: 0.8, Late: true, Events: 90, BatchBytes: 55000, MostBatchBytes: 300000}, ""},
		"full requests":                   {java, Sending{Window: 5, Stalled: 0.8, Late: true, Bytes: 1_040_000, BatchBytes: 16000, MostBatchBytes: 16000}, "max.request.size"},
		"two large batches":               {java, Sending{Window: 5, Stalled: 0.8, Late: true, Bytes: 1_000_000, BatchBytes: 500_000, MostBatchBytes: 500_000}, "batch.size"},
		"short of CPU too":                {kafkaPython, Sending{Window: 1, Stalled: 0.53, Late: true, Events: 26, BatchBytes: 15934, MostBatchBytes: 15938}, "batch_size"},
		"batches that grow":               {sarama, Sending{Window: 1, Stalled: 1, Events: 50, BatchBytes: 30909, MostBatchBytes: 51564}, ""},
		"batches at their limit":          {sarama, Sending{Window: 1, Stalled: 0.85, Events: 1634, BatchBytes: 1005641, MostBatchBytes: 1005864}, "Producer.MaxMessageBytes"},
		"a queue of batches":              {kafkaGo, Sending{Window: 1, Stalled: 0.98, Events: 100, Batches: 1}, "BatchSize"},
		"a queue of small ones":           {kafkaGo, Sending{Window: 1, Stalled: 0.99, Events: 10.7, Batches: 1}, "BatchTimeout"},
		"a pause after each batch":        {kafkaGo, Sending{Window: 1, Stalled: 0.5, Events: 100, Batches: 1}, ""},
		"too many partitions":             {rdkafka, Sending{Window: 5, Stalled: 0.98, Late: true, Starved: true, Events: 4}, "connections"},
		"one event at a time":             {franzGo, Sending{Window: 1, Stalled: 0.99, Events: 1}, "send"},
	} {
		var client Client
		client.NoticeAPIVersions(0, c.client, "2.6.1")
		if got := client.Profile().CeilingOf(c.Sending); got.Setting != c.setting {
			t.Errorf("%s: got %+v, want %q", name, got, c.setting)
		}
	}
}

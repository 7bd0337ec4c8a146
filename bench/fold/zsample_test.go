package fold
import ("bytes";"cmp";"slices";"testing"
"github.com/tarnhq/tarn/internal/dev/larkfield"
"github.com/tarnhq/tarn/internal/format/evolve"
"github.com/tarnhq/tarn/internal/format/level"
"github.com/tarnhq/tarn/internal/format/record"
"github.com/tarnhq/tarn/internal/format/shred"
"github.com/tarnhq/tarn/internal/format/tablefile")
func ringSample(tb testing.TB, n int) sample {
if n >= 4 { return otherSample(tb, n-4) }
folds := 44
var all []sample
	eventsPerS := float64(*partitions) * larkfield.PeakEventsPerS / larkfield.PeakPartitions
	for _, topic := range larkfield.Topics(*partitions)[n:n+1] {
		layout, err := evolve.Evolve(shred.Layout{Extra: true}, []shred.Schema{{ID: schemaID, Type: schemaTypes[topic.Format], Text: topic.Schema}})
		check(tb, err)
		s := sample{name: topic.Name, layout: layout, level: level.Newest, json: topic.Format == larkfield.JSON}
		feed, next := larkfield.NewFeed(topic, 1, schemaID), make([]record.Offset, topic.Partitions)
		var source larkfield.Source
		perFold, producers := int(topic.Share*eventsPerS*foldMs/1000), int(topic.Share*larkfield.PeakProducers)
		for range folds {
			var fold []tablefile.Event
			for range perFold {
				millis := startMillis + int64(s.events*foldMs/perFold)
				made := source.Make(feed, larkfield.ID{Producer: uint32(s.events % producers), N: uint32(s.events / producers)}, millis)
				e := tablefile.Event{Partition: made.Partition, Offset: next[made.Partition], CommitMillis: millis / 100 * 100}
				e.Timestamp, e.Key, e.Value = millis, made.Key, made.Value
				for _, h := range made.Headers {
					e.Headers.Add(h.Key, h.Value)
				}
				e.Key, e.Value = bytes.Clone(e.Key), bytes.Clone(e.Value)
				fold = append(fold, e)
				next[made.Partition]++
				s.events++
			}
			slices.SortStableFunc(fold, func(a, b tablefile.Event) int { return cmp.Compare(a.Partition, b.Partition) })
			s.folds = append(s.folds, pack(fold))
		}
		all = append(all, s)
	}
	return all[0]
}


package kafka

import (
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// kafkaGoFetch is the version with which kafka-go fetches. It is years behind the defaults of other clients.
const kafkaGoFetch = 10

// isKafkaGo knows that client by its default id. It follows a stretched batch only
// if the reply comes before its long poll is over.
func isKafkaGo(version int16, clientID string) bool {
	return version == kafkaGoFetch && strings.Contains(clientID, "kafka-go")
}

// hideMarkers keeps kafka-go from handing a hole's marker to the application as an event.
//
// Not every client can have such a marker: Sarama takes it for a step of one offset. That
// is harmless in a hole that no event follows. So the version alone decides there, which
// also serves a kafka-go that goes by another name.
func (f *fetchCall) hideMarkers(version int16, clientID string) {
	if version != kafkaGoFetch {
		return
	}
	for i := range f.wants {
		w := &f.wants[i]
		if len(w.Batches) != 1 || !w.Batches[0].IsMarker() {
			continue
		}
		if end := w.Next(); end >= w.End || isKafkaGo(version, clientID) {
			w.Batches[0] = read.Shifted{Built: record.MarkerBehind(w.Offset, end, time.Now().UnixMilli())}
		}
	}
}

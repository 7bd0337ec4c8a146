package kafka

import (
	"time"

	"github.com/tarnhq/tarn/internal/api/kafka/quirk"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/stream/read"
)

// A markerHider keeps a client from handing a hole's marker to the application as an event.
//
// Not every client can have such a marker: another that fetches in the same version takes it for
// a step of one offset, and would crawl through a hole. A client id is the user's to choose,
// so the two are told apart by what they ask for next. See quirk.MayDeliverMarkers.
type markerHider struct {
	crawls bool

	// The last hidden marker, with the offset that a client which crawls asks for after it.
	topic     topic.ID
	partition int32
	step      record.Offset
}

// observe reports whether a fetch's markers are to be hidden. It must then not wait in a
// hole, since such a client follows a stretched batch only if that comes before its long poll is over.
func (h *markerHider) observe(f *fetchCall, version int16) (hides bool) {
	if !quirk.MayDeliverMarkers(version) {
		return false
	}
	for i := range f.wants {
		w := &f.wants[i]
		if w.Topic != nil && w.Topic.ID == h.topic && w.Partition == h.partition && w.Offset == h.step {
			h.crawls = true
		}
	}
	return !h.crawls
}

func (h *markerHider) hide(f *fetchCall) {
	for i := range f.wants {
		w := &f.wants[i]
		if len(w.Batches) != 1 || !w.Batches[0].IsMarker() {
			continue
		}
		hidden := record.MarkerBehind(w.Offset, w.Next(), time.Now().UnixMilli())
		if step := w.Offset + 1; step < w.Next() {
			h.topic = w.Topic.ID
			h.partition = w.Partition
			h.step = step
		}
		w.Batches[0] = read.Shifted{Built: hidden}
	}
}

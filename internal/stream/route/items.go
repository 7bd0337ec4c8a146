package route

import (
	"bytes"
	"strings"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A routingItem is one of the catalog's keys under prefix, decoded.
type routingItem struct {
	key      string
	revision catalog.Revision
	value    []byte

	seating      seating       // for seatingKey, unless it is damaged
	announcement *announcement // nil if it is none, or is damaged
}

// decode takes what it can from r.items. Every broker hears of every change, and
// in a cluster that is in trouble there are several a second.
func (r *Router) decode(items []catalog.Item) []routingItem {
	known := make(map[string]*routingItem, len(r.items))
	for i := range r.items {
		known[r.items[i].key] = &r.items[i]
	}
	decoded := make([]routingItem, len(items))
	for i, item := range items {
		if old := known[item.Key]; old != nil && old.revision == item.Revision && bytes.Equal(old.value, item.Value) {
			decoded[i] = *old
			continue
		}
		var err error
		decoded[i], err = decodeItem(item)
		if err != nil {
			r.cfg.Logger.Warn("ignoring a part of the routing", "key", item.Key, "error", err)
		}
	}
	return decoded
}

func decodeItem(item catalog.Item) (routingItem, error) {
	decoded := routingItem{key: item.Key, revision: item.Revision, value: item.Value}
	switch {
	case item.Key == seatingKey:
		var s seating
		if err := seatingFormat.Unmarshal(item.Value, &s); err != nil {
			return decoded, err
		}
		decoded.seating = s
	case strings.HasPrefix(item.Key, brokerPrefix) || strings.HasPrefix(item.Key, leavingPrefix):
		var a announcement
		if err := brokerFormat.Unmarshal(item.Value, &a); err != nil {
			return decoded, err
		}
		decoded.announcement = &a
	case strings.HasPrefix(item.Key, stayingPrefix):
		var a announcement
		if err := stayingFormat.Unmarshal(item.Value, &a); err != nil {
			return decoded, err
		}
		decoded.announcement = &a
	}
	return decoded, nil
}

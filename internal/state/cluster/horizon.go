package cluster

import (
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// CheckedHorizonKey repeats the horizon with a checksum. The key that commits compare can have none,
// and a restore that went by too high a horizon would overlook acknowledged events.
const CheckedHorizonKey = prefix + "horizon-checked"

var checkedHorizonFormat = envelope.Format{Tag: "HZ", Version: 1}

func putCheckedHorizon(horizon Generation) catalog.Op {
	return catalog.Put(CheckedHorizonKey, checkedHorizonFormat.Marshal(horizon))
}

// DecodeCheckedHorizon returns a generation that the horizon has reached. That is
// zero if the item of CheckedHorizonKey is absent or damaged, until the next Advance.
func DecodeCheckedHorizon(item catalog.Item) (horizon Generation) {
	if checkedHorizonFormat.Unmarshal(item.Value, &horizon) != nil {
		return 0
	}
	return horizon
}

package damage

import (
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
)

// WasInHole is for verify.Config. It looks for the event in the objects
// that were damaged for good, as they were before the damage.
func (v *Vandal) WasInHole(topic string, partition int32, below int64, id larkfield.ID) (found bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	// An event is sent to one partition only, so its ID settles whose offset this is.
	visit := func(offset record.Offset, event *record.Record) {
		if int64(offset) < below && v.losses.missed[place{topic, partition, int64(offset)}] && hasID(event, id) {
			v.config.Note("damage: %v is stored again, after the hole at offset %d of %s/%d held it", id, offset, topic, partition)
			found = true
		}
	}
	for name, target := range v.objects {
		if !target.forGood || !target.damaged {
			continue
		}
		if err := v.scanOriginal(name, visit); err != nil {
			v.config.Note("damage: cannot read %s, as it was before the damage: %v", name, err)
		}
	}
	return found
}

func hasID(event *record.Record, id larkfield.ID) bool {
	for key, value := range event.Headers.All() {
		if string(key) == larkfield.IDHeader {
			own, ok := larkfield.ReadID(value)
			return ok && own == id
		}
	}
	return false
}

// scanOriginal visits the committed events that a segment or a table file held.
func (v *Vandal) scanOriginal(name string, visit func(record.Offset, *record.Record)) error {
	original := v.objects[name].original
	if !strings.HasPrefix(name, segment.Folder) {
		_, err := tablefile.SurveyEvents(original, func(event *tablefile.Event) error {
			visit(event.Offset, &event.Record)
			return nil
		})
		return err
	}
	for _, entry := range v.losses.entries[name] {
		if err := scanBlock(original, entry, visit); err != nil {
			return err
		}
	}
	return nil
}

func scanBlock(whole []byte, entry *lane.Entry, visit func(record.Offset, *record.Record)) error {
	end := entry.Block.Offset + entry.Block.Length
	if end > int64(len(whole)) {
		return fmt.Errorf("%v is outside its segment", entry.Block)
	}
	block, err := segment.Decode(whole[entry.Block.Offset:end], nil)
	if err != nil {
		return err
	}
	for slot, run := range entry.Runs {
		batches, err := entry.Batches(block, lane.Slot(slot))
		if err != nil {
			return err
		}
		err = record.Scan(batches, func(inRun record.Offset, event *record.Record) error {
			visit(run.First+inRun, event)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

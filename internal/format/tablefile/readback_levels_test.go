package tablefile

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

// Each flip comes straight after its row was shredded.
func TestABitThatMovesANestedNullFailsTheFile(t *testing.T) {
	layout := layoutOf(t, shred.Schema{ID: 1, Type: shred.JSON, Text: `{"properties":{"payer":{"properties":{"city":{"type":"string"}}}}}`})
	for value, def := range map[string]uint8{`{"payer":null}`: 0, `{"payer":{}}`: 1, `{"payer":null,"payer":null}`: 0} {
		var events []Event
		for i, value := range []string{`{"payer":{"city":"Oslo"}}`, value} {
			events = append(events, Event{Offset: record.Offset(i), CommitMillis: 1.8e12, Record: record.Record{Value: []byte(value)}})
		}
		w := filled(t, layout, events)
		city := &w.file.vectors[len(w.file.vectors)-1]
		if city.Leaf.Name != "city" || city.Def[1] != def {
			t.Fatalf("the last column is %s, with levels %v", city.Leaf.Name, city.Def)
		}
		city.Def[1] ^= 1
		if _, _, err := w.Finish(); !errors.Is(err, ErrMismatch) {
			t.Errorf("the null of %s has moved, and the file ends with %v", value, err)
		}
	}
}

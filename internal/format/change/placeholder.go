package change

// PostgreSQL does not log a long value that an update has left alone, unless its table has
// REPLICA IDENTITY FULL. Debezium then sends a placeholder, in the type of the column.

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tarnhq/tarn/internal/format/tablefile"
)

// Placeholder is Debezium's default.
const Placeholder = "__debezium_unavailable_value"

// placeholderUUID stands in an array of UUIDs. It is what Java's UUID.nameUUIDFromBytes makes of the Placeholder.
const placeholderUUID = "b68a35a7-17ad-35b3-af2a-ae46edb4545a"

// signs are the bytes of which a value with a placeholder has some, and spellings are the placeholders as JSON.
var signs, spellings = placeholders()

func placeholders() (signs [][]byte, spellings []string) {
	inBase64 := base64.StdEncoding.EncodeToString([]byte(Placeholder))

	// An array of integers or of dates has one for each of its bytes.
	var numbers, days []string
	var zigzags []byte
	for _, c := range []byte(Placeholder) {
		numbers = append(numbers, strconv.Itoa(int(c)))
		days = append(days, time.Date(1970, 1, 1+int(c), 0, 0, 0, 0, time.UTC).Format(`"2006-01-02"`))
		zigzags = binary.AppendVarint(binary.AppendVarint(zigzags, 1), int64(c)) // each is a union's second branch
	}
	inDigits := strings.Join(numbers, ",")

	hstore := `{"` + Placeholder + `":"` + Placeholder + `"}`
	signs = [][]byte{[]byte(Placeholder), []byte(inBase64), []byte(placeholderUUID), []byte(inDigits), zigzags}
	spellings = []string{strconv.Quote(Placeholder), strconv.Quote(inBase64), strconv.Quote(placeholderUUID), "[" + inDigits + "]", strconv.Quote(hstore)}
	return signs, append(spellings, "["+strings.Join(days, ",")+"]")
}

// HasPlaceholder reports whether one is the whole of some value in an event's row. The row need not be in an envelope.
func (r *Reader) HasPlaceholder(e *tablefile.Event) bool {
	if !slices.ContainsFunc(signs, func(sign []byte) bool { return bytes.Contains(e.Value, sign) }) {
		return false
	}
	found, objects := r.envelopeOf(e)
	if found.Op == "r" { // a snapshot has read the value itself
		return false
	}
	if found.isEnvelope() && len(objects) == 1 {
		objects = [][]byte{found.After}
	}
	return slices.ContainsFunc(objects, func(object []byte) bool {
		var row any
		return json.Unmarshal(object, &row) == nil && holdsPlaceholder(row)
	})
}

func holdsPlaceholder(value any) bool {
	members, isObject := value.(map[string]any)
	if isObject {
		for _, member := range members {
			if holdsPlaceholder(member) {
				return true
			}
		}
		return false
	}
	if elements, isArray := value.([]any); isArray && slices.ContainsFunc(elements, holdsPlaceholder) {
		return true
	}
	spelled, _ := json.Marshal(value) // it has come from JSON
	return slices.Contains(spellings, string(spelled))
}

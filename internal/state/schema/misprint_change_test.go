package schema

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/test/knownbug"
)

// The first version was meant as it is stored, but nothing says so.
func TestAnEarlierReleasesVersionThatWasMeantSoIsNoMisprint(t *testing.T) {
	r := New(newConfig())
	descriptor, nested := order("")
	registerAsEarlier(r, "orders-value", nested)
	var verdict error
	if _, err := r.Register(ctx, "orders-value", descriptor); err == nil {
		verdict = errors.New("a field's change to another message type passes")
	}
	knownbug.Shows(t, verdict)
}

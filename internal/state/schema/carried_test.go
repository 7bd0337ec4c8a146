package schema

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/format/shred"
)

func TestCarriedSchemasGetPlansWhileTheLayoutHasRoom(t *testing.T) {
	const roomFor = 3
	sighted := []*shred.Sighted{{Carried: []byte(`{"type":"orders"}`)}}
	for i := range roomFor + 2 {
		// A default is stored in base64, which adds a third.
		large := strings.Repeat(fmt.Sprint(i), maxLayoutBytes/(roomFor+2))
		sighted = append(sighted, &shred.Sighted{Carried: []byte(`{"type":"struct","fields":[{"type":"string","field":"n","default":"` + large + `"}]}`)})
	}
	r := New(newConfig())
	layout := must(r.Evolve("orders", shred.Layout{Extra: true}, sighted))
	if len(layout.Plans) != roomFor || layout.Unrelated() || layout.Version != 1 || len(layout.Foreign) > 0 {
		t.Fatalf("version %d has %d plans, %d of them related, and the foreign schemas %v", layout.Version, len(layout.Plans), layout.Related, layout.Foreign)
	}
	if again := must(r.Evolve("orders", layout, sighted)); again.Version != layout.Version {
		t.Errorf("the same schemas made version %d", again.Version)
	}
}

package latest

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/knownbug"
)

// The bugs that are open in the rule for a key's identity.

func TestLoadsGoOnIfAKeysSchemaGetsAVersionThatChangesNoKey(t *testing.T) {
	for name, produce := range map[string]func(*world){
		"a subject named after its record": func(w *world) { w.putKeysThatFit("Click") },
		"an optional member in JSON Schema": func(w *world) {
			for i, key := range []string{`{"id":1,"region":"eu"}`, `{"id":2}`} {
				text := fmt.Sprintf(`{"type":"object","title":"Key","description":"%d","properties":{"id":{"type":"integer"},"region":{"type":"string"}}}`, i)
				w.put(0, registered("JSON", text, func(int) string { return key })(w)(0), i+1)
			}
			w.produce(0)
		},
	} {
		t.Run(name, func(t *testing.T) { play(t, 1, 1, func(w *world) { w.showsDoubtAfter(produce) }) })
	}
}

func TestLoadsGoOnIfBinaryKeysFitAnotherTopicsKeysByChance(t *testing.T) {
	play(t, 1, 1, func(w *world) {
		w.showsDoubtAfter(func(w *world) { w.putKeysThatFit("other-key") })
	})
}

func (w *world) showsDoubtAfter(produce func(*world)) {
	w.start(w.Catalog, w.Store, 1<<20)
	produce(w)
	knownbug.Shows(w.t, w.doubtOfLoad())
}

func (w *world) doubtOfLoad() error {
	_, err := w.loader.Latest(w.t.Context(), w.x.ID)
	if err != nil && !strings.Contains(err.Error(), "cannot tell whether events with keys of") {
		w.t.Fatal(err)
	}
	return err
}

func TestNoDeletedRowIsShownAfterAChangeOfKeysThatIsHardToSee(t *testing.T) {
	for name, produce := range map[string]func(*world){
		"a key of eight bytes": func(w *world) {
			keyOf := func(idType string) string {
				const headerBytes = 5
				header := keysOfOwnSubject("t.Key", idType)(w)(0)[:headerBytes]
				return string(binary.AppendVarint([]byte(header), 10001))
			}
			w.put(0, keyOf("int"), 1)
			w.writeTo(0, keyOf("long"), nil)
		},
		"two tables that rename a column": func(w *world) {
			w.capture(0, `{"id":1,"table":"a"}`, "c", "a", 1)
			w.capture(0, `{"no":1,"table":"b"}`, "d", "b", 2)
			w.capture(0, `{"no":1,"table":"a"}`, "d", "a", 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, 1, 1, func(w *world) {
				w.start(w.Catalog, w.Store, 1<<20)
				produce(w)
				w.produce(0)
				var verdict error
				if w.doubtOfLoad() == nil && len(w.shown()) > 0 {
					verdict = fmt.Errorf("latest has %q", w.shown())
				}
				knownbug.Shows(w.t, verdict)
			})
		})
	}
}

package published

import (
	"testing"

	"github.com/tarnhq/tarn/internal/state/snapshot"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

var sample = Record{Table: "orders", Holds: []Hold{{State: snapshot.State{Metadata: "m", List: "l", Checksum: 7}, Seen: 9}}}

func TestRecordFormatIsStable(t *testing.T) { golden.Equal(t, "record", sample.Encode()) }

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"table":"orders","holds":[{"state":{"Metadata":"m"},"seen":4294967295}]}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		value := recordFormat.End(append(recordFormat.Begin(nil), payload...), 0)
		r, err := Decode(catalog.Item{Revision: 1, Value: value})
		if err != nil && len(r.Lasting(0)) > 0 {
			t.Errorf("%q has holds, though it gave %v", payload, err)
		}
	})
}

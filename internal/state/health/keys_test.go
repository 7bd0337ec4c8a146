package health

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

var (
	sampleVerdicts = Verdicts{
		"broker-3": {Phase: Avoided, Strikes: 1, Failures: 2, Signal: "store", DelayMs: 310, PeersMs: 95},
		"broker-4": {Phase: Returning, Percent: 25, Strikes: 2, Signal: "cpu", DelayMs: 40},
	}
	sampleReport = []reading{
		{Signal: "store", Micros: 310_000, Suspect: true},
		{Signal: "network", Subject: "broker-7", Micros: 900},
		{Signal: "clients", Client: "10.0.3.9", Micros: 2100},
	}
)

func decodeVerdicts(value []byte) *Standings {
	k := keys("broker")
	return k.decode([]catalog.Item{{Key: k.verdicts(), Value: value}})
}

func TestGolden(t *testing.T) {
	standings := decodeVerdicts(golden.File(t, "verdicts.bin", verdictsFormat.Marshal(sampleVerdicts)))
	if !maps.Equal(standings.Verdicts, sampleVerdicts) {
		t.Errorf("got %v", standings.Verdicts)
	}
	samples := decodeReport("broker-3", golden.File(t, "report.bin", reportFormat.Marshal(sampleReport)))
	want := []Sample{
		{Signal: "store", Subject: "broker-3", Delay: 310 * time.Millisecond, Suspect: true},
		{Signal: "network", Subject: "broker-7", Observer: "broker-3", Delay: 900 * time.Microsecond},
		{Signal: "clients", Subject: "broker-3", Observer: "client 10.0.3.9", Delay: 2100 * time.Microsecond},
	}
	if !slices.Equal(samples, want) {
		t.Errorf("got %v", samples)
	}
}

func FuzzDecode(f *testing.F) {
	for _, sealed := range [][]byte{verdictsFormat.Marshal(sampleVerdicts), reportFormat.Marshal(sampleReport)} {
		if payload, err := verdictsFormat.Open(sealed); err == nil {
			f.Add(payload)
		}
		if payload, err := reportFormat.Open(sealed); err == nil {
			f.Add(payload)
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		standings := decodeVerdicts(verdictsFormat.Seal(payload))
		nodes := []Node{{Name: "broker-3"}, {Name: "broker-4"}, {Name: "broker-7"}}
		state := State{}.Adopt(standings.Verdicts, time.Unix(1, 0))
		state = NewPolicy(storeSignal, peersSignal).Judge(state, time.Unix(2, 0), nodes, decodeReport("broker-3", reportFormat.Seal(payload)))

		working := 0
		for _, node := range nodes {
			share := state.Verdicts[node.Name].Share()
			if share < 0 || share > FullShare {
				t.Errorf("%s has a share of %d", node.Name, share)
			}
			working += min(share, 1)
		}
		if working < 2 {
			t.Errorf("only %d of three nodes may work", working)
		}
	})
}

package restore

import (
	"testing"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestNoTransactionIsTornWhenTheCatalogOfAnotherShapeIsPutBack(t *testing.T) {
	tier.Long(t)
	for name, options := range map[string]harness.Options{
		"etcd": {Etcd: true},
		"fast": {Brokers: 3, Zones: []string{"a", "b", "c"}, LogStoreProfile: "fast"},
	} {
		t.Run(name, func(t *testing.T) {
			dam := &imageDam{t: t}
			options.Compactors = 1
			options.Detour = dam.detour
			c := harness.Start(t, options)
			w := newWitness(t, c)
			defer w.flow(c)()
			amidTransfers(t, c, func() {
				putBackTheLedger(t, c, dam, allButTheStore[:1])
				goOnOrRestore(t, c, w, nil)
			})
		})
	}
}

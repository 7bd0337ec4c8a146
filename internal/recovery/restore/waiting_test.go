package restore

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestARestoreThatIsRunAgainReadsSegmentsThatHaveArrivedSince(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.record()
		name, _ := w.Upload(w.a)
		late := must(w.Store.Get(w.ctx, name, objstore.Whole))
		w.Must(w.Store.Delete(w.ctx, name))

		cfg := w.restoring(w.Store)
		first := must(Run(w.ctx, cfg))
		if again := must(Run(w.ctx, cfg)); again != first {
			t.Errorf("with the same bucket it was done again:\n%s", again)
		}
		w.Must(w.Store.Put(w.ctx, name, late))
		if token(must(Run(w.ctx, cfg))) == token(first) {
			t.Errorf("with another segment it only said:\n%s", first)
		}
	})
}

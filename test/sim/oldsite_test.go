package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/knownbug"
)

func TestAnOldSiteThatCannotReachTheBucketTellsNoEndAfterARestore(t *testing.T) {
	withLedger(t, time.Minute, nil, func(l *ledger) {
		l.write("a=1")
		client := l.newClient()
		defer client.Close()
		admin := kadm.NewClient(client)
		must(0, must(admin.ListEndOffsets(l.t.Context(), ledgerTopic)).Error())
		for _, n := range l.nodes {
			n.process().store.SetHook(func(context.Context, objstore.Call, func() error) error { return objstore.ErrInjected })
		}
		time.Sleep(time.Minute) // for the uploads that are under way
		restored := catalog.NewMemory()
		must(0, l.restoreInto(restored))

		var verdict error
		if ends, err := admin.ListEndOffsets(l.t.Context(), ledgerTopic); err == nil && ends.Error() == nil {
			verdict = fmt.Errorf("the restored cluster takes events, and an old broker says that they end at %d", ends[ledgerTopic][0].Offset)
		}
		knownbug.Shows(l.t, verdict)
		l.end()
		l.catalog = restored // for the final check
	})
}

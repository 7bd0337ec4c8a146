package commit_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/commit"
	"github.com/tarnhq/tarn/internal/table/tabletest"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

func TestALostPageOfALargeIndexIsNoticedWithinAMinute(t *testing.T) {
	tier.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		w := tabletest.New(t, time.Hour)
		tp := w.Create("t", 1)
		for range 1200 {
			w.Produce(tp)
			w.Propose(tp)
			w.Commit(tp)
		}
		reader := index.NewReader(w.Store, 1<<20)
		var pages []string
		w.Must(reader.Objects(t.Context(), w.Table(tp).Root, func(object string) {
			if strings.HasSuffix(object, ".page") {
				pages = append(pages, object)
			}
		}))
		w.Must(w.Store.Delete(t.Context(), pages[2])) // an old one, which retention does not read

		ctx, stop := context.WithTimeoutCause(t.Context(), time.Minute, errors.New("nobody has noticed the loss"))
		defer stop()
		commit.New(commit.Config{
			Catalog: w.Catalog, Store: w.Store, Bucket: tabletest.Bucket, Cluster: w.Cluster, Topics: w.Topics, Index: reader, Grace: w.Grace,
			Owns: func(*topic.Topic) bool { return true }, IndexDamaged: func(string) { stop() }, Now: time.Now, Past: time.Now, Logger: w.Logger,
		}).Run(ctx)

		verdict := context.Cause(ctx)
		if errors.Is(verdict, context.Canceled) {
			verdict = nil
		}
		knownbug.Shows(t, verdict)
	})
}

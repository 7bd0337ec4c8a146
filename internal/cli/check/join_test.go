package check_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/cli/check"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/table/tabletest"
)

// rolledBack is a catalog as it was at some revision.
type rolledBack struct {
	catalog.Catalog
	to catalog.Revision
}

func (p rolledBack) Read(ctx context.Context, _ catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	return p.Catalog.Read(ctx, p.to, ranges...)
}

func TestACatalogFromAfterTheNewestMarkAndBeforeTheNewestLogObjectIsAViolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		revision := func() catalog.Revision {
			view, err := s.Catalog.Read(t.Context(), catalog.Latest)
			s.Must(err)
			return view.Revision
		}
		s.Must(backup.Keep(t.Context(), s.Cluster, s.Store, s.Logger))
		old := rolledBack{s.Catalog, revision()}
		s.Create("confirmed", 1)
		s.Must(backup.Keep(t.Context(), s.Cluster, s.Store, s.Logger))
		before := revision()

		report, err := check.Run(t.Context(), check.Config{Catalog: old, Store: s.Store, Bucket: tabletest.Bucket, Depth: check.Files})
		if err != nil || report.Violations != 1 || !strings.Contains(report.Summary(), "but it has been at") {
			t.Errorf("got error %v and\n%s", err, report.Summary())
		}
		if revision() != before {
			t.Error("the check has written to the catalog")
		}
		if report := s.audit(s.Store, check.Files); report.Violations > 0 {
			t.Errorf("of the catalog as it is now:\n%s", report.Summary())
		}
	})
}

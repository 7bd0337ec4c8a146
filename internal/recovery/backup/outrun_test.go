package backup

import (
	"context"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// outrun is a catalog that loses a revision while its entries are being read.
type outrun struct{ *scene }

func (c outrun) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	return c.catalog.Watch(ctx, r, after, deliver)
}

func (c outrun) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if slices.ContainsFunc(ranges, func(r catalog.Range) bool { return r.Limit == pageEntries }) {
		c.change(c.member)
		c.catalog.Compact()
	}
	return c.catalog.Read(ctx, at, ranges...)
}

func TestABackupByHandOutlastsItsRevision(t *testing.T) {
	s := newScene(t)
	s.append(s.member, 0)
	_, err := Take(s.ctx, outrun{s})
	knownbug.Shows(t, err)
}

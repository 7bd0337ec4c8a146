package backup

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/knownbug"
)

// outrun is a catalog that loses a revision while its entries are being read.
type outrun struct {
	*scene
	meanwhile func()
}

func (c outrun) Watch(ctx context.Context, r catalog.Range, after catalog.Revision, deliver func([]catalog.Change)) error {
	return c.catalog.Watch(ctx, r, after, deliver)
}

func (c outrun) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if slices.ContainsFunc(ranges, func(r catalog.Range) bool { return r.Limit == pageEntries }) {
		c.meanwhile()
		c.change(c.member)
		c.catalog.Compact()
	}
	return c.catalog.Read(ctx, at, ranges...)
}

func TestABackupByHandOutlastsItsRevision(t *testing.T) {
	s := newScene(t)
	for range 3 * pageEntries {
		s.append(s.member, 0)
	}
	want := must(Take(s.ctx, s.catalog))
	got := must(Take(s.ctx, outrun{s, func() { s.append(s.member, 0) }}))
	if !reflect.DeepEqual(got.Items, want.Items) {
		t.Errorf("it has %d keys, which are not the %d of its revision", len(got.Items), len(want.Items))
	}
}

func TestABackupByHandOutlastsATrimOfItsEntries(t *testing.T) {
	s := newScene(t)
	for range 3 {
		s.append(s.member, 0)
	}
	want := must(Take(s.ctx, s.catalog))
	trim := func() {
		oldest := catalog.Range{Start: entryKeys.Start, End: want.In(entryKeys)[1].Key}
		must(s.catalog.Commit(s.ctx, catalog.Txn{Then: []catalog.Op{catalog.Delete(oldest)}}))
	}
	got, err := Take(s.ctx, outrun{s, trim})
	if err == nil && !reflect.DeepEqual(got.Items, want.Items) {
		t.Fatal("a backup has left out the entries that were trimmed meanwhile")
	}
	knownbug.Shows(t, err)
}

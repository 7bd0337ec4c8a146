package cataloglog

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
	return c.Catalog.Watch(ctx, r, after, deliver)
}

func (c outrun) Read(ctx context.Context, at catalog.Revision, ranges ...catalog.Range) (catalog.View, error) {
	if slices.ContainsFunc(ranges, func(r catalog.Range) bool { return r.Limit == pageEntries }) {
		c.meanwhile()
		c.Change(c.Member)
		c.Catalog.Compact()
	}
	return c.Catalog.Read(ctx, at, ranges...)
}

func TestABackupByHandOutlastsItsRevision(t *testing.T) {
	s := newScene(t)
	for range 3 * pageEntries {
		s.Append(s.Member, 0)
	}
	want := must(Take(s.Ctx, s.Catalog))
	got := must(Take(s.Ctx, outrun{s, func() { s.Append(s.Member, 0) }}))
	if !reflect.DeepEqual(got.Items, want.Items) {
		t.Errorf("it has %d keys, which are not the %d of its revision", len(got.Items), len(want.Items))
	}
}

func TestABackupByHandOutlastsATrimOfItsEntries(t *testing.T) {
	s := newScene(t)
	for range 3 {
		s.Append(s.Member, 0)
	}
	want := must(Take(s.Ctx, s.Catalog))
	trim := func() {
		oldest := catalog.Range{Start: entryKeys.Start, End: want.In(entryKeys)[1].Key}
		must(s.Catalog.Commit(s.Ctx, catalog.Txn{Then: []catalog.Op{catalog.Delete(oldest)}}))
	}
	got, err := Take(s.Ctx, outrun{s, trim})
	if err == nil && !reflect.DeepEqual(got.Items, want.Items) {
		t.Fatal("a backup has left out the entries that were trimmed meanwhile")
	}
	knownbug.Shows(t, err)
}

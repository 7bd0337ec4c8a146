package settings

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

var quiet = slog.New(slog.DiscardHandler)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func join(t *testing.T) (*cluster.Cluster, catalog.Catalog) {
	cat := catalog.NewMemory()
	return must(cluster.Join(t.Context(), cat, objstore.NewMemory())), cat
}

func given[T any](value T) Wish[T] { return Wish[T]{Given: &value} }

func TestOnlyANodeThatAsksForAChangeMakesOne(t *testing.T) {
	member, _ := join(t)
	for i, start := range []struct {
		wish Wish[time.Duration]
		want time.Duration
		err  error
	}{
		{wish: Wish[time.Duration]{}, want: time.Hour},
		{wish: given(time.Duration(0)), err: ErrDiffers},
		{wish: given(time.Hour), want: time.Hour},
		{wish: Wish[time.Duration]{Given: new(time.Minute), Change: true}, want: time.Minute},
		{wish: Wish[time.Duration]{}, want: time.Minute},
		{wish: Wish[time.Duration]{Change: true}, want: time.Minute},
		{wish: given(time.Hour), err: ErrDiffers},
	} {
		got, err := Grace.Agree(t.Context(), member, start.wish, quiet)
		if !errors.Is(err, start.err) || err == nil && got != start.want {
			t.Errorf("start %d gives %v, %v", i, got, err)
		}
	}
}

func TestOfManyFirstNodesThatDifferOneStarts(t *testing.T) {
	member, _ := join(t)
	errs := make([]error, 240)
	var starts sync.WaitGroup
	for i := range errs {
		starts.Go(func() { _, errs[i] = Grace.Agree(t.Context(), member, given(time.Duration(i)), quiet) })
	}
	starts.Wait()
	if others := slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, ErrDiffers) }); len(others) != 1 || others[0] != nil {
		t.Error(others)
	}
}

func TestSuperUsersAreASet(t *testing.T) {
	member, _ := join(t)
	if got := must(SuperUsers.Read(t.Context(), member, Wish[[]string]{})); !slices.Equal(got, []string{"admin"}) {
		t.Error(got)
	}
	must(SuperUsers.Agree(t.Context(), member, given([]string{"bo", "ann"}), quiet))
	must(SuperUsers.Agree(t.Context(), member, given([]string{"ann", "bo", "ann"}), quiet))
	if _, err := SuperUsers.Agree(t.Context(), member, given([]string{"ann", "bo", "cy"}), quiet); !errors.Is(err, ErrDiffers) {
		t.Error(err)
	}
	if got := must(SuperUsers.Read(t.Context(), member, given([]string{"cy"}))); !slices.Equal(got, []string{"ann", "bo"}) {
		t.Error(got)
	}
}

func TestADamagedSettingIsNotGuessed(t *testing.T) {
	member, cat := join(t)
	must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(Grace.key, []byte("not an envelope"))}}))
	if _, err := Grace.Agree(t.Context(), member, given(time.Second), quiet); !errors.Is(err, envelope.ErrCorrupt) {
		t.Error(err)
	}
	must(Grace.Agree(t.Context(), member, Wish[time.Duration]{Given: new(time.Minute), Change: true}, quiet))
	if got := must(Grace.Agree(t.Context(), member, Wish[time.Duration]{}, quiet)); got != time.Minute {
		t.Error(got)
	}
}

func TestANodeStartsInACatalogThatTakesNoWrites(t *testing.T) {
	member, cat := join(t)
	must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(cluster.SealKey, []byte("restores/waiting"))}}))
	if got, err := Grace.Agree(t.Context(), member, given(time.Minute), quiet); err != nil || got != time.Minute {
		t.Error(got, err)
	}
}

func TestGolden(t *testing.T) {
	grace := golden.File(t, "grace.bin", format.Marshal(stored[time.Duration]{90 * time.Minute}))
	if got := must(Grace.decode(catalog.Item{Value: grace})); got != 90*time.Minute {
		t.Error(got)
	}
	names := []string{"admin", "ops"}
	users := golden.File(t, "super-users.bin", format.Marshal(stored[[]string]{names}))
	if got := must(SuperUsers.decode(catalog.Item{Value: users})); !slices.Equal(got, names) {
		t.Error(got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(`{"value":["b","a"]}`))
	f.Add([]byte(`{"value":3600000000000}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		item := catalog.Item{Value: format.Seal(payload)}
		if grace, err := Grace.decode(item); err == nil && must(Grace.decode(catalog.Item{Value: format.Marshal(stored[time.Duration]{grace})})) != grace {
			t.Errorf("%s does not survive being written again", payload)
		}
		if names, err := SuperUsers.decode(item); err == nil && !slices.IsSorted(names) {
			t.Errorf("%s gives %q", payload, names)
		}
	})
}

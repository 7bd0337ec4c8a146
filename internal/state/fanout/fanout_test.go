package fanout

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

var (
	billing = Client{User: "u", Host: "10.0.0.1", ID: "billing"}
	orders  = Grant{Run: 8, Topics: []topic.ID{{1}}}
)

func twoBrokers(t *testing.T, test func(t *testing.T, a, b *Registry)) {
	synctest.Test(t, func(t *testing.T) {
		member, err := cluster.Join(t.Context(), catalog.NewMemory(), objstore.NewMemory())
		if err != nil {
			t.Fatal(err)
		}
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		a, b := New(member), New(member)
		running.Go(func() { a.Run(ctx) })
		running.Go(func() { b.Run(ctx) })
		test(t, a, b)
	})
}

func replace(t *testing.T, r *Registry, c Client, next Grant) {
	t.Helper()
	if err := r.Replace(t.Context(), c, r.Of(c), next); err != nil {
		t.Fatal(err)
	}
}

func TestEveryBrokerLearnsOfAGrantAndNoneOverwritesANewerOne(t *testing.T) {
	twoBrokers(t, func(t *testing.T, a, b *Registry) {
		replace(t, a, billing, orders)
		time.Sleep(time.Second)
		if got := b.Of(billing); got.Run != 8 || !got.Covers(topic.ID{1}) {
			t.Errorf("the other broker has %+v", got)
		}
		if got := b.Of(Client{User: "v", Host: billing.Host, ID: billing.ID}); got.Run != 0 {
			t.Errorf("another user has %+v", got)
		}
		if err := b.Replace(t.Context(), billing, Grant{}, Grant{Run: 100}); !errors.Is(err, catalog.ErrConflict) {
			t.Errorf("a stale write: %v", err)
		}
	})
}

func TestGrantsAreBoundedAndThoseNotRenewedMakeRoom(t *testing.T) {
	twoBrokers(t, func(t *testing.T, a, _ *Registry) {
		large := Grant{Run: 8, Topics: make([]topic.ID, MaxTopics)}
		for i := range maxNamed / MaxTopics {
			replace(t, a, Client{ID: fmt.Sprint(i)}, large)
		}
		if err := a.Replace(t.Context(), billing, Grant{}, orders); !errors.Is(err, errFull) {
			t.Errorf("one too many: %v", err)
		}

		renewed, abandoned := Client{ID: "0"}, Client{ID: "1"}
		time.Sleep(dropAfter - time.Minute)
		if !a.Of(renewed).Aging() {
			t.Error("a grant would be dropped before it was due for renewal")
		}
		replace(t, a, renewed, large)
		time.Sleep(2 * time.Minute)
		replace(t, a, billing, orders)
		if a.Of(renewed).Run == 0 || a.Of(abandoned).Run != 0 {
			t.Errorf("the runs are %d and %d", a.Of(renewed).Run, a.Of(abandoned).Run)
		}
	})
}

func TestOneUserCannotTakeAllGrants(t *testing.T) {
	twoBrokers(t, func(t *testing.T, a, b *Registry) {
		large := Grant{Run: 8, Topics: make([]topic.ID, MaxTopics)}
		for i := range maxNamed / MaxTopics {
			_ = []*Registry{a, b}[i%2].Replace(t.Context(), Client{User: "eve", ID: fmt.Sprint(i)}, Grant{}, large)
			time.Sleep(time.Second)
		}
		replace(t, a, billing, orders)
	})
}

func TestStoredFormatHasNotChanged(t *testing.T) {
	golden.Equal(t, "grant.golden", append([]byte(billing.key()), format.Marshal(orders)...))
}

func FuzzAnyValueIsAUsableGrantOrNone(f *testing.F) {
	f.Add([]byte(`{"Run":-1,"Topics":["01000000-0000-0000-0000-000000000000"]}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if g := decode(format.Seal(payload)); g.Run <= 0 && len(g.Topics) > 0 {
			t.Errorf("%+v would divide by its Run", g)
		}
	})
}

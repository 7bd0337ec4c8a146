package quota

import (
	"errors"
	"fmt"
	"log/slog"
	"reflect"
	"sync"
	"testing"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/test/golden"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func produceAt(e Entity, rate float64) Change {
	return Change{Entity: e, Set: map[Kind]float64{Produce: rate}}
}

func TestPrecedenceAndSharingAreKafkas(t *testing.T) {
	ann, app := Called("ann"), Called("app")
	order := []struct{ set, sharers Entity }{
		{Entity{ann, app}, Entity{ann, app}},
		{Entity{ann, Default}, Entity{ann, app}},
		{Entity{User: ann}, Entity{User: ann}},
		{Entity{Default, app}, Entity{ann, app}},
		{Entity{Default, Default}, Entity{ann, app}},
		{Entity{User: Default}, Entity{User: ann}},
		{Entity{ClientID: app}, Entity{ClientID: app}},
		{Entity{ClientID: Default}, Entity{ClientID: app}},
	}
	var s *Set
	for i, o := range order {
		s = s.with([]Change{produceAt(o.set, float64(i+1))})
	}
	for i, o := range order {
		if rate, sharers := s.Find(Produce, "ann", "app"); rate != float64(i+1) || sharers != o.sharers {
			t.Errorf("step %d finds %v for %v", i+1, rate, sharers)
		}
		if rate, _ := s.Find(Fetch, "ann", "app"); rate != 0 {
			t.Errorf("a quota on producing limits fetching")
		}
		s = s.with([]Change{{Entity: o.set, Remove: []Kind{Produce}}})
	}
	if left := s.Entities(); len(left) > 0 {
		t.Errorf("%v are left", left)
	}
}

var sample = new(Set).with([]Change{
	{Entity: Entity{Called("ann"), Called("")}, Set: map[Kind]float64{Produce: 1 << 20, Fetch: 2 << 20, Request: 12.5}},
	produceAt(Entity{User: Default}, 1e9),
})

func TestGolden(t *testing.T) {
	if got := must(decode(golden.File(t, "quotas.bin", sample.encode()))); !reflect.DeepEqual(got, sample) {
		t.Errorf("got %v", got)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(must(format.Open(sample.encode())))
	f.Fuzz(func(t *testing.T, payload []byte) {
		s, err := decode(format.Seal(payload))
		if err == nil && !reflect.DeepEqual(must(decode(s.encode())), s) {
			t.Errorf("%s does not survive being written again", payload)
		}
	})
}

func open(t *testing.T) (*cluster.Cluster, *Registry) {
	member := must(cluster.Join(t.Context(), catalog.NewMemory(), objstore.NewMemory()))
	return member, must(Open(t.Context(), member, slog.New(slog.DiscardHandler)))
}

func TestChangesThroughSeveralBrokersAreAllKept(t *testing.T) {
	member, r := open(t)
	var all sync.WaitGroup
	for i := range 8 {
		all.Go(func() {
			other := must(Open(t.Context(), member, r.logger))
			if err := other.Alter(t.Context(), []Change{produceAt(Entity{User: Called(fmt.Sprint(i))}, 1)}, false); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if got := len(must(r.Latest(t.Context())).Entities()); got != 8 {
		t.Errorf("%d quotas are kept", got)
	}
}

func TestQuotasAreBounded(t *testing.T) {
	var changes []Change
	for i := range MaxEntities + 1 {
		changes = append(changes, produceAt(Entity{User: Called(fmt.Sprint(i))}, 1))
	}
	_, r := open(t)
	if err := r.Alter(t.Context(), changes, false); !errors.Is(err, ErrInvalid) {
		t.Errorf("too many: %v", err)
	}
	if err := r.Alter(t.Context(), changes[1:], false); err != nil {
		t.Error(err)
	}
}

func TestADamagedValueKeepsTheLastQuotasAndIsReplacedByTheNextChange(t *testing.T) {
	member, r := open(t)
	if err := r.Alter(t.Context(), []Change{produceAt(Entity{User: Default}, 1)}, false); err != nil {
		t.Fatal(err)
	}
	damaged := r.Current().encode()
	damaged[len(damaged)/2] ^= 1
	must(member.Commit(t.Context(), cluster.NoObjects, catalog.Txn{Then: []catalog.Op{catalog.Put(Key, damaged)}}))
	if err := r.Alter(t.Context(), []Change{produceAt(Entity{ClientID: Default}, 2)}, false); err != nil {
		t.Fatal(err)
	}
	if got := len(must(Open(t.Context(), member, r.logger)).Current().Entities()); got != 2 {
		t.Errorf("a new broker finds %d quotas", got)
	}
}

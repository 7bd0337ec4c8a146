package topic

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Each of these changes fails the writes that any node has under way: see Set.Guard.
func TestOneUserMovesTheGuardOnlySoOften(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, log := catalog.NewMemory(), slog.New(slog.DiscardHandler)
		member, err := cluster.Join(t.Context(), cat, objstore.NewMemory())
		if err != nil {
			t.Fatal(err)
		}
		r, err := Open(t.Context(), cat, member, log)
		if err != nil {
			t.Fatal(err)
		}
		r.Limits = limit.New(limit.Config{Topics: 1000, Partitions: 1000, UserPercent: 25, Unshared: []string{"admin"}, Logger: log})
		churn := func(user string) time.Duration {
			ctx := limit.For(t.Context(), limit.Client{User: user})
			began := time.Now()
			for i := range 40 {
				topic, err := r.Create(ctx, Spec{Name: fmt.Sprint(user, i), Partitions: 1})
				if err != nil {
					t.Fatal(err)
				}
				if err := r.Delete(ctx, topic.ID); err != nil {
					t.Fatal(err)
				}
			}
			return time.Since(began)
		}
		user, super := churn("eve"), churn("admin")
		if user < 1900*time.Millisecond || super < 39*guardGap || super > 41*guardGap {
			t.Errorf("40 changes took a user %v, and a super user %v", user, super)
		}
	})
}

func TestDeletionsLeaveAWriterTimeThoughTheCatalogIsFarAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes, each, latency = 3, 40, 30 * time.Millisecond
		cat, store, log := catalog.NewMemory(), objstore.NewMemory(), slog.New(slog.DiscardHandler)
		open := func(seed uint64) (*Registry, *cluster.Cluster) {
			link := catalog.NewFaulty(cat, seed, catalog.Faults{Latency: latency})
			t.Cleanup(func() { link.Close() })
			member, err := cluster.Join(t.Context(), link, store)
			if err != nil {
				t.Fatal(err)
			}
			r, err := Open(t.Context(), link, member, log)
			if err != nil {
				t.Fatal(err)
			}
			return r, member
		}
		writer, member := open(0)
		doomed := map[*Registry][]ID{}
		for node := range uint64(nodes) {
			r, _ := open(1 + node)
			for i := range each {
				topic, err := r.Create(t.Context(), Spec{Name: fmt.Sprint("t", node, "x", i), Partitions: 1})
				if err != nil {
					t.Fatal(err)
				}
				doomed[r] = append(doomed[r], topic.ID)
			}
		}
		var deleting sync.WaitGroup
		defer deleting.Wait()
		for r, ids := range doomed {
			deleting.Go(func() {
				for _, id := range ids {
					if err := r.Delete(t.Context(), id); err != nil {
						t.Error(err)
					}
				}
			})
		}

		// A writer that has lost reads the topics, then its lane, and commits again.
		write := func() error {
			if err := writer.Sync(t.Context()); err != nil {
				return err
			}
			guard := writer.Current().Guard()
			_, _ = member.Catalog().Read(t.Context(), catalog.Latest, catalog.Key("lane"))
			_, err := member.Commit(t.Context(), cluster.NoObjects, catalog.Txn{If: []catalog.Cond{guard}, Then: []catalog.Op{catalog.Put("lane", nil)}})
			return err
		}
		writes, conflicts := 0, 0
		for more := true; more; more = len(writer.Current().All()) > nodes {
			if write() == nil {
				writes++
			} else {
				conflicts++
			}
		}
		if writes < conflicts*3/2 {
			t.Errorf("%d writes got through, and %d failed", writes, conflicts)
		}
	})
}

func TestAUserHasOnlySoManyTopicsAndPartitions(t *testing.T) {
	cat, log := catalog.NewMemory(), slog.New(slog.DiscardHandler)
	member, err := cluster.Join(t.Context(), cat, objstore.NewMemory())
	if err != nil {
		t.Fatal(err)
	}
	r, err := Open(t.Context(), cat, member, log)
	if err != nil {
		t.Fatal(err)
	}
	r.Limits = limit.New(limit.Config{Topics: 8, Partitions: 400, UserPercent: 25, Logger: log})
	eve := limit.For(t.Context(), limit.Client{User: "eve"})
	create := func(name string, partitions int32) error {
		_, err := r.Create(eve, Spec{Name: name, Partitions: partitions})
		return err
	}
	id := func(name string) ID { return r.Current().ByName(name).ID }
	expect := func(what string, err, want error) {
		t.Helper()
		if !errors.Is(err, want) {
			t.Fatalf("%s: got %v, want %v", what, err, want)
		}
	}
	expect("too many partitions", create("a", 101), limit.ErrExceeded)
	expect("the first", create("a", 90), nil)
	expect("the second", create("b", 1), nil)
	expect("too many topics", create("c", 1), limit.ErrExceeded)
	expect("growing too far", r.Grow(eve, id("b"), 11), limit.ErrExceeded)
	expect("deleting", r.Delete(eve, id("a")), nil)
	expect("in its place", create("c", 90), nil)
	expect("deleting", r.Delete(eve, id("c")), nil)
	expect("using up lanes", create("d", 90), limit.ErrExceeded)
}

func TestLaneIDsNeverWrapAround(t *testing.T) {
	cat, nodes := twoRegistries()
	r := nodes[0]
	nearlyAll := freeFormat.Marshal(endCell - 2*lane.Slots)
	must(cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(freeKey, nearlyAll)}}))

	last := must(r.Create(ctx, Spec{Name: "last", Partitions: lane.Slots + 1}))
	if _, err := r.Create(ctx, Spec{Name: "beyond", Partitions: 1}); !errors.Is(err, limit.ErrExceeded) {
		t.Errorf("creating: %v", err)
	}
	if err := r.Grow(ctx, last.ID, 100); !errors.Is(err, limit.ErrExceeded) {
		t.Errorf("growing: %v", err)
	}
	if err := r.Delete(ctx, last.ID); err != nil {
		t.Errorf("deleting: %v", err)
	}
}

// At full speed, a super user or any client of an open cluster would use the rest up in hours.
func TestTheSecondHalfOfTheLaneIDsIsGivenOutSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cat, log := catalog.NewMemory(), slog.New(slog.DiscardHandler)
		r := must(Open(t.Context(), cat, must(cluster.Join(t.Context(), cat, objstore.NewMemory())), log))
		r.Limits = limit.New(limit.Config{Topics: 10, Partitions: 1000, UserPercent: 25, Unshared: []string{"admin"}, Logger: log})
		churn := func(user string) (created int) {
			ctx := limit.For(t.Context(), limit.Client{User: user})
			for ; created < 50; created++ {
				topic, err := r.Create(ctx, Spec{Name: "a", Partitions: 200})
				if errors.Is(err, limit.ErrExceeded) {
					break
				}
				must(0, r.Delete(ctx, must(topic, err).ID))
			}
			return created
		}
		if created := churn(""); created != 50 {
			t.Errorf("a young cluster took only %d topics", created)
		}

		must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(freeKey, freeFormat.Marshal(scarceCell.roundedUp()))}}))
		must(0, r.Sync(t.Context()))
		for _, user := range []string{"", "admin"} {
			if created := churn(user); created != 10 {
				t.Errorf("user %q created %d topics in a day, want 10", user, created)
			}
			if created := churn("eve"); created != 2 {
				t.Errorf("eve was left %d topics, want her own 2", created)
			}
			time.Sleep(24 * time.Hour)
		}
	})
}

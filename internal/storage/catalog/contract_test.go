package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
)

// A backend is an empty catalog, and a way to make it forget its history.
type backend struct {
	Catalog
	compact func()
}

func runContract(t *testing.T, open func(*testing.T) backend) {
	for name, test := range contract {
		t.Run(name, func(t *testing.T) { test(t, open(t)) })
	}
}

func TestMemoryKeepsTheContract(t *testing.T) {
	for name, test := range contract {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := NewMemory()
				test(t, backend{m, m.Compact})
			})
		})
	}
}

func TestFaultyWithoutFaultsKeepsTheContract(t *testing.T) {
	runContract(t, func(*testing.T) backend {
		m := NewMemory()
		return backend{NewFaulty(m, 1, Faults{}), m.Compact}
	})
}

var contract = map[string]func(*testing.T, backend){
	"ConditionsDecideWhetherATxnApplies": func(t *testing.T, cat backend) {
		rev := put(t, cat, "k", "m", "lane/5", "")
		for i, c := range []struct {
			cond Cond
			want error
		}{
			{Unchanged("k", rev), nil}, {Unchanged("k", rev-1), ErrConflict}, {Unchanged("k", 0), ErrConflict},
			{WrittenSince("k", rev), nil}, {WrittenSince("k", rev-1), nil}, {WrittenSince("k", rev+1), ErrConflict},
			{WrittenSince("absent", 0), nil}, {WrittenSince("absent", 1), ErrConflict},
			{UnwrittenAfter(Range{Start: "a", End: "m"}, rev), nil}, {UnwrittenAfter(Range{Start: "a", End: "m"}, rev-1), ErrConflict},
			{UnwrittenAfter(Prefix("absent/"), 1), nil},
			{Unchanged("absent", 0), nil}, {Unchanged("absent", rev), ErrConflict},
			{Empty(Range{Start: "lane/6", End: "lane0"}), nil}, {Empty(Range{Start: "lane/", End: "lane/5"}), nil},
			{Empty(Range{Start: "lane/4", End: "lane0"}), ErrConflict}, {Empty(Key("lane/5")), ErrConflict},
			{Equal("k", []byte("m")), nil}, {Equal("k", []byte("n")), ErrConflict},
			{Equal("lane/5", nil), nil}, {Equal("absent", nil), ErrConflict},
			{Below("k", []byte("n")), nil}, {Below("k", []byte("m")), ErrConflict}, {Below("absent", []byte("z")), ErrConflict},
		} {
			key := "out/" + strconv.Itoa(i)
			_, bare := cat.Commit(t.Context(), Txn{If: []Cond{c.cond}})
			_, err := cat.Commit(t.Context(), Txn{If: []Cond{c.cond}, Then: []Op{Put(key, nil)}})
			if written := len(read(t, cat, Key(key))) == 1; err != c.want || bare != c.want || written != (c.want == nil) {
				t.Errorf("%+v: got %v and %v, written %v; want %v", c.cond, bare, err, written, c.want)
			}
		}
	},

	"PartsSucceedOneByOneAndSeeTheStateFromBefore": func(t *testing.T, cat backend) {
		before := put(t, cat, "b/1", "x", "b/2", "y")
		result := must(cat.Commit(t.Context(), Txn{Then: []Op{Put("a/0", []byte("outer"))}, Parts: []Part{
			{If: []Cond{Empty(Prefix("a/"))}, Then: []Op{Put("a/1", []byte("new"))}, Else: Prefix("a/")},
			{If: []Cond{Empty(Prefix("b/"))}, Then: []Op{Put("b/1", []byte("lost"))}, Else: Prefix("b/")},
			{If: []Cond{Empty(Prefix("b/"))}, Else: Range{Start: "b/", End: "b0", Reverse: true, Limit: 1}},
			{If: []Cond{Empty(Prefix("b/"))}},
		}}))
		for i, want := range [][]string{nil, {"b/1=x", "b/2=y"}, {"b/2=y"}, nil} {
			if result.Parts[i].Applied != (i == 0) {
				t.Errorf("part %d: applied is %v", i, result.Parts[i].Applied)
			}
			wantItems(t, result.Parts[i].Else, want...)
		}
		items := read(t, cat, everything)
		wantItems(t, items, "a/0=outer", "a/1=new", "b/1=x", "b/2=y")
		if result.Revision != before+1 || items[1].Revision != result.Revision {
			t.Errorf("revisions: before %d, result %d, item %d", before, result.Revision, items[1].Revision)
		}
	},

	"AConflictStopsAllParts": func(t *testing.T, cat backend) {
		_, err := cat.Commit(t.Context(), Txn{If: []Cond{Unchanged("k", 9)}, Parts: []Part{{Then: []Op{Put("p", nil)}}}})
		if !errors.Is(err, ErrConflict) || read(t, cat, everything) != nil {
			t.Errorf("got %v", err)
		}
	},

	"WritingNothingMakesNoRevision": func(t *testing.T, cat backend) {
		rev := put(t, cat, "k", "v")
		for _, txn := range []Txn{{}, {Then: []Op{Delete(Prefix("x"))}}, {Parts: []Part{{If: []Cond{Empty(Key("k"))}, Then: []Op{Put("k", nil)}}}}} {
			if got := must(cat.Commit(t.Context(), txn)).Revision; got != rev {
				t.Errorf("%+v: revision %d, want %d", txn, got, rev)
			}
		}
		if got := must(cat.Read(t.Context(), Latest)).Revision; got != rev {
			t.Errorf("read of nothing: revision %d, want %d", got, rev)
		}
	},

	"LimitsAreExact": func(t *testing.T, cat backend) {
		parts := func(n int) (txn Txn) {
			for i := range n {
				txn.Parts = append(txn.Parts, Part{Then: []Op{Put(fmt.Sprint("a", i), nil), Put(fmt.Sprint("b", i), nil)}})
			}
			return txn
		}
		sized := func(n int) Txn { return Txn{Then: []Op{Put("k", make([]byte, n-1))}} }
		for name, txn := range map[string]Txn{
			"operations": parts(MaxOps - 1),
			"bytes":      sized(MaxBytes + 1),
			"put twice":  {Then: []Op{Put("k", nil)}, Parts: []Part{{Then: []Op{Put("k", nil)}}}},
			"deleted":    {Then: []Op{Delete(Prefix("k")), Put("k1", nil)}},
		} {
			if _, err := cat.Commit(t.Context(), txn); !errors.Is(err, ErrTooLarge) {
				t.Errorf("%s: got %v, want ErrTooLarge", name, err)
			}
		}
		wantItems(t, read(t, cat, everything))
		for _, txn := range []Txn{parts(MaxOps - 2), sized(MaxBytes)} {
			// On a busy machine the largest can outlast commitTimeout, which says nothing about its size.
			_, err := cat.Commit(t.Context(), txn)
			for try := 0; try < 10 && errors.Is(err, context.DeadlineExceeded); try++ {
				_, err = cat.Commit(t.Context(), txn)
			}
			must(0, err)
		}
	},

	"ReadsHonourTheirOptionsAcrossPages": func(t *testing.T, cat backend) {
		var all []string
		for range 2*readPageKeys/100 + 1 {
			var batch []string
			for range 100 {
				key := fmt.Sprintf("k/%05d", len(all))
				batch, all = append(batch, key, "v"), append(all, key)
			}
			put(t, cat, batch...)
		}
		put(t, cat, "j", "before", "l", "after")
		for _, limit := range []int{0, 1, readPageKeys, readPageKeys + 1, len(all) + 1} {
			for options := range 4 {
				r := Range{Start: "k/", End: "k0", Limit: limit, Reverse: options&1 != 0, KeysOnly: options&2 != 0}
				var want []string
				for _, key := range all {
					want = append(want, key+map[bool]string{true: "=", false: "=v"}[r.KeysOnly])
				}
				if r.Reverse {
					slices.Reverse(want)
				}
				if limit > 0 {
					want = want[:min(limit, len(want))]
				}
				if got := pairs(read(t, cat, r)); !slices.Equal(got, want) {
					t.Errorf("%+v: got %d items from %s, want %d from %s", r, len(got), got[0], len(want), want[0])
				}
			}
		}
	},

	"ManyRangesAreReadAtOneRevision": func(t *testing.T, cat backend) {
		put(t, cat, "k", "0")
		background(t, func(ctx context.Context) {
			for n := 0; n < 5000 && ctx.Err() == nil; n++ {
				_, _ = cat.Commit(ctx, Txn{Then: []Op{Put("k", []byte(strconv.Itoa(n)))}})
			}
		})
		for range 20 {
			view := must(cat.Read(t.Context(), Latest, slices.Repeat([]Range{Key("k")}, 3*MaxOps+1)...))
			for i := range view.Ranges {
				if view.First(i).Revision != view.Revision {
					t.Fatalf("range %d is of revision %d in a view of %d", i, view.First(i).Revision, view.Revision)
				}
			}
		}
	},

	"ThePastCanBeReadUntilItIsCompacted": func(t *testing.T, cat backend) {
		old := put(t, cat, "a", "1", "b", "1")
		must(cat.Commit(t.Context(), Txn{Then: []Op{Delete(Key("a")), Put("b", []byte("2")), Put("c", []byte("2"))}}))
		now := put(t, cat, "c", "3")
		wantItems(t, must(cat.Read(t.Context(), old, everything)).Ranges[0], "a=1", "b=1")
		cat.compact()
		wantItems(t, must(cat.Read(t.Context(), now, everything)).Ranges[0], "b=2", "c=3")
		if _, err := cat.Read(t.Context(), old, everything); !errors.Is(err, ErrCompacted) {
			t.Errorf("read: got %v, want ErrCompacted", err)
		}
		if err := cat.Watch(t.Context(), everything, old, func([]Change) {}); !errors.Is(err, ErrCompacted) {
			t.Errorf("watch: got %v, want ErrCompacted", err)
		}
		if _, err := cat.Read(t.Context(), now+1000, everything); err == nil {
			t.Error("read the future")
		}
	},

	"AWatchMissesNothingAfterItsRevision": func(t *testing.T, cat backend) {
		listed := put(t, cat, "w/0", "listed")
		put(t, cat, "w/1", "a", "w/2", "b", "x", "elsewhere")
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var got []string
		err := cat.Watch(ctx, Prefix("w/"), listed, func(changes []Change) {
			for _, c := range changes {
				got = append(got, fmt.Sprintf("%d %s=%s %v", c.Revision-listed, c.Key, c.Value, c.Deleted))
			}
			if len(got) > 2 {
				cancel()
			} else {
				must(cat.Commit(ctx, Txn{Then: []Op{Delete(Range{Start: "w/0", End: "w/2"})}}))
			}
		})
		want := []string{"1 w/1=a false", "1 w/2=b false", "2 w/0= true", "2 w/1= true"}
		if !slices.Equal(got, want) || !errors.Is(err, context.Canceled) {
			t.Errorf("got %q and %v, want %q", got, err, want)
		}
	},

	"RacingWritersLoseNoUpdate": func(t *testing.T, cat backend) {
		const writers, each = "abcdefgh", 20
		var wg sync.WaitGroup
		for _, letter := range []byte(writers) {
			wg.Go(func() {
				for done := 0; done < each; {
					item := must(Get(t.Context(), cat, "n"))
					if n := bytes.Count(item.Value, []byte{letter}); n != done {
						t.Errorf("%q has %d of %c, want %d", item.Value, n, letter, done)
						return
					}
					txn := Txn{If: []Cond{Unchanged("n", item.Revision)}, Then: []Op{Put("n", append(item.Value, letter))}}
					_, err := cat.Commit(t.Context(), txn)
					if errors.Is(err, ErrUnknown) {
						// The machine has stalled. Once a second try has its answer, the first can no longer apply.
						_, err = cat.Commit(t.Context(), txn)
						if errors.Is(err, ErrConflict) && bytes.Count(must(Get(t.Context(), cat, "n")).Value, []byte{letter}) > done {
							err = nil
						}
					}
					if !errors.Is(err, ErrConflict) {
						must(0, err)
						done++
					}
				}
			})
		}
		wg.Wait()
		if n := len(must(Get(t.Context(), cat, "n")).Value); n != len(writers)*each {
			t.Errorf("counted to %d, want %d", n, len(writers)*each)
		}
	},

	"AnAnnouncementLastsAsLongAsItsNode": func(t *testing.T, cat backend) {
		stopOld := announce(t, cat, "node", "old")
		awaitValue(t, cat, "node", "old")
		stopNew := announce(t, cat, "node", "new")
		awaitValue(t, cat, "node", "new")
		stopOld()
		wantItems(t, read(t, cat, Key("node")), "node=new")
		must(cat.Commit(t.Context(), Txn{Then: []Op{Delete(Key("node"))}}))
		awaitValue(t, cat, "node", "new")
		stopNew()
		awaitValue(t, cat, "node", "")
	},
}

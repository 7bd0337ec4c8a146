package s3

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
)

// refusedShare plays ten seconds in which segments are stored, read and deleted, on a store of some nodes.
func refusedShare(nodes, putsASecond, getsOfEach int, name func(string) string) float64 {
	var budgets []*rangeBudgets
	for range nodes {
		budgets = append(budgets, newRangeBudgets(nodes))
	}
	var sent, refused float64
	now := time.Unix(1, 0)
	send := func(key string, writes bool) {
		sum := sha256.Sum256([]byte(key))
		sent++
		if !budgets[binary.BigEndian.Uint64(sum[:])%uint64(nodes)].allow(key, writes, now) {
			refused++
		}
	}
	for i := range 10 * putsASecond {
		now = now.Add(time.Second / time.Duration(putsASecond))
		key := name(fmt.Sprint("new-", i))
		send(key, true)
		for range getsOfEach {
			send(key, false)
		}
		send(name(fmt.Sprint("old-", i)), true)
	}
	return refused / sent
}

func TestSegmentsFitTheRangesOnlyIfTheyAreSpread(t *testing.T) {
	flat := func(unique string) string { return segment.Folder + unique }
	for _, nodes := range []int{1, 12} {
		// Of 5,800 writes and 8,700 reads a second one range takes 9,000, and a second's more at the start.
		if share := refusedShare(nodes, 2900, 3, flat); share < 0.29 || share > 0.35 {
			t.Errorf("%d nodes refuse %.3f of the peak's requests in one folder", nodes, share)
		}
		if share := refusedShare(nodes, 29_000, 3, segment.Name); share > 0 {
			t.Errorf("%d nodes refuse %.5f of ten times as many in spread folders", nodes, share)
		}
	}
}

func TestAHotKeyHasItsWholeRangesBudget(t *testing.T) {
	b, allowed := newRangeBudgets(12), 0
	for range 2 * rangeReads {
		if b.allow("cluster/mark", false, time.Unix(1, 0)) {
			allowed++
		}
	}
	if allowed < rangeReads*9/10 || allowed > rangeReads {
		t.Errorf("%d reads were allowed at once", allowed)
	}
}

func loneServer(t *testing.T, profile string) *Server {
	cfg := Config{Dir: t.TempDir(), Identity: Identity{Store: "test", Nodes: 1}, AccessKey: "a", SecretKey: "s", Profile: profile}
	if err := Format(cfg.Dir, cfg.Identity); err != nil {
		t.Fatal(err)
	}
	s, err := New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.disk.close)
	return s
}

func TestDeletionsUseTheBudgetAndSlowListingsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := loneServer(t, "standard")
		var keys []string
		for i := range rangeWrites + 100 {
			keys = append(keys, fmt.Sprintf("a/%04d", i))
		}
		if refused, err := s.perform(task{Remove: keys}); err != nil || len(refused) != 100 {
			t.Fatalf("%d keys were refused: %v", len(refused), err)
		}
		wantPassed := func(l listing, markers int) {
			t.Helper()
			began := time.Now()
			l.Limit = maxListKeys
			if _, err := s.perform(task{List: &l}); err != nil || time.Since(began) != time.Duration(markers)*markerCost {
				t.Errorf("%v took %v: %v", l, time.Since(began), err)
			}
		}
		wantPassed(listing{Prefix: "a/"}, rangeWrites)
		wantPassed(listing{Prefix: "a/", From: "a/3000"}, rangeWrites-3000)
		wantPassed(listing{Prefix: "b/"}, 0)
		time.Sleep(markerLife)
		wantPassed(listing{Prefix: "a/"}, 0)
	})
}

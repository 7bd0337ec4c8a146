package catalogserver

import (
	"bytes"
	"fmt"
	"testing"

	tarn "github.com/tarnhq/tarn/internal/state/cluster"
	store "github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/tier"
)

func TestDisksThatAreRolledBackNeverShowAnIncarnationTwice(t *testing.T) {
	tier.Slow(t)
	for _, n := range []int{1, 3} {
		t.Run(fmt.Sprint(n, " members"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, n)
			shown := map[string]bool{string(c.get(tarn.IncarnationKey).Value): true}
			if shown[""] {
				t.Fatal("a new catalog has no incarnation")
			}
			for range 2 {
				c.kill(c.members...)
				var rollBacks []func()
				for _, p := range c.members {
					rollBacks = append(rollBacks, c.backUp(p))
				}
				// The second start finds the very disks that the first did.
				for _, isRolledBack := range []bool{false, true} {
					if isRolledBack {
						c.kill(c.members...)
						for _, rollBack := range rollBacks {
							rollBack()
						}
					}
					c.start(c.members...)
					// This is the first answer that any member gives.
					incarnation := string(c.get(tarn.IncarnationKey).Value)
					if shown[incarnation] {
						t.Errorf("the catalog answers as %s again", incarnation)
					}
					shown[incarnation] = true
					c.awaitReady(c.members...)
					shown[string(c.get(tarn.IncarnationKey).Value)] = true
				}
			}
		})
	}
}

// Otherwise every node would wait for a listing of the bucket, for each member.
func TestRestartingMembersOneByOneKeepsTheIncarnation(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startCluster(t, 3)
	before := c.get(tarn.IncarnationKey).Value
	for _, p := range c.members {
		c.kill(p)
		c.put("k", nil) // so the other two have a leader
		c.start(p)
		c.awaitReady(c.members...)
	}
	if after := c.get(tarn.IncarnationKey).Value; !bytes.Equal(before, after) {
		t.Errorf("%s has become %s", before, after)
	}
}

// Nodes would take such a catalog for an outside etcd.
func TestAnEarlierReleasesCatalogGetsAnIncarnationFromItsFirstNewMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.commit(store.Txn{Then: []store.Op{store.Delete(store.Key(tarn.IncarnationKey))}})
	p := c.members[0]
	c.kill(p)
	c.put("k", nil) // so the other two have a leader
	c.start(p)
	c.awaitReady(p)
	if c.get(tarn.IncarnationKey).Revision == 0 {
		t.Error("the catalog has no incarnation")
	}
}

package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/cli/erase"
	"github.com/tarnhq/tarn/internal/state/erasure"
	"github.com/tarnhq/tarn/internal/state/topic"
)

var withLatest = topic.Config{topic.CleanupPolicy: "delete", topic.TableLatest: "true"}

// expectLatest takes rows such as "a=1", in the order of their keys.
func (c *clerk) expectLatest(want string) {
	c.t.Helper()
	snapshots := loadSnapshots(c.t.Context(), routesOf(anyBroker, c.transport), "latest", ledgerTopic)
	if len(snapshots) != 1 {
		c.t.Fatalf("latest has %d snapshots", len(snapshots))
	}
	var got []string
	for row := range maps.Values(must(c.rowsOf(c.t.Context(), ledgerTopic, &snapshots[0]))) {
		got = append(got, strings.ReplaceAll(strings.Fields(row)[0], c.person, "P"))
	}
	if slices.Sort(got); strings.Join(got, " ") != want {
		c.t.Errorf("latest has %v, want %s", got, want)
	}
}

func TestAnErasedKeyLeavesLatestAndItsExtracts(t *testing.T) {
	withClerk(t, 20*time.Second, withLatest, func(c *clerk) {
		c.write("a=1 P=1 b=1 P=2 b")
		time.Sleep(time.Minute)
		c.expectLatest("P=2 a=1")
		if places := fmt.Sprint(c.residue()[c.person]); !strings.Contains(places, "/latest/") {
			c.t.Errorf("the checker finds no token in an extract, only in %s", places)
		}
		r := c.await(c.order(), erasure.Hidden)
		c.expectLatest("a=1")
		c.await(r, erasure.Gone)
	})
}

func TestLatestShowsTheRowBeforeOneThatIsErasedAndOutlastsARestore(t *testing.T) {
	withClerk(t, time.Hour, withLatest, func(c *clerk) {
		c.write("a=1 a=P b=1")
		old := c.backUp()
		c.expectLatest("a=P b=1")
		c.await(must(order(c.t.Context(), c.Client, erase.Wish{Offsets: erasure.Set{{First: 1, End: 2}}}, false))[0], erasure.Hidden)
		c.expectLatest("a=1 b=1")
		c.restoreFrom(old)
		c.restartAll(c.compactors())
		time.Sleep(rejoinTime)
		c.expectLatest("a=1 b=1")
	})
}

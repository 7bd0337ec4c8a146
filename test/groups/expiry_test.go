package groups

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

func TestOnlyAGroupWithoutMembersExpires(t *testing.T) {
	t.Parallel()
	// The cluster's clock, which retention runs by, is kept by the compactors.
	c := harness.Start(t, harness.Options{Compactors: 1, Flags: map[up.Role][]string{up.Broker: {"--group-retention=2s"}}})
	alive, dead := newCrew(t, c, "alive"), newCrew(t, c, "dead")
	alive.hire()
	alive.flow()
	last := dead.hire()
	dead.flow()
	last.stop()

	harness.Eventually(t, func() error {
		listed, err := dead.admin.ListGroups(withTimeout(t))
		if err == nil && !slices.Equal(listed.Groups(), []string{"alive"}) {
			err = fmt.Errorf("the groups are %v", listed.Groups())
		}
		return err
	})
	alive.awaitCommitted()
}

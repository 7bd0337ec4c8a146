package catalogserver

import (
	"os"
	"regexp"
	"testing"

	"github.com/tarnhq/tarn/test/tier"
)

func TestMembersThatFirstStartSecondsApartAreNoCauseForAWarning(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, 3)
	c.start(c.members[:2]...)
	waiting := regexp.MustCompile(`(\w+) waiting for `)
	var first [][]byte
	c.await("a member to log its wait", func() bool {
		first = waiting.FindSubmatch(must(os.ReadFile(c.logs.Name())))
		return first != nil
	})
	if level := string(first[1]); level != "INFO" {
		t.Errorf("the wait was first logged at %s", level)
	}
	c.start(c.members[2])
	c.awaitReady(c.members...)
}

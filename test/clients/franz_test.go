package clients

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/lab/up"
	"github.com/tarnhq/tarn/test/harness"
)

// These of franz-go's tests are not run, or skip themselves.
const (
	needTransactions = `TestTxnEtl`
	needShareGroups  = `TestShareGroup.*`
	needSASL         = `TestSCRAMAuth.*|TestOAuthAuth`
)

// The tests are those of the version in go.mod. Some wait for hundreds of
// acknowledgements, one after another, within timeouts that were chosen for a
// local disk. So this one cluster has a fast store, and flushes often.
func TestFranzGosOwnTestsPass(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 3, Compactors: 1, StoreProfile: "none", Flags: map[up.Role][]string{
		up.Broker: {"--flush-after", "5ms", "--min-flush-after", "1ms"},
	}})
	cmd := exec.CommandContext(t.Context(), "go", "test", "-json", "-count", "1", "-timeout", "15m",
		"-skip", "^("+needTransactions+")$", "github.com/twmb/franz-go/pkg/kgo")
	cmd.Env = append(os.Environ(), "KGO_SEEDS="+strings.Join(c.Info().Kafka, ","), "KGO_TEST_RECORDS=50000", "KGO_LOG_LEVEL=none")
	events, err := cmd.Output()

	maySkip := regexp.MustCompile("^(" + needShareGroups + "|" + needSASL + ")(/|$)")
	said, passed := map[string]string{}, 0
	for line := range bytes.Lines(events) {
		var e struct{ Action, Test, Output string }
		check(t, json.Unmarshal(line, &e))
		switch said[e.Test] += e.Output; {
		case e.Action == "fail", e.Action == "skip" && !maySkip.MatchString(e.Test):
			t.Errorf("%s %s:\n%.3000s", e.Action, e.Test, said[e.Test])
		case e.Action == "pass" && e.Test != "" && !strings.Contains(e.Test, "/"):
			passed++
		}
	}
	if t.Logf("%d passed", passed); err != nil || passed == 0 {
		t.Errorf("go test: %v", err)
	}
}

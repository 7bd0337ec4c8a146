package harness

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/cli/check"
)

// Check runs `tarn check`, and returns its last line. The error tells of any
// exit but a clean one. Any goroutine may call it.
func (c *Cluster) Check(args ...string) (report check.Report, _ error) {
	var stderr strings.Builder
	cmd := c.Command(append([]string{"check"}, args...)...)
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	lines := strings.Split(strings.TrimSpace(string(stdout)), "\n")
	if bad := json.Unmarshal([]byte(lines[len(lines)-1]), &report); err == nil {
		err = bad
	}
	if err != nil {
		return report, fmt.Errorf("tarn check: %w\n%s%s", err, stdout, &stderr)
	}
	return report, nil
}

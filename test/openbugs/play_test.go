// Package openbugs plays the scripts with which independent testing showed bugs that are still open.
// Each is expected to fail, and has its file in docs/reference/known-issues or docs/reference/limits.
//
// A script starts its own cluster from bin/, and shares no code with Tarn. It exits 1 if its bug shows, 0 if not,
// and 2 if it could not be played. With --control it leaves the trigger out. A fix replaces it by a test in Go,
// unless it measures a node's peak memory: then it stays, and must exit 0.
package openbugs

import (
	"bytes"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/knownbug"
	"github.com/tarnhq/tarn/test/tier"
)

const scriptTimeout = 25 * time.Minute

// play runs a script whose bug is open.
func play(t *testing.T, script string, args ...string) {
	tier.OpenBug(t)
	t.Parallel()
	knownbug.Shows(t, verdictOf(t, script, args...))
}

// verdictOf runs a script of testdata in a network of its own, since some drop packets or use fixed ports.
func verdictOf(t *testing.T, script string, args ...string) (verdict error) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()

	path, err := filepath.Abs(filepath.Join("testdata", script))
	harness.Must(t, err)
	isolated := []string{"--net", "sh", "-c", `ip link set lo up || exit 2; exec "$0" "$@"`, path}
	harness.Output(t, exec.CommandContext(ctx, "unshare", "--net", "true")) // its own failure would also be a 1
	cmd := exec.CommandContext(ctx, "unshare", append(isolated, args...)...)
	cmd.Dir = harness.Root(t)
	cmd.Env = append(os.Environ(), "TMPDIR="+t.TempDir(), "PYTHONDONTWRITEBYTECODE=1")
	// A group of its own lets the script's nodes be ended with it.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = time.Minute

	said, err := cmd.CombinedOutput()
	said = bytes.TrimSpace(said)
	lastLine := string(said[bytes.LastIndexByte(said, '\n')+1:])
	switch cmd.ProcessState.ExitCode() {
	case 0:
		t.Log(lastLine)
	case 1:
		verdict = errors.New(lastLine)
	default:
		t.Fatalf("it could not be played: %v\n%s", err, said)
	}
	return verdict
}

package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// An upFolder is a place where a test runs `tarn up` as a user would.
type upFolder struct {
	t   *testing.T
	dir string
}

func newUpFolder(t *testing.T) upFolder {
	harness.Admit(t)
	return upFolder{t, t.TempDir()}
}

// tarn prepares a command whose default cluster is the one in this folder.
func (f upFolder) tarn(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(f.t.Context(), harness.Binary(f.t), args...)
	cmd.Dir, cmd.Env = f.dir, append(os.Environ(), "HOME="+f.dir, "XDG_CACHE_HOME="+f.dir)
	return cmd
}

// up prepares `tarn up` on ports that are new each time.
func (f upFolder) up(args ...string) *exec.Cmd {
	base, release, err := up.ReservePorts()
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(release)
	return f.tarn(append([]string{"up", "--port-base", strconv.Itoa(base)}, args...)...)
}

// start returns once `tarn up` says that it is ready.
func (f upFolder) start(args ...string) (*exec.Cmd, up.Info) {
	f.t.Helper()
	cmd := f.up(args...)
	cmd.Stderr = f.t.Output()
	stdout, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { _ = cmd.Wait() })
	if _, err := stdout.Read(make([]byte, 1)); err != nil {
		f.t.Fatal("tarn up ended before it was ready")
	}
	info, err := f.info()
	if err != nil {
		f.t.Fatal(err)
	}
	return cmd, info
}

func (f upFolder) info() (up.Info, error) { return up.ReadInfo(filepath.Join(f.dir, up.DefaultDir)) }

func (f upFolder) wantRefusal(cmd *exec.Cmd, reason string) {
	f.t.Helper()
	if out, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(out), reason) {
		f.t.Fatalf("%v gave %v and\n%s\nwant a failure that says %q", cmd, err, out, reason)
	}
}

// nodesAreGone reports an error if any node's admin port still answers.
func nodesAreGone(t *testing.T, info up.Info) error {
	for _, n := range info.Nodes {
		if _, err := (admin.Client{HTTP: http.DefaultClient}).Scrape(t.Context(), n.Admin); err == nil {
			return fmt.Errorf("%s is still running", n.Name)
		}
	}
	return nil
}

func TestUpRestartsNodesAndStopsThemAll(t *testing.T) {
	t.Parallel()
	f := newUpFolder(t)
	cmd, info := f.start("--brokers", "1", "--compactors", "0")
	f.wantRefusal(f.up(), "already running")
	harness.Output(t, f.tarn("status"))

	for i, before := range info.Nodes {
		if err := syscall.Kill(before.PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		harness.Eventually(t, func() error {
			now, err := f.info()
			if err != nil {
				t.Fatalf("cluster.json was not whole: %v", err)
			}
			if now.Nodes[i].PID == before.PID {
				return fmt.Errorf("%s has no new pid", before.Name)
			}
			return admin.Client{HTTP: http.DefaultClient}.Ready(t.Context(), before.Admin)
		})
	}
	harness.Eventually(t, func() error {
		elsewhere := f.tarn("status")
		elsewhere.Dir = os.TempDir()
		return elsewhere.Run()
	})

	if err := errors.Join(cmd.Process.Signal(syscall.SIGINT), cmd.Wait(), nodesAreGone(t, info)); err != nil {
		t.Fatal(err)
	}
	f.wantRefusal(f.tarn("status"), "no running cluster")
}

func TestStatusWaitsForAClusterThatHasNotBegunToStart(t *testing.T) {
	t.Parallel()
	f := newUpFolder(t)
	f.wantRefusal(f.tarn("status", "--wait", "1s"), "no running cluster")
	status := f.tarn("status", "--wait", harness.Timeout.String())
	status.Stderr = t.Output()
	if err := status.Start(); err != nil {
		t.Fatal(err)
	}
	cmd, _ := f.start("--brokers", "1", "--compactors", "0")
	if err := errors.Join(status.Wait(), cmd.Process.Signal(syscall.SIGINT), cmd.Wait()); err != nil {
		t.Fatal(err)
	}
}

func TestNodesDieWithUpAndResumeFromItsFolder(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	f := newUpFolder(t)
	cmd, info := f.start("--brokers", "1", "--compactors", "0", "--catalogs", "3", "--stores", "2")
	harness.Output(t, f.tarn("topic", "create", "orders"))
	harness.Output(t, f.tarn("produce", "orders", "one", "two"))
	if err := cmd.Process.Kill(); err != nil {
		t.Fatal(err)
	}
	harness.Eventually(t, func() error { return nodesAreGone(t, info) })

	f.wantRefusal(f.up("--stores", "1"), "cannot change")
	cmd, again := f.start("--brokers", "2", "--compactors", "0")
	if len(again.Role(up.Catalog)) != 3 || len(again.Role(up.Store)) != 2 || again.S3.SecretKey != info.S3.SecretKey {
		t.Errorf("resumed as %+v", again)
	}
	if got := harness.Output(t, f.tarn("consume", "orders", "--exit")); got != "one\ntwo\n" {
		t.Errorf("read %q", got)
	}
	if err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
		t.Fatal(err)
	}

	if err := os.RemoveAll(again.Role(up.Store)[1].Dir); err != nil {
		t.Fatal(err)
	}
	f.wantRefusal(f.up("--compactors", "0"), "refusing to serve")
}

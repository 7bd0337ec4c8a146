package sql

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestTheDemoGivesItsTourAndRunsUntilInterrupted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	harness.NeedSQL(t)
	harness.Admit(t)
	ports, release, err := up.ReservePorts()
	harness.Must(t, err)
	t.Cleanup(release)
	dir := t.TempDir()
	tarn := func(args ...string) *exec.Cmd {
		cmd := exec.CommandContext(t.Context(), harness.Binary(t), args...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "HOME="+dir, "XDG_CACHE_HOME="+dir)
		return cmd
	}
	screen, err := os.Create(filepath.Join(dir, "screen"))
	harness.Must(t, err)
	defer screen.Close()
	demo := tarn("demo", "--port-base", fmt.Sprint(ports))
	demo.Stdout, demo.Stderr = screen, screen
	harness.Must(t, demo.Start())

	for _, want := range []string{
		`partition \d, offset +\d+.*"driver_id"`, // the stream
		`│ London +│ +\d+ │ +[\d.]+ │`,           // JSON as columns
		`│ +\d+ │ +\d+\.\d\d │ [A-Z]{3} +│`,      // Avro as columns
		`│ live +│ +[1-9]\d* │`,
		`Console +http://127.0.0.1:\d+`,
		fmt.Sprintf(`Kafka +127.0.0.1:%d`, ports),
	} {
		harness.Eventually(t, func() error {
			if shown, _ := os.ReadFile(screen.Name()); !regexp.MustCompile(want).Match(shown) {
				return fmt.Errorf("nothing matches %s in:\n%s", want, shown)
			}
			return nil
		})
	}

	// The commands that it suggests need no flags, and events keep coming.
	count := func() string {
		return harness.Output(t, tarn("sql", "--format", "csv", "SELECT count(*) FROM driver_positions"))
	}
	first := count()
	harness.Eventually(t, func() error {
		if count() == first {
			return fmt.Errorf("the count stays at %q", first)
		}
		return nil
	})
	if settings := harness.Output(t, tarn("topic", "describe", "driver_positions")); !strings.Contains(settings, "3600000") {
		t.Errorf("events are kept for more than an hour:\n%s", settings)
	}

	info, err := up.ReadInfo(filepath.Join(dir, up.DefaultDir))
	harness.Must(t, err)
	// On a busy machine a node's process id soon goes to another process or thread.
	// The command line, with its ports, tells them apart wherever there is a /proc.
	commandLine := func(pid int) string {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		return string(line)
	}
	before := map[int]string{}
	for _, node := range info.Nodes {
		before[node.PID] = commandLine(node.PID)
	}
	harness.Must(t, demo.Process.Signal(os.Interrupt))
	harness.Must(t, demo.Wait())
	for _, node := range info.Nodes {
		if syscall.Kill(node.PID, 0) == nil && commandLine(node.PID) == before[node.PID] {
			t.Errorf("%s is still running", node.Name)
		}
	}
}

func TestTheDemoSaysWhatToDoInASecuredFolder(t *testing.T) {
	t.Parallel()
	harness.NeedSQL(t)
	c := harness.Start(t, harness.Options{Secure: true, NoBrokers: true})
	c.KillAll()
	ports, release, err := up.ReservePorts()
	harness.Must(t, err)
	t.Cleanup(release)
	said, err := c.Command("demo", "--dir", c.Dir, "--port-base", fmt.Sprint(ports)).CombinedOutput()
	if err == nil || !strings.Contains(string(said), "is secured") || !strings.Contains(string(said), "--dir") {
		t.Errorf("the demo ended with %v, and said:\n%s", err, said)
	}
}

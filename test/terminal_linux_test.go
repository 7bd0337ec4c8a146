package test

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// onTerminal runs a command on a new pseudo-terminal, at which somebody has typed. It returns what that has shown.
func onTerminal(t *testing.T, c *harness.Cluster, typed string, args ...string) (shown string, _ error) {
	t.Helper()
	person, err := os.OpenFile("/dev/ptmx", os.O_RDWR|unix.O_NOCTTY, 0)
	harness.Must(t, err)
	defer person.Close()
	number, err := unix.IoctlGetInt(int(person.Fd()), unix.TIOCGPTN)
	harness.Must(t, err, unix.IoctlSetPointerInt(int(person.Fd()), unix.TIOCSPTLCK, 0))
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|unix.O_NOCTTY, 0)
	harness.Must(t, err)
	_, err = person.WriteString(typed)
	harness.Must(t, err)

	cmd := c.Command(args...)
	cmd.Stdin = terminal
	cmd.Stdout = terminal
	cmd.Stderr = terminal
	err = cmd.Run()
	terminal.Close()
	output, _ := io.ReadAll(person) // a closed terminal ends with an error
	return string(output), err
}

func TestOnATerminalATopicSaysItsRetentionAndAsksBeforeItIsDeleted(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	for topic, says := range map[string]string{"a": "after 7 days (retention.ms)", "b -c retention.ms=-1": "kept for ever"} {
		if shown, err := onTerminal(t, c, "", strings.Fields("topic create "+topic)...); err != nil || !strings.Contains(shown, says) {
			t.Errorf("creating %s ends with %v, and shows %q", topic, err, shown)
		}
	}

	const endOfInput = "\x04"
	for _, typed := range []string{"\n", "no\n", "yellow\n", endOfInput} {
		if shown, err := onTerminal(t, c, typed, "topic", "delete", "a"); err == nil || !strings.Contains(shown, "cannot be undone") {
			t.Errorf("after %q it ends with %v, and shows %q", typed, err, shown)
		}
	}
	c.Run("topic", "describe", "a")
	_, confirmed := onTerminal(t, c, "y\n", "topic", "delete", "a")
	_, unasked := onTerminal(t, c, "n\n", "topic", "delete", "b", "--yes")
	harness.Must(t, confirmed, unasked)
	if listed := strings.Fields(c.Run("topic", "list")); len(listed) != len([]string{"TOPIC", "PARTITIONS"}) {
		t.Errorf("the topics are %v", listed)
	}
}

package harness

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/node/login"
)

// Client returns a franz-go client of the cluster, which closes when the test ends.
func (c *Cluster) Client(options ...kgo.Opt) *kgo.Client {
	c.t.Helper()
	return c.ClientAs(c.Info().Security.Login, options...)
}

// AddUser makes a user of a secured cluster, with no rights.
func (c *Cluster) AddUser(name string) login.Login {
	c.t.Helper()
	user := login.Login{CA: c.Info().Security.CA, User: name, Password: rand.Text()}
	cmd := c.Command("user", "set", name)
	cmd.Stdin = strings.NewReader(user.Password)
	Output(c.t, cmd)
	return user
}

// ClientAs is Client for a user of a secured cluster.
func (c *Cluster) ClientAs(user login.Login, options ...kgo.Opt) *kgo.Client {
	c.t.Helper()
	client, err := kgo.NewClient(slices.Concat([]kgo.Opt{kgo.SeedBrokers(c.Info().Kafka...)}, user.Options(), options)...)
	c.must(err)
	c.t.Cleanup(client.Close)
	return client
}

// CreateTopic creates a topic. Each setting has the form name=value.
func (c *Cluster) CreateTopic(topic string, partitions int32, settings ...string) {
	c.t.Helper()
	configs := make(map[string]*string)
	for _, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		configs[name] = &value
	}
	client := c.Client()
	defer client.Close()
	// A broker gives the catalog 8 s, which a busy machine can take. The topic may then be there or not.
	mayExist := false
	Eventually(c.t, func() error {
		_, err := kadm.NewClient(client).CreateTopic(c.context(), partitions, -1, configs, topic)
		switch {
		case errors.Is(err, kerr.RequestTimedOut):
			c.t.Logf("creating topic %s: %v", topic, err)
			mayExist = true
			return err
		case mayExist && errors.Is(err, kerr.TopicAlreadyExists):
			return nil
		}
		c.must(err)
		return nil
	})
}

// Command prepares a tarn command that works with this cluster.
func (c *Cluster) Command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(c.context(), c.cfg.Binary, args...)
	cmd.Env = append(os.Environ(), "TARN_CLUSTER="+c.Dir)
	return cmd
}

// Run runs a tarn command that must succeed, and returns its stdout.
func (c *Cluster) Run(args ...string) string {
	c.t.Helper()
	return Output(c.t, c.Command(args...))
}

// Output runs a command that must succeed, and returns its stdout.
func Output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.Output()
	if err != nil {
		t.Fatalf("%v: %v\nstdout:\n%s\nstderr:\n%s", cmd, err, stdout, &stderr)
	}
	return string(stdout)
}

// Must ends the test if there is any error.
func Must(t testing.TB, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// Eventually calls try until it returns nil, and fails the test with try's last
// error if that has not happened within Timeout.
func Eventually(t testing.TB, try func() error) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(50 * time.Millisecond) {
		err := try()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("still, after %v: %v", Timeout, err)
		}
	}
}

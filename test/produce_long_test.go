package test

import (
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestProduceTakesLinesAsLongAsItsTopicAllowsAndNamesALongerOne(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("large", 1, "max.message.bytes=8000000")
	c.CreateTopic("usual", 1)
	lines := "first\n" + strings.Repeat("a", 1_020_000) + "\n" + strings.Repeat("b", 2_000_000) + "\nlast\n"
	produce := func(topic string) (string, error) {
		command := c.Command("produce", topic)
		command.Stdin = strings.NewReader(lines)
		said, err := command.CombinedOutput()
		return string(said), err
	}

	if said, err := produce("large"); err != nil || c.Run("consume", "large", "--exit") != lines {
		t.Errorf("a topic that allows every line did not get them all: %v: %s", err, said)
	}
	if said, err := produce("usual"); err == nil || !strings.Contains(said, "line 3 ") || !strings.Contains(said, "max.message.bytes") {
		t.Errorf("a line that is too long gave %v: %s", err, said)
	}
	if saved := strings.Count(c.Run("consume", "usual", "--exit"), "\n"); saved != 2 {
		t.Errorf("%d lines are saved, want the two before the long one", saved)
	}
}

func TestEverydayCommandsProduceForAUserWhoMayOnlyWriteAndUpToTheLimit(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none", Secure: true})
	c.CreateTopic("orders", 1, "max.message.bytes=1000")
	c.Run("produce", "orders", strings.Repeat("a", 915))

	password := c.AddUser("bob").Password
	c.Run("acl", "allow", "bob", "write", "--topic", "orders")
	command := c.Command("produce", "orders", "hello", "--user", "bob")
	command.Env = append(command.Env, "TARN_PASSWORD="+password)
	harness.Output(t, command)
}

package test

import (
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/test/harness"
)

// expectUnmatched runs a command that must fail, and name something.
func expectUnmatched(t *testing.T, c *harness.Cluster, command, named string) {
	t.Helper()
	if out, err := c.Command(strings.Fields(command)...).CombinedOutput(); err == nil || !strings.Contains(string(out), named) {
		t.Errorf("tarn %s must fail and say %s: %v: %s", command, named, err, out)
	}
}

func TestAChangeOfRightsThatMatchesNothingFailsAndNamesWhatCameClose(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, Secure: true, StoreProfile: "none"})
	c.AddUser("billing")
	c.Run("acl", "allow", "billing", "read", "--topic", "orders*", "--group", "billing")
	c.Run("quota", "set", "billing", "--produce", "1MB")
	for command, named := range map[string]string{
		"acl delete billing read --topic orders": `allow read on topic "orders*"`,
		"acl delete biling":                      `user "billing"`,
		"acl delete billing --denials":           "no ACL to deny",
		"quota set biling --produce 1MB":         `did you mean "billing"?`,
		"quota delete biling":                    `did you mean user "billing"?`,
		"quota delete --client-id billing":       `did you mean user "billing"?`,
		"quota delete billing --fetch":           "consumer_byte_rate",
	} {
		expectUnmatched(t, c, command, named)
	}

	// The part of a revocation that does match is carried out.
	expectUnmatched(t, c, "acl delete billing read --topic orders --group billing", `read on topic "orders",`)
	if left := c.Run("acl", "list", "billing"); strings.Contains(left, "group") || !strings.Contains(left, "orders*") {
		t.Errorf("these are left: %s", left)
	}
	c.Run("acl", "delete", "billing", "read", "read", "--topic", "orders*")
	c.Run("quota", "delete", "billing")
	c.Run("user", "delete", "billing")
}

func TestAChangeOfSettingsThatMatchesNothingFailsAndNamesWhatCameClose(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	c.CreateTopic("orders2", 1)
	var offsets kadm.Offsets
	offsets.AddOffset("orders", 0, 0, -1)
	admin := kadm.NewClient(c.Client())
	harness.Eventually(t, func() error { return admin.CommitAllOffsets(t.Context(), "billing", offsets) })
	for command, named := range map[string]string{
		"topic alter orders --unset retention":         `did you mean "retention.ms"`,
		"group alter billing --unset commit.durabilty": "commit.durability",
		"group alter biling --unset commit.durability": `did you mean "billing"?`,
		"group delete billing --topic orders2":         `did you mean "orders"?`,
		"quota set order-service --produce 10kB":       `--client-id "order-service"`,
		"limits free-groups --groups biling --yes":     "no group",
		"limits free-schemas --subjects ordres --yes":  "no subject",
	} {
		expectUnmatched(t, c, command, named)
	}
	c.Run("topic", "alter", "orders", "--unset", "retention.ms", "--unset", "flush.ms")
	c.Run("group", "alter", "billing", "--unset", "commit.durability")
	c.Run("group", "alter", "unborn", "--config", "commit.durability=catalog")
	c.Run("group", "alter", "unborn", "--unset", "commit.durability")
	c.Run("group", "delete", "billing", "--topic", "orders")
}

package test

import (
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestEverydayCommandsGoToTheClusterOnTheirCommandLine(t *testing.T) {
	t.Parallel()
	named := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	other := harness.Start(t, harness.Options{Brokers: 2, StoreProfile: "none"})
	named.CreateTopic("orders", 1)
	named.CreateTopic("only_here", 1)
	other.CreateTopic("orders", 1)
	// inShell runs a command where variables name the other cluster.
	inShell := func(variables []string, args ...string) (string, error) {
		command := other.Command(args...)
		command.Env = append(command.Env, variables...)
		said, err := command.CombinedOutput()
		return string(said), err
	}

	addresses := []string{"TARN_BOOTSTRAP=" + other.Info().Kafka[0], "TARN_URL=" + other.Info().Console, "TARN_ICEBERG=" + other.Info().Iceberg}
	if said, err := inShell(addresses, "topic", "delete", "orders", "--cluster", named.Dir); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	if !strings.Contains(other.Run("topic", "list"), "orders") || strings.Contains(named.Run("topic", "list"), "orders") {
		t.Error("the topic was deleted in the cluster that a variable names")
	}
	if said, err := inShell(addresses, "node", "list", "--cluster", named.Dir); err != nil || strings.Contains(said, "broker-1") {
		t.Errorf("listing the nodes gave %v: %s", err, said)
	}

	for _, flag := range []string{"--bootstrap", "--cluster"} {
		if said, _ := inShell(nil, "topic", "list", flag, ""); !strings.Contains(said, "is empty") {
			t.Errorf("an empty %s, as from an unset variable, gave: %s", flag, said)
		}
	}

	s3 := named.Info().S3
	keys := []string{"TARN_S3_ACCESS_KEY=" + s3.AccessKey, "TARN_S3_SECRET_KEY=" + s3.SecretKey}
	check := []string{"check", "--s3-endpoint", s3.Endpoints[0], "--s3-bucket", s3.Bucket, "--catalog"}
	if said, err := inShell(keys, append(check, named.Info().Catalog[0], "--depth", "files")...); err != nil {
		t.Errorf("checking a sound cluster gave %v: %s", err, said)
	}
	if said, err := inShell(keys, append(check, other.Info().Catalog[0], "--depth", "files")...); err == nil {
		t.Errorf("one cluster's catalog passed with another's bucket: %s", said)
	}
	if said, _ := inShell(keys, append(check, named.Info().Catalog[0])...); !strings.Contains(said, "--bootstrap") {
		t.Errorf("checking the stream without brokers said: %s", said)
	}

	harness.NeedSQL(t)
	if said, err := inShell(addresses, "sql", "--cluster", named.Dir, "SELECT count(*) FROM only_here"); err != nil {
		t.Errorf("a query gave %v: %s", err, said)
	}
}

// A second Tarn stands in for the old cluster. Like Kafka, it leaves out in silence the groups that a user may not see.
func TestEverydayCommandsCallNoMoveCompleteForAUserWhoMayMissGroups(t *testing.T) {
	t.Parallel()
	old := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none", Secure: true})
	password := old.AddUser("mirror").Password
	complains := func() bool {
		command := old.Command("compare", "--old", old.Info().Kafka[0], "--old-ca", old.Info().Security.CA, "--old-user", "mirror", "--old-mechanism", "PLAIN")
		command.Env = append(command.Env, "TARN_OLD_PASSWORD="+password)
		said, _ := command.CombinedOutput() // it fails anyway, since nothing has been copied
		if !strings.Contains(string(said), "not complete") {
			t.Fatalf("it said: %s", said)
		}
		return strings.Contains(string(said), "Describe on the old cluster")
	}
	if !complains() {
		t.Error("nothing was said of the missing right")
	}
	old.Run("acl", "allow", "mirror", "describe", "--the-cluster")
	if complains() {
		t.Error("the right was granted, and is still asked for")
	}
}

package test

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// stray prepares a node that joins a secured cluster from outside its folder.
func stray(c *harness.Cluster, args ...string) *exec.Cmd {
	info := c.Info()
	cmd := c.Command(append(args, "--admin", "127.0.0.1:0", "--catalog", strings.Join(info.Catalog, ","), "--s3-endpoint", info.S3.Endpoint)...)
	cmd.Env = append(append(cmd.Env, info.Environment()...), "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey)
	return cmd
}

func TestStoredSettingsHoldAgainstAStrayNode(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	flags := map[up.Role][]string{up.Broker: {"--super-user", "admin,ops"}}
	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1, Secure: true, Grace: time.Minute, StoreProfile: "none", Flags: flags})
	ops := c.AddUser("ops")
	wantRefusal := func(says string, args ...string) {
		t.Helper()
		if output, err := stray(c, args...).CombinedOutput(); err == nil || !strings.Contains(string(output), says) {
			t.Errorf("%v ends with %v, and says:\n%s", args, err, output)
		}
	}
	wantRefusal("the cluster has --grace=1m0s", "compactor", "--name", "stray", "--grace=0s")
	wantRefusal(`the cluster has --super-user="admin,ops"`, "broker", "--id", "9", "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", "--super-user", "mallory")

	// A broker without the flag goes by the cluster's super users. The folder's own flags change the cluster.
	delete(flags, up.Broker)
	flags[up.Compactor] = []string{"--grace", "2m"}
	c.KillAll()
	c.StartAgain()
	_, err := kadm.NewClient(c.ClientAs(ops)).CreateTopic(t.Context(), 1, -1, nil, "by-ops")
	harness.Must(t, err)
	wantRefusal("the cluster has --grace=2m0s", "compactor", "--name", "stray", "--grace=1m")
}

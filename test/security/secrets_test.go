package security

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/s3"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/login"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestEveryCommandWorksAndNoSecretShowsInArgumentsLogsOrMetrics(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	debug := []string{"--log-level", "debug"}
	flags := map[up.Role][]string{up.Broker: debug, up.Compactor: debug, up.Store: debug, up.Catalog: debug}
	c := harness.Start(t, harness.Options{Secure: true, Compactors: 1, Stores: 2, Flags: flags})
	info, bob := c.Info(), c.AddUser("bob")
	const mistyped = "a-password-typed-as-a-name"
	shown := map[string]string{}
	run := func(input string, args ...string) {
		cmd := c.Command(append(args, debug...)...)
		cmd.Stdin, cmd.Env = strings.NewReader(input), append(cmd.Env, "TARN_PASSWORD="+bob.Password)
		out, err := cmd.CombinedOutput()
		if shown[fmt.Sprint("tarn ", args)] = string(out); err != nil {
			t.Fatalf("tarn %v: %v\n%s", args, err, out)
		}
	}
	run("", "topic", "create", "t")
	run("", "acl", "allow", "bob", "read", "--topic", "t")
	run("an event\n", "produce", "t")
	run("", "load", "--scale", "0.001", "--duration", "2s", "--untimed")
	run("", "consume", "t", "-n", "1", "--user", "bob")
	run("", "status")
	run("", "check", "--depth", "names")
	run(info.Security.Password, "user", "set", "admin") // one's own, which ends the connection
	for _, wrong := range []login.Login{{CA: bob.CA, User: mistyped, Password: bob.Password}, {CA: bob.CA, User: "bob", Password: mistyped}} {
		if _, err := wrong.Over(new(net.Dialer).DialContext)(t.Context(), "tcp", info.Kafka[0]); err == nil {
			t.Fatal("a wrong login was let in")
		}
		must(c.HTTP().Get(strings.Replace(info.Iceberg, "://", "://"+wrong.User+":"+wrong.Password+"@", 1) + "/v1/config")).Body.Close()
	}

	for _, n := range info.Nodes {
		shown[n.Name+"'s arguments"] = string(must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID))))
		shown[n.Name+"'s log"] = string(must(os.ReadFile(n.Log)))
		reply := must(c.HTTP().Get(n.Admin + "/metrics"))
		metrics := string(must(io.ReadAll(reply.Body)))
		if shown[n.Name+"'s metrics"] = metrics; reply.Body.Close() != nil || !strings.Contains(metrics, "go_goroutines") {
			t.Fatalf("%s's metrics: %s", n.Name, metrics)
		}
	}
	keyLine := func(name string) string {
		return strings.Split(string(must(os.ReadFile(secretFile(c, name)))), "\n")[2]
	}
	for what, secret := range map[string]string{
		"admin's password": info.Security.Password, "bob's password": bob.Password, "a wrong password": mistyped,
		"a Basic header":  base64.StdEncoding.EncodeToString([]byte("admin:" + info.Security.Password)),
		"the admin token": info.Security.AdminToken, "the store's key": info.S3.SecretKey,
		"the nodes' key": keyLine("node.key"), "the CA's key": keyLine("ca.key"),
	} {
		for where, text := range shown {
			if strings.Contains(text, secret) {
				t.Errorf("%s shows in %s", what, where)
			}
		}
	}
	for _, path := range append(must(filepath.Glob(secretFile(c, "*"))), must(filepath.Glob(filepath.Join(c.Dir, "*.json")))...) {
		if mode := must(os.Stat(path)).Mode(); mode.Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
}

// The store's files hold every event, and the backups the passwords' hashes.
func TestOtherUsersOfTheMachineCannotReadTheStoresFiles(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	if len(c.Info().Role(up.Store)) == 0 {
		t.Skip("this is about the stand-in store")
	}
	if mode := must(os.Stat(filepath.Join(c.Dir, "store-0", "objects"))).Mode(); mode.Perm()&0o077 != 0 {
		t.Errorf("the folder has mode %v", mode)
	}
}

// The change ends the connection that its reply would use, so the command has to find out in another way.
func TestOnesOwnPasswordIsNotConfirmedBeforeTheBucketHasIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	c.SetStoreMode(s3.ModeFail)
	defer c.SetStoreMode(s3.ModeServe)
	cmd := c.Command("user", "set", "admin")
	cmd.Stdin = strings.NewReader(c.Info().Security.Password)
	out, err := cmd.CombinedOutput()
	if err == nil || !strings.Contains(string(out), "the new password is in effect, but is not known to be safe") {
		t.Errorf("with the store away, it ended with %v: %s", err, out)
	}
}

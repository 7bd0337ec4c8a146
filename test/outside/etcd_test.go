package outside

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/tarnhq/tarn/internal/node/admin"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// lastOnEtcd is the last release that could run on an outside etcd.
const lastOnEtcd = "1a001b9"

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func loopback(port int) string { return fmt.Sprint("127.0.0.1:", port) }

func awaitReady(t *testing.T, address string) {
	t.Helper()
	harness.Eventually(t, func() error { return admin.Client{HTTP: http.DefaultClient}.Ready(t.Context(), "http://"+address) })
}

// startEtcd runs one member of stock etcd, and returns its client address and its process.
func startEtcd(t *testing.T, scheme string, flags ...string) (string, *os.Process) {
	port := harness.FreePort(t)
	cmd := exec.Command(harness.Tool(t, "etcd"), append([]string{
		"--data-dir", t.TempDir(), "--listen-peer-urls", "http://" + loopback(port+1), "--listen-metrics-urls", "http://" + loopback(port+2),
		"--listen-client-urls", scheme + loopback(port), "--advertise-client-urls", scheme + loopback(port),
	}, flags...)...)
	harness.Background(t, cmd)
	awaitReady(t, loopback(port+2))
	return loopback(port), cmd.Process
}

func connect(t *testing.T, cfg clientv3.Config) *clientv3.Client {
	cfg.Logger = zap.NewNop()
	client := must(clientv3.New(cfg))
	t.Cleanup(func() { client.Close() })
	return client
}

// A catalog is the members of a `tarn catalog` that an operator has started.
type catalog struct{ clients, admins []string }

func startCatalog(t *testing.T, size int, env []string, flags ...string) (c catalog) {
	port := harness.FreePort(t)
	var members []string
	for i := range size {
		c.clients = append(c.clients, loopback(port+i))
		c.admins = append(c.admins, loopback(port+10+i))
		members = append(members, fmt.Sprintf("m%d=%s", i, loopback(port+20+i)))
	}
	for i := range size {
		cmd := exec.Command(harness.Binary(t), append([]string{
			"catalog", "--name", fmt.Sprint("m", i), "--dir", t.TempDir(), "--members", strings.Join(members, ","),
			"--listen", c.clients[i], "--admin", c.admins[i],
		}, flags...)...)
		cmd.Env = append(os.Environ(), env...)
		cmd.Stderr = t.Output()
		harness.Background(t, cmd)
	}
	return c
}

func (c catalog) awaitReady(t *testing.T) {
	t.Helper()
	for _, address := range c.admins {
		awaitReady(t, address)
	}
}

// awaitSays waits until the first member gives a reason for not being ready.
func (c catalog) awaitSays(t *testing.T, reason string) {
	t.Helper()
	harness.Eventually(t, func() error {
		response, err := http.Get("http://" + c.admins[0] + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		said, err := io.ReadAll(response.Body)
		if err == nil && !strings.Contains(string(said), reason) {
			return fmt.Errorf("it says %q", said)
		}
		return err
	})
}

func wantRefusal(t *testing.T, cmd *exec.Cmd) {
	t.Helper()
	if output, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(output), "--import-etcd") {
		t.Errorf("%v ends with %v, and says:\n%s", cmd, err, output)
	}
}

func TestNothingIsWrittenToAnOutsideEtcd(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	address, _ := startEtcd(t, "http://")
	c := harness.Start(t, harness.Options{NoBrokers: true, StoreProfile: "none"})
	s3, port := c.Info().S3, harness.FreePort(t)
	for _, args := range [][]string{
		{"broker", "--id", "0", "--listen", loopback(port), "--http", loopback(port + 1), "--admin", loopback(port + 2)},
		{"compactor", "--admin", loopback(port + 3), "--catalog-prefix", "/other/"},
		{"upgrade"}, {"restore"}, {"repair"}, {"backup"}, {"move"},
	} {
		for _, user := range []string{"", "tarn"} {
			cmd := c.Command(append(args, "--catalog", address, "--s3-endpoint", s3.Endpoint, "--s3-bucket", s3.Bucket)...)
			cmd.Env = append(cmd.Env, "TARN_S3_ACCESS_KEY="+s3.AccessKey, "TARN_S3_SECRET_KEY="+s3.SecretKey, "TARN_CATALOG_USER="+user)
			wantRefusal(t, cmd)
		}
	}
	wantRefusal(t, c.Command("up", "--etcd", "etcd", "--dir", t.TempDir(), "--port-base", fmt.Sprint(port+10)))

	etcd := connect(t, clientv3.Config{Endpoints: []string{address}})
	if revision := must(etcd.Get(t.Context(), "any")).Header.Revision; revision != 1 {
		t.Errorf("etcd is at revision %d", revision)
	}
	for object, err := range c.Store().List(t.Context(), "") {
		t.Errorf("the bucket has %s (%v)", object.Name, err)
	}
}

// The old nodes get no orderly stop: under load, two are killed, and one is paused and wakes after the import.
func TestAClusterMovesFromStockEtcdWithNothingLost(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	address, etcdProcess := startEtcd(t, "http://")
	etcd := connect(t, clientv3.Config{Endpoints: []string{address}})
	c := harness.Start(t, harness.Options{Release: lastOnEtcd, Brokers: 2, Compactors: 1, Secure: true, Catalog: []string{address}})
	feed := c.Feed("orders", 40)
	harness.Must(t, feed.Send(500))
	expectTable(t, c, feed, "orders")

	registry := func() *sr.Client { return must(sr.NewClient(sr.URLs(c.Info().Registry), sr.HTTPClient(c.HTTP()))) }
	schema := must(registry().CreateSchema(t.Context(), "rides-value", sr.Schema{Schema: `"string"`}))
	reader := c.AddUser("reader")
	harness.Must(t, kadm.NewClient(c.Client()).CommitAllOffsets(t.Context(), "billing", kadm.Offsets{"orders": {3: {Topic: "orders", Partition: 3, At: 7}}}))
	acl := kadm.NewACLs().Allow("User:reader").AllowHosts("*").Groups("billing").Topics("orders").
		ResourcePatternType(kadm.ACLPatternLiteral).Operations(kadm.OpRead)
	harness.Must(t, must(kadm.NewClient(c.Client()).CreateACLs(t.Context(), acl))[0].Err)
	stop := feed.Flow(20)

	identity := func() int64 { return must(etcd.Get(t.Context(), "/tarn/"+cluster.IdentityKey)).Kvs[0].ModRevision }
	before := identity()
	wantRefusal(t, c.Command("upgrade"))
	moved := startCatalog(t, 3, nil, "--import-etcd", address)
	moved.awaitSays(t, "stop all brokers and compactors")
	harness.Must(t, feed.Send(500))
	if identity() != before {
		t.Error("the upgrade that was refused has changed the cluster")
	}

	c.Pause("broker-0")
	c.Kill("broker-1")
	c.Kill("compactor-0")
	moved.awaitReady(t)
	paused := c.Node("broker-0")
	c.Resume("broker-0")
	harness.Eventually(t, func() error {
		if !strings.Contains(paused.LogTail(50), "do not belong together") {
			return errors.New("the old broker has not stopped")
		}
		return nil
	})
	harness.Must(t, etcdProcess.Kill())

	c.KillAll()
	c.UseCatalog(moved.clients)
	c.Install("broker-0", "broker-1", "compactor-0")
	c.StartUpgraded()
	harness.Must(t, feed.Send(500))
	stop()

	expectAll(t, c, feed, "orders")
	next := map[int32]int64{}
	c.Stream("orders", func(r *kgo.Record) {
		if r.Offset != next[r.Partition] {
			t.Errorf("partition %d goes from offset %d to %d", r.Partition, next[r.Partition], r.Offset)
		}
		next[r.Partition] = r.Offset + 1
	})
	if offset, _ := must(kadm.NewClient(c.ClientAs(reader)).FetchOffsets(t.Context(), "billing")).Lookup("orders", 3); offset.At != 7 {
		t.Errorf("the user reads the group's offset as %+v", offset)
	}
	if got := must(registry().SchemaByVersion(t.Context(), "rides-value", 1)); got.ID != schema.ID || got.Schema.Schema != `"string"` {
		t.Errorf("schema %+v has become %+v", schema, got)
	}
	if another := must(registry().CreateSchema(t.Context(), "fares-value", sr.Schema{Schema: `"long"`})); another.ID <= schema.ID {
		t.Errorf("id %d follows %d", another.ID, schema.ID)
	}
}

func TestAnImportKeepsEveryRevisionAndLeavesTheNeighbours(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	ctx := t.Context()
	files := writeCertificates(t)
	address, _ := startEtcd(t, "https://", "--cert-file", files.Cert, "--key-file", files.Key, "--trusted-ca-file", files.CA, "--client-cert-auth")
	etcd := connect(t, clientv3.Config{Endpoints: []string{address}, TLS: must(certs.Load(files)).Client()})

	// More keys than a page, several to a revision, and some rewritten or deleted.
	const prefix = "/eu/"
	for i := range 30 {
		var puts []clientv3.Op
		for j := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("%stopics/%d", prefix, i*90+j), fmt.Sprint(i)))
		}
		must(etcd.Txn(ctx).Then(puts...).Commit())
	}
	must(etcd.Put(ctx, prefix+cluster.IdentityKey, "any"))
	must(etcd.Put(ctx, prefix+"producer-ids", "any"))
	must(etcd.Delete(ctx, prefix+"topics/5"))
	want := keysOf(t, etcd, prefix)
	must(etcd.Put(ctx, prefix+"staging/"+cluster.IdentityKey, "a neighbour"))
	last := must(etcd.Put(ctx, "/us/"+cluster.IdentityKey, "a neighbour")).Header.Revision

	for _, name := range []string{"root", "tarn"} {
		must(etcd.UserAdd(ctx, name, name))
		must(etcd.RoleAdd(ctx, name))
		must(etcd.UserGrantRole(ctx, name, name))
	}
	must(etcd.RoleGrantPermission(ctx, "tarn", prefix, clientv3.GetPrefixRangeEnd(prefix), clientv3.PermissionType(clientv3.PermReadWrite)))
	must(etcd.AuthEnable(ctx))
	login := []string{"TARN_CATALOG_USER=tarn", "TARN_CATALOG_PASSWORD=tarn"}
	flags := []string{"--import-etcd", address, "--import-cert", files.Cert, "--import-key", files.Key, "--import-ca", files.CA, "--import-prefix"}

	startCatalog(t, 1, login, append(flags, prefix+"typo/")...).awaitSays(t, "check --import-prefix")
	// The second finds the seal of the first, as when an operator begins again.
	for _, size := range []int{1, 3} {
		moved := startCatalog(t, size, login, append(flags, prefix)...)
		moved.awaitReady(t)
		for _, member := range moved.clients {
			own := connect(t, clientv3.Config{Endpoints: []string{member}})
			if got := keysOf(t, own, "/"); !slices.Equal(got, want) {
				t.Errorf("a member of %d has %d keys, which are not the %d of the cluster", size, len(got), len(want))
			}
			if revision := must(own.Put(ctx, "any", "")).Header.Revision; revision <= last {
				t.Errorf("revision %d is given out again", revision)
			}
		}
	}
}

func TestAClusterThatHasLostWritesIsNotImportedAsSound(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	address, _ := startEtcd(t, "http://")
	etcd := connect(t, clientv3.Config{Endpoints: []string{address}})
	must(etcd.Put(t.Context(), "/tarn/"+cluster.IdentityKey, "any"))
	must(etcd.Put(t.Context(), "/tarn/"+cluster.SealKey, cluster.SealLost))
	startCatalog(t, 1, nil, "--import-etcd", address).awaitSays(t, "needs a restore")
}

// keysOf lists the keys under a prefix with all that etcd knows of them, but for the incarnations.
func keysOf(t *testing.T, etcd *clientv3.Client, prefix string) (keys []string) {
	for _, kv := range must(etcd.Get(t.Context(), prefix, clientv3.WithPrefix())).Kvs {
		if !strings.HasSuffix(string(kv.Key), cluster.IncarnationKey) {
			keys = append(keys, fmt.Sprintf("%s=%s %d %d %d", kv.Key, kv.Value, kv.CreateRevision, kv.ModRevision, kv.Version))
		}
	}
	return keys
}

func writeCertificates(t *testing.T) certs.Config {
	dir := t.TempDir()
	files := certs.Config{Cert: filepath.Join(dir, "node.pem"), Key: filepath.Join(dir, "node.key"), CA: filepath.Join(dir, "ca.pem")}
	ca := must(certs.NewAuthority())
	node := must(ca.Issue(certs.NodeName, "127.0.0.1"))
	harness.Must(t, os.WriteFile(files.Cert, node.Cert, 0o600), os.WriteFile(files.Key, node.Key, 0o600), os.WriteFile(files.CA, ca.Cert, 0o600))
	return files
}

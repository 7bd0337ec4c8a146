package security

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/node/certs"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func secretFile(c *harness.Cluster, name string) string {
	return filepath.Join(c.Dir, up.SecretsDir, name)
}

func authorityOf(c *harness.Cluster) certs.Pair {
	return certs.Pair{Cert: must(os.ReadFile(secretFile(c, "ca.pem"))), Key: must(os.ReadFile(secretFile(c, "ca.key")))}
}

// holderOf is a caller who trusts the cluster's CA and shows a certificate, if any.
func holderOf(t *testing.T, c *harness.Cluster, pair certs.Pair) *certs.Source {
	cfg := certs.Config{CA: c.Info().Security.CA}
	if pair.Cert != nil {
		cfg.Cert, cfg.Key = filepath.Join(t.TempDir(), "cert"), filepath.Join(t.TempDir(), "key")
		check(t, os.WriteFile(cfg.Cert, pair.Cert, 0o600))
		check(t, os.WriteFile(cfg.Key, pair.Key, 0o600))
	}
	return must(certs.Load(cfg))
}

func argumentOf(n up.Node, flag string) string {
	_, rest, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", n.PID)))), flag+"\x00")
	value, _, _ := strings.Cut(rest, "\x00")
	return value
}

// opensCatalog tries both ports of a member, and Kafka as another broker does.
func opensCatalog(t *testing.T, c *harness.Cluster, holder *certs.Source, member up.Node) (opened []string) {
	web := http.Client{Transport: &http.Transport{DialTLSContext: holder.Dial, DisableKeepAlives: true}}
	for port, url := range map[string]string{"client": member.Address + "/version", "peer": argumentOf(member, "--peer-listen") + "/tarn/v1/report"} {
		if reply, err := web.Get(holder.Scheme() + "://" + url); err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK {
			opened = append(opened, port)
		}
	}
	if config := holder.Client(); config != nil {
		config.NextProtos = []string{"h2"}
		if conn, err := tls.Dial("tcp", member.Address, config); err == nil {
			fmt.Fprint(conn, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
			if _, err := conn.Read(make([]byte, 1)); err == nil {
				opened = append(opened, "gRPC")
			}
			conn.Close()
		}
	}
	if conn, err := holder.DialAsNode(t.Context(), c.Info().Kafka[0]); err == nil {
		if _, _, err := (line{conn}).ask(&kmsg.InitProducerIDRequest{}); err == nil {
			opened = append(opened, "Kafka")
		}
		conn.Close()
	}
	return opened
}

func TestOnlyANodesCertificateOpensTheCatalog(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1})
	ca, member := authorityOf(c), c.Node("catalog-0")
	if opened := opensCatalog(t, c, holderOf(t, c, must(ca.Issue(certs.NodeName))), member); len(opened) != 4 {
		t.Errorf("a node opened only %v", opened)
	}
	for who, holder := range map[string]*certs.Source{
		"no TLS":               nil,
		"no certificate":       holderOf(t, c, certs.Pair{}),
		"a user's certificate": holderOf(t, c, must(ca.Issue("bob", "127.0.0.1", certs.NodeName))),
		"another CA's node":    holderOf(t, c, must(must(certs.NewAuthority()).Issue(certs.NodeName))),
	} {
		if opened := opensCatalog(t, c, holder, member); opened != nil {
			t.Errorf("%s opened %v", who, opened)
		}
	}
}

// listeners returns every address on which a process listens.
func listeners(t *testing.T, pid int) (addresses []string) {
	var sockets string
	for _, fd := range must(filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", pid))) {
		target, _ := os.Readlink(fd) // it may have been closed
		sockets += target
	}
	for _, table := range []string{"tcp", "tcp6"} {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/net/%s", pid, table)) // there may be no IPv6
		for row := range strings.Lines(string(text)) {
			if f := strings.Fields(row); f[3] == "0A" && strings.Contains(sockets, "socket:["+f[9]+"]") {
				var port int
				if _, err := fmt.Sscanf(f[1], "0100007F:%X", &port); err != nil {
					t.Errorf("process %d listens beyond loopback, on %s", pid, f[1])
				}
				addresses = append(addresses, fmt.Sprint("127.0.0.1:", port))
			}
		}
	}
	return addresses
}

func TestNodesRefuseToListenBeyondLoopbackWithoutAuthentication(t *testing.T) {
	t.Parallel()
	dir, port := t.TempDir(), harness.FreePort(t)
	ca := must(certs.NewAuthority())
	node := must(ca.Issue(certs.NodeName))
	for name, data := range map[string][]byte{"ca": ca.Cert, "cert": node.Cert, "key": node.Key} {
		check(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	const tls = " --tls-ca ca --tls-cert cert --tls-key key"
	broker, member, store := "broker --id 0 --advertise h:1", "catalog --dir d", "store --dir d --store-id s"
	command := func(args string) *exec.Cmd {
		ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
		t.Cleanup(cancel)
		cmd := exec.CommandContext(ctx, harness.Binary(t), strings.Fields(strings.ReplaceAll(args, "PORT", fmt.Sprint(port)))...)
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "TARN_S3_ACCESS_KEY=a", "TARN_S3_SECRET_KEY=s")
		return cmd
	}
	for _, args := range []string{
		broker + " --listen :PORT", broker + " --http 0.0.0.0:PORT", broker + " --admin [::]:PORT", broker + " --admin :PORT" + tls,
		"compactor --admin :PORT", "compactor --admin :PORT" + tls,
		member + " --listen :PORT", member + " --peer-listen :PORT", member + " --members catalog-0=192.0.2.1:PORT", member + " --admin :PORT",
		store + " --listen :PORT", store + " --admin :PORT",
		"load --kafka h:1 --peers 192.0.2.1:PORT,192.0.2.2:PORT",
	} {
		if out, err := command(args).CombinedOutput(); err == nil || !strings.Contains(string(out), "beyond loopback") {
			t.Errorf("tarn %s: %v: %s", args, err, out)
		}
	}
	// An address that this machine lacks shows that the node got as far as listening.
	for _, args := range []string{
		"compactor --admin 192.0.2.1:PORT --insecure", broker + " --admin 127.0.0.1:PORT --listen 192.0.2.1:PORT --s3-endpoint http://127.0.0.1:1 --catalog 127.0.0.1:1" + tls,
	} {
		if out, _ := command(args).CombinedOutput(); !strings.Contains(string(out), "bind") {
			t.Errorf("tarn %s: %s", args, out)
		}
	}
}

func TestAWriterReachesAnotherSecuredBrokersSequencer(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true})
	const partitions = 640 // a band for each broker
	c.CreateTopic("t", partitions)
	toFirst := func(ctx context.Context, network, _ string) (net.Conn, error) { // as through a load balancer
		return c.Info().Security.Over(new(net.Dialer).DialContext)(ctx, network, c.Info().Kafka[0])
	}
	client := must(kgo.NewClient(kgo.SeedBrokers(c.Info().Kafka...), kgo.Dialer(toFirst), kgo.RecordPartitioner(kgo.RoundRobinPartitioner())))
	defer client.Close()
	harness.Eventually(t, func() error {
		records := make([]*kgo.Record, partitions)
		for i := range records {
			records[i] = &kgo.Record{Topic: "t"}
		}
		check(t, client.ProduceSync(t.Context(), records...).FirstErr())
		// Its own writer has had no events, so all that it sequences is the other's.
		if c.Metrics("broker-1").Sum("tarn_sequencer_claims_total") < 10 {
			return errors.New("broker-1 has sequenced little or nothing")
		}
		return nil
	})
}

// direct prepares a command that works on the catalog and the bucket.
func direct(c *harness.Cluster, args ...string) *exec.Cmd {
	info := c.Info()
	cmd := c.Command(append(args, "--catalog", strings.Join(info.Catalog, ","), "--s3-endpoint", info.S3.Endpoint, "--s3-ca", info.Security.CA,
		"--catalog-ca", info.Security.CA, "--catalog-cert", info.Security.NodeCert, "--catalog-key", info.Security.NodeKey)...)
	cmd.Env = append(cmd.Env, "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey)
	return cmd
}

func TestUsersAndACLsSurviveTheLossOfTheCatalog(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	bob := c.AddUser("bob")
	c.Run("acl", "allow", "bob", "read", "--topic", "orders*")
	c.Run("acl", "deny", "*", "all", "--topic", "orders-secret", "--host", "127.0.0.1")
	before := c.Run("user", "list") + c.Run("acl", "list")
	harness.Output(t, direct(c, "backup"))
	token := func() string {
		reply := must(c.HTTP().PostForm(c.Info().Iceberg+"/v1/oauth/tokens", url.Values{"grant_type": {"client_credentials"}}))
		defer reply.Body.Close()
		var issued struct {
			Token string `json:"access_token"`
		}
		check(t, json.NewDecoder(reply.Body).Decode(&issued))
		return issued.Token
	}
	status := func(token string) int {
		request := must(http.NewRequest("GET", c.Info().Iceberg+"/v1/config", nil))
		request.Header.Set("Authorization", "Bearer "+token)
		reply := must(c.HTTP().Do(request))
		defer reply.Body.Close()
		return reply.StatusCode
	}
	old := token()

	c.Kill("broker-0")
	c.Kill("catalog-0")
	check(t, os.RemoveAll(c.Node("catalog-0").Dir))
	c.Restart("catalog-0")
	account := harness.Output(t, direct(c, "restore", "--quiet-for", "1s", "--old-nodes-stopped"))
	c.Restart("broker-0")
	logIn(t, c.Info().Kafka[0], bob) // while it is read-only
	harness.Output(t, direct(c, "restore", "--accept", regexp.MustCompile(`--accept (\w+)`).FindStringSubmatch(account)[1]))
	if after := c.Run("user", "list") + c.Run("acl", "list"); after != before {
		t.Errorf("before:\n%safter:\n%s", before, after)
	}
	// If the old token held, the bucket would have all that it takes to make one.
	if old, fresh := status(old), status(token()); old != http.StatusUnauthorized || fresh != http.StatusOK {
		t.Errorf("a token from before the restore got %d, and a new one %d", old, fresh)
	}
}

func TestDeletedAdminStaysDeletedUntilRescued(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	_ = c.Command("user", "delete", "admin").Run() // it ends its own connection
	c.Restart("broker-0")
	if out, err := c.Command("user", "list").CombinedOutput(); !strings.Contains(string(out), "wrong password") {
		t.Fatalf("%v: %s", err, out)
	}
	rescue := direct(c, "user", "rescue", "admin")
	rescue.Stdin = strings.NewReader(c.Info().Security.Password)
	harness.Output(t, rescue)
	c.Run("user", "list")
}

func TestOpenClusterCanBeSecuredWithItsData(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	harness.Admit(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.Timeout)
	defer cancel()
	cfg := up.Config{Binary: harness.Binary(t), Dir: t.TempDir(), FreePorts: true, Brokers: 1, Catalogs: 3, StoreProfile: "none"}
	tarn := func(input string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, cfg.Binary, append(args, "--cluster", cfg.Dir)...)
		cmd.Stdin, cmd.WaitDelay = strings.NewReader(input), time.Second
		return cmd
	}
	open := must(up.Start(ctx, cfg))
	defer open.Kill()
	harness.Output(t, tarn("", "topic", "create", "t"))
	harness.Output(t, tarn("one\n", "produce", "t"))
	if out, _ := tarn("", "user", "list").CombinedOutput(); !strings.Contains(string(out), "no users or ACLs") {
		t.Errorf("an open cluster's users: %s", out)
	}
	open.Stop()

	for _, cfg.Secure = range []bool{true, false} { // leaving the flag out does not open it again
		secured := must(up.Start(ctx, cfg))
		defer secured.Kill()
		harness.Output(t, tarn("", "user", "list"))
		if out := harness.Output(t, tarn("", "check")); !strings.Contains(out, `"events_compared_with_brokers":1,`) {
			t.Errorf("the audit says: %s", out)
		}
		secured.Stop()
	}
}

func TestUnauthenticatedClientsNeitherFillNorHoldTheCatalogsPorts(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Secure: true, Brokers: 1, StoreProfile: "none"})
	member := c.Node("catalog-0")
	var callers sync.WaitGroup
	defer callers.Wait()
	for _, address := range []string{member.Address, argumentOf(member, "--peer-listen")} {
		const extra = 50
		var open atomic.Int32
		began := time.Now()
		for range certs.MaxUnauthenticated + extra {
			conn := must(net.Dial("tcp", address))
			open.Add(1)
			callers.Go(func() {
				defer open.Add(-1)
				defer conn.Close()
				// The start of a handshake, and then a byte before any read can time out.
				for next := "\x16\x03\x01\x10\x00"; time.Since(began) < harness.Timeout; next = "a" {
					conn.SetDeadline(time.Now().Add(time.Second))
					io.WriteString(conn, next)
					if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
						return
					}
				}
				t.Errorf("%s kept an unauthenticated client", address)
			})
		}
		harness.Eventually(t, func() error {
			if n := open.Load(); n > certs.MaxUnauthenticated {
				return fmt.Errorf("%s holds %d unauthenticated clients", address, n)
			}
			return nil
		})
		if open.Load() < certs.MaxUnauthenticated-extra {
			t.Errorf("%s dropped its unauthenticated clients only when their time was up", address)
		}
	}
	if opened := opensCatalog(t, c, must(up.NodeTLS(c.Dir)), member); len(opened) != 4 {
		t.Errorf("among unauthenticated clients, a node opened only %v", opened)
	}
}

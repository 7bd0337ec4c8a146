package catalogserver

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// testTimeout bounds every wait for something that must happen.
const testTimeout = 90 * time.Second

const processEnv = "CATALOG_TEST_PROCESS"

// A process is a member that runs as a child of the test.
type process struct {
	Config    Config
	Admin     string
	Unguarded bool // start etcd at once, as etcd's own command would
	cmd       *exec.Cmd
	stdin     io.Closer
}

func TestMain(m *testing.M) {
	spec := os.Getenv(processEnv)
	if spec == "" {
		os.Exit(m.Run())
	}
	var p process
	check(json.Unmarshal([]byte(spec), &p))
	p.Config.Logger = slog.Default().With("member", p.Config.Name)
	member := must(New(p.Config))
	mux := http.NewServeMux()
	mux.HandleFunc("/live", serveLiveBytes)
	mux.HandleFunc("/override", member.ServeOverride)
	mux.HandleFunc("/ready", func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, member.Ready(r.Context())) })
	go func() { check(http.ListenAndServe(p.Admin, mux)) }()

	// Standard input closes to stop the member, and when the test dies.
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, os.Stdin)
	}()
	if p.Unguarded {
		must(member.servePeers(check))
		etcd := must(startServer(member.cfg, must(member.disk.identity()).Cluster, member.log))
		member.etcd.Store(etcd)
		<-etcd.ReadyNotify()
		close(etcd.open) // as an earlier release does, with no incarnation
		<-ctx.Done()
		return
	}
	check(member.Run(ctx))
}

// freeAddress returns one that nobody is likely to take while its member is
// down: outside the ephemeral ports, and on a loopback address of its own where
// the system has more than one.
func freeAddress() string {
	for {
		own := fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(254), rand.IntN(256), 1+rand.IntN(254))
		for _, host := range []string{own, "127.0.0.1"} {
			if l, err := net.Listen("tcp", fmt.Sprint(host, ":", 10000+rand.IntN(22000))); err == nil {
				l.Close()
				return l.Addr().String()
			}
		}
	}
}

type cluster struct {
	testing.TB
	members []*process
	logs    *os.File
	*store.Etcd
}

// newCluster returns n members that are not started.
func newCluster(t testing.TB, n int) *cluster {
	dir := t.TempDir()
	c := &cluster{TB: t, logs: must(os.OpenFile(filepath.Join(dir, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))}
	peers := map[string]string{}
	var endpoints []string
	for i := range n {
		name := string(rune('a' + i))
		peers[name], endpoints = freeAddress(), append(endpoints, freeAddress())
		cfg := Config{Name: name, Dir: filepath.Join(dir, name), Listen: endpoints[i], Members: peers}
		c.members = append(c.members, &process{Config: cfg, Admin: freeAddress()})
	}
	c.Etcd = must(store.Dial(store.EtcdConfig{Endpoints: endpoints}))
	t.Cleanup(func() {
		c.Close()
		for _, p := range c.members {
			if t.Failed() {
				t.Logf("%s says %q, and to its peers %q", p.Config.Name, p.state(), get(p.reportURL()))
			}
		}
		c.kill(c.members...)
		c.logs.Close()
		if logs := string(must(os.ReadFile(c.logs.Name()))); t.Failed() || hasRace(logs) {
			t.Errorf("the members' logs:\n%s", logs)
		}
	})
	return c
}

func startCluster(t testing.TB, n int) *cluster {
	c := newCluster(t, n)
	c.start(c.members...)
	c.awaitReady(c.members...)
	return c
}

func (c *cluster) start(members ...*process) {
	for _, p := range members {
		p.cmd = exec.Command(os.Args[0])
		p.cmd.Env = append(os.Environ(), processEnv+"="+string(must(json.Marshal(p))))
		p.cmd.Stderr = c.logs
		p.stdin = must(p.cmd.StdinPipe())
		check(p.cmd.Start())
	}
}

func (c *cluster) signal(sig syscall.Signal, members ...*process) {
	for _, p := range members {
		if p.cmd != nil {
			check(p.cmd.Process.Signal(sig))
		}
	}
}

// kill also fails the test if a member had crashed by itself.
func (c *cluster) kill(members ...*process) {
	c.signal(syscall.SIGKILL, members...)
	for _, p := range members {
		if p.cmd == nil {
			continue
		}
		if err := p.cmd.Wait(); p.cmd.ProcessState.Exited() {
			c.Errorf("member %s had exited: %v", p.Config.Name, err)
		}
		p.cmd = nil
	}
}

// stop asks a member to stop, and waits until it has.
func (c *cluster) stop(p *process) {
	check(p.stdin.Close())
	process := p.cmd.Process
	defer time.AfterFunc(testTimeout, func() { _ = process.Signal(syscall.SIGQUIT) }).Stop()
	if err := p.cmd.Wait(); err != nil {
		c.Errorf("member %s did not stop cleanly: %v", p.Config.Name, err)
	}
	p.cmd = nil
}

func (p *process) wipe() { check(os.RemoveAll(p.Config.Dir)) }

// backUp copies the disk of a member that is down.
func (c *cluster) backUp(p *process) (rollBack func()) {
	backup := c.TempDir()
	check(os.CopyFS(backup, os.DirFS(p.Config.Dir)))
	return func() {
		p.wipe()
		check(os.CopyFS(p.Config.Dir, os.DirFS(backup)))
	}
}

var testClient = &http.Client{Timeout: 3 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}

func get(url string) string {
	resp, err := testClient.Get(url)
	if err != nil {
		return err.Error()
	}
	defer resp.Body.Close()
	body, _ := io.ReadAll(resp.Body)
	return string(body)
}

func (p *process) state() string { return get("http://" + p.Admin + "/ready") }

func (p *process) reportURL() string { return "http://" + p.Config.Members[p.Config.Name] + reportPath }

func (p *process) report() (r report) {
	_ = json.Unmarshal([]byte(get(p.reportURL())), &r)
	return r
}

func (c *cluster) await(what string, done func() bool) {
	c.Helper()
	for deadline := time.Now().Add(testTimeout); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.Fatalf("gave up waiting for %s", what)
		}
	}
}

func (c *cluster) awaitSays(text string, members ...*process) {
	c.Helper()
	for _, p := range members {
		c.await(fmt.Sprintf("%s to say %q", p.Config.Name, text), func() bool { return strings.Contains(p.state(), text) })
	}
}

func (c *cluster) awaitReady(members ...*process) {
	c.Helper()
	c.awaitSays("<nil>", members...)
}

// maintenance calls fn with etcd's maintenance API on one member.
func (p *process) maintenance(fn func(context.Context, pb.MaintenanceClient)) {
	conn := must(grpc.NewClient(p.Config.Listen, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	fn(ctx, pb.NewMaintenanceClient(conn))
}

// status is nil if the member does not answer.
func (p *process) status() (status *pb.StatusResponse) {
	p.maintenance(func(ctx context.Context, m pb.MaintenanceClient) { status, _ = m.Status(ctx, &pb.StatusRequest{}) })
	return status
}

// roles returns the leader and the other members.
func (c *cluster) roles() (leader *process, followers []*process) {
	c.Helper()
	c.await("a leader", func() bool {
		leader, followers = nil, nil
		for _, p := range c.members {
			if s := p.status(); s != nil && leader == nil && s.Leader == s.Header.MemberId {
				leader = p
			} else {
				followers = append(followers, p)
			}
		}
		return leader != nil
	})
	return leader, followers
}

// commit tries txn, which must be safe to repeat, until it is acknowledged.
func (c *cluster) commit(txn store.Txn) (result store.Result) {
	c.Helper()
	c.await("a commit", func() bool {
		var err error
		result, err = c.Commit(c.Context(), txn)
		return err == nil
	})
	return result
}

func (c *cluster) put(key string, value []byte) store.Revision {
	c.Helper()
	return c.commit(store.Txn{Then: []store.Op{store.Put(key, value)}}).Revision
}

func (c *cluster) get(key string) store.Item {
	ctx, cancel := context.WithTimeout(c.Context(), testTimeout)
	defer cancel()
	item, err := store.Get(ctx, c, key)
	if err != nil {
		c.Fatal(err)
	}
	return item
}

func (c *cluster) wantKept(key string, rev store.Revision) {
	c.Helper()
	if got := c.get(key).Revision; got != rev {
		c.Errorf("%s was acknowledged at revision %d, and now has revision %d", key, rev, got)
	}
}

// wantSameData compares the members' whole databases.
func (c *cluster) wantSameData() {
	c.Helper()
	var hashes map[uint32]bool
	c.await("a hash of each member at one revision", func() bool {
		rev := int64(c.put("hashed", nil))
		c.awaitReady(c.members...)
		hashes = map[uint32]bool{}
		compacted := map[int64]int{}
		for _, p := range c.members {
			p.maintenance(func(ctx context.Context, m pb.MaintenanceClient) {
				if resp, err := m.HashKV(ctx, &pb.HashKVRequest{Revision: rev}); err == nil {
					hashes[resp.Hash] = true
					compacted[resp.CompactRevision]++
				}
			})
		}
		for _, n := range compacted {
			return n == len(c.members)
		}
		return false
	})
	if len(hashes) != 1 {
		c.Errorf("the members hold different data: hashes %v", hashes)
	}
}

// etcdsOwnRace is in etcd 3.7, which reads a counter of bytes while it gives up sending a
// snapshot. The counter decides only which error that send ends with.
var etcdsOwnRace = regexp.MustCompile(`WARNING: DATA RACE\n` +
	`(Read|Write) at .*\n.*ioutil\.\(\*exactReadCloser\).*\n(.+\n)+\n` +
	`Previous (read|write) at .*\n.*ioutil\.\(\*exactReadCloser\)`)

// hasRace reports whether the race detector found any other.
func hasRace(logs string) bool {
	return strings.Count(logs, "DATA RACE") > len(etcdsOwnRace.FindAllString(logs, -1))
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

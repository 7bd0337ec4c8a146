package kafkasuite

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
)

// stuckAfter ends a JVM whose test has ignored JUnit's own timeout.
const stuckAfter = 10 * time.Minute

// An adapter is a JVM that runs adapter/Adapter.java, one test at a time.
type adapter struct {
	process *os.Process
	in      io.Writer
	out     *bufio.Reader
}

// A pool starts adapters as they are needed, and reuses them: a JVM takes longer to warm up than most tests run.
type pool struct {
	owner *testing.T // the adapters end with it
	dir   string
	idle  chan *adapter
}

func newPool(t *testing.T, release string) *pool {
	dir := harness.Installed(t, "kafka-suite")
	const moreThanEverRun = 256
	return &pool{owner: t, dir: filepath.Join(dir, release), idle: make(chan *adapter, moreThanEverRun)}
}

func (p *pool) take(t *testing.T) *adapter {
	select {
	case a := <-p.idle:
		return a
	default:
	}
	cmd := harness.Java(p.owner, p.dir+":"+p.dir+"/*", "Adapter")
	in, err := cmd.StdinPipe()
	harness.Must(t, err)
	out, err := cmd.StdoutPipe()
	harness.Must(t, err)
	harness.Must(t, cmd.Start())
	p.owner.Cleanup(func() { _ = cmd.Wait() }) // it has been killed
	return &adapter{process: cmd.Process, in: in, out: bufio.NewReader(out)}
}

// ask sends one request, starts the clusters that it needs, and returns the fields of each line of the answer.
func (p *pool) ask(t *testing.T, request ...string) (answer [][]string) {
	a := p.take(t)
	watchdog := time.AfterFunc(stuckAfter, func() { _ = a.process.Kill() })
	defer watchdog.Stop()

	a.say(t, request...)
	var cluster *harness.Cluster
	for {
		line, err := a.out.ReadString('\n')
		if err != nil {
			t.Fatalf("the adapter has ended: %v", err)
		}
		fields := strings.Split(strings.TrimSpace(line), "\t")
		switch fields[0] {
		case "done":
			p.idle <- a
			return answer
		case "cluster":
			if cluster != nil {
				cluster.KillAll()
			}
			brokers, err := strconv.Atoi(fields[1])
			harness.Must(t, err)
			flags := map[up.Role][]string{up.Broker: {"--auto-create-partitions", fields[2]}}
			cluster = harness.Start(t, harness.Options{Brokers: brokers, Compactors: 1, Flags: flags})
			a.say(t, strings.Join(cluster.Info().Kafka, ","), awaitVersions(t, cluster))
		default:
			answer = append(answer, fields)
		}
	}
}

func (a *adapter) say(t *testing.T, fields ...string) {
	_, err := fmt.Fprintln(a.in, strings.Join(fields, "\t"))
	harness.Must(t, err)
}

// awaitVersions waits until every broker lists all the others, as Kafka's own harness does. It returns
// the newest version of each request, as "key:version,...".
func awaitVersions(t *testing.T, c *harness.Cluster) string {
	client := c.Client()
	defer client.Close()
	brokers := client.SeedBrokers()
	for _, broker := range brokers {
		harness.Eventually(t, func() error {
			metadata, err := kmsg.NewPtrMetadataRequest().RequestWith(t.Context(), broker)
			if err == nil && len(metadata.Brokers) != len(brokers) {
				err = fmt.Errorf("a broker lists %d of %d", len(metadata.Brokers), len(brokers))
			}
			return err
		})
	}
	request := kmsg.ApiVersionsRequest{ClientSoftwareName: "kafkasuite", ClientSoftwareVersion: "1"}
	served, err := request.RequestWith(t.Context(), client)
	harness.Must(t, err)
	var versions []string
	for _, key := range served.ApiKeys {
		versions = append(versions, fmt.Sprintf("%d:%d", key.ApiKey, key.MaxVersion))
	}
	return strings.Join(versions, ",")
}

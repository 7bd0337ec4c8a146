// Package folding tests compactors as real processes, at the worst moments.
package folding

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A stage is a request between reading a lane and committing a table, as it
// shows on the wire. Neither protocol is encrypted or compressed here.
type stage struct {
	name    string
	request *regexp.Regexp
	acts    bool // the request gets through, and only its reply is held
}

var (
	reading    = stage{"reading segments", regexp.MustCompile(`GET /\S*/log/`), false}
	uploading  = stage{"uploading a file", regexp.MustCompile(`PUT /\S*/data/`), false}
	uploaded   = stage{"uploaded a file", uploading.request, true}
	proposing  = stage{"proposing", regexp.MustCompile(`"object":"tables/`), false}
	proposed   = stage{"proposed", proposing.request, true}
	indexing   = stage{"writing the index", regexp.MustCompile(`PUT /\S*/index/`), false}
	staging    = stage{"writing metadata", regexp.MustCompile(`PUT /\S*\.metadata\.json`), false}
	committing = stage{"committing", regexp.MustCompile(`\{"Metadata":"tables/`), false}
	committed  = stage{"committed", committing.request, true}

	stages = []stage{reading, uploading, uploaded, proposing, proposed, indexing, staging, committing, committed}
)

// A compactor is a process whose connections all stand still once it reaches a stage.
type compactor struct {
	t   *testing.T
	cmd *exec.Cmd
	log string

	at       stage
	stalled  atomic.Bool
	reached  chan struct{}
	released chan struct{}
	release  func() // delivers what was held
	killed   atomic.Bool
}

func startCompactor(t *testing.T, c *harness.Cluster, name string, at stage, flags ...string) *compactor {
	p := &compactor{t: t, at: at, reached: make(chan struct{}), released: make(chan struct{})}
	p.release = sync.OnceFunc(func() { close(p.released) })
	info := c.Info()
	p.cmd = exec.Command(harness.Binary(t), append([]string{"compactor", "--name", name, "--admin", "127.0.0.1:0",
		"--catalog", p.proxy(info.Catalog[0]), "--s3-endpoint", "http://" + p.proxy(strings.TrimPrefix(info.S3.Endpoint, "http://"))}, flags...)...)
	p.cmd.Env = append(os.Environ(), "TARN_S3_ACCESS_KEY="+info.S3.AccessKey, "TARN_S3_SECRET_KEY="+info.S3.SecretKey)
	// The harness looks for crashes and races in this folder's logs.
	log, err := os.CreateTemp(filepath.Join(c.Dir, "logs"), name+"-*.log")
	harness.Must(t, err)
	defer log.Close()
	p.cmd.Stderr, p.log = log, log.Name()
	harness.Must(t, p.cmd.Start())
	t.Cleanup(p.kill)
	return p
}

// kill ends the process, and drops what was held.
func (p *compactor) kill() {
	if !p.killed.Swap(true) {
		_ = p.cmd.Process.Kill()
		_ = p.cmd.Wait()
		p.release()
	}
}

func (p *compactor) pause()  { harness.Must(p.t, p.cmd.Process.Signal(syscall.SIGSTOP)) }
func (p *compactor) resume() { harness.Must(p.t, p.cmd.Process.Signal(syscall.SIGCONT)) }

func (p *compactor) awaitStage() {
	p.t.Helper()
	select {
	case <-p.reached:
	case <-time.After(harness.Timeout):
		p.t.Fatalf("the compactor never got to %s", p.at.name)
	}
}

func (p *compactor) said(text string) bool {
	log, err := os.ReadFile(p.log)
	return err == nil && bytes.Contains(log, []byte(text))
}

func (p *compactor) proxy(target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.Must(p.t, err)
	p.t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			var awaitsReply atomic.Bool
			go p.copy(server, client, func(data []byte) (hold bool) {
				if p.at.request != nil && p.at.request.Match(data) && !awaitsReply.Load() && !p.stalled.Swap(true) {
					if awaitsReply.Store(p.at.acts); !p.at.acts {
						close(p.reached)
					}
				}
				return p.stalled.Load() && !awaitsReply.Load()
			})
			reached := sync.OnceFunc(func() { close(p.reached) })
			replied := func() {
				if awaitsReply.Load() {
					reached()
				}
			}
			go func() {
				defer replied() // one of the store's errors is to reset the connection
				p.copy(client, server, func([]byte) (hold bool) {
					replied()
					return p.stalled.Load()
				})
			}()
		}
	}()
	return listener.Addr().String()
}

func (p *compactor) copy(to io.WriteCloser, from io.Reader, hold func([]byte) bool) {
	defer to.Close()
	buffer := make([]byte, 1<<20)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		if hold(buffer[:n]) {
			<-p.released
		}
		if p.killed.Load() {
			return
		}
		if _, err := to.Write(buffer[:n]); err != nil {
			return
		}
	}
}

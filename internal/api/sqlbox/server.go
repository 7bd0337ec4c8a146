// Package sqlbox answers the console's SQL for people who have no account on this
// machine. It is `tarn-sql --serve`. See docs/operate/console.md.
//
// It has no login of its own, and each query gets a process and a folder of its own,
// to which the kernel holds it (confine.go). So users share nothing, and whatever a
// query does to DuckDB, killing its process ends it.
package sqlbox

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/api/gate"
	"github.com/tarnhq/tarn/internal/table/query"
)

const (
	maxQueryBytes = 64 << 10
	// maxOutputBytes allows for names and a last row at their longest, and for JSON's six bytes to one.
	maxOutputBytes = 7 * (maxAnswerBytes + 2*maxColumns*maxCellBytes)
	// loginTimeout bounds the question of who the caller is.
	loginTimeout = 10 * time.Second

	folderPattern = "tarn-sql-*"
)

// Limits are those of one query.
type Limits struct {
	Time                   time.Duration
	MemoryBytes, DiskBytes int64
	Rows                   int
}

// Config is what the routes need.
type Config struct {
	Broker    string            // the URL of a broker's HTTP port, or of a load balancer before them
	Transport http.RoundTripper // to it; may be nil
	// DialTLS is that of query.Config.
	DialTLS func(ctx context.Context, network, address string) (net.Conn, error)
	// Exposed is set if unauthenticated clients can connect. An open cluster is then not served.
	Exposed bool

	// Worker is the command line of a program that calls Work.
	Worker []string
	Dir    string // in which queries get their folders
	Limits Limits
	// Queries is how many run at once. One user of a secured cluster gets half.
	Queries int

	Logger *slog.Logger
}

type server struct {
	Config
	off error // why no query may run here

	mu      sync.Mutex
	running []string // a user for each query
}

// Mount adds the routes. The Router needs no users: a broker checks each caller.
func Mount(routes *gate.Router, cfg Config) {
	s := &server{Config: cfg, off: Check()}
	s.removeAbandoned()
	if s.off != nil {
		cfg.Logger.Warn("the console's SQL page is off; see docs/operate/console.md", "reason", s.off)
	}
	routes.HandleFunc("GET /readyz", gate.Public, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ready") })
	routes.HandleFunc("POST /query", gate.User, func(w http.ResponseWriter, r *http.Request) {
		answer, status, err := s.serve(r)
		if err != nil {
			http.Error(w, err.Error(), status)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_, _ = w.Write(answer) // only a client that has left can fail it
	})
}

// removeAbandoned tidies up after a machine that lost power during a query.
func (s *server) removeAbandoned() {
	paths, _ := filepath.Glob(filepath.Join(s.Dir, folderPattern)) // tidying is no reason to fail
	for _, path := range paths {
		if stat, err := os.Lstat(path); err == nil && stat.IsDir() && time.Since(stat.ModTime()) > s.Limits.Time+time.Hour {
			_ = os.RemoveAll(path)
		}
	}
}

func (s *server) serve(r *http.Request) (answer []byte, status int, _ error) {
	caller, status, err := s.identify(r)
	if err != nil {
		return nil, status, err
	}
	if s.off != nil {
		return nil, http.StatusNotImplemented, fmt.Errorf("the SQL page is off, because %w", s.off)
	}
	var request struct{ SQL string }
	// Reading to the end lets net/http see the caller leave.
	if body, err := io.ReadAll(io.LimitReader(r.Body, maxQueryBytes+1)); err != nil || len(body) > maxQueryBytes || json.Unmarshal(body, &request) != nil {
		return nil, http.StatusBadRequest, fmt.Errorf(`send {"sql": "..."}, of at most %d bytes`, maxQueryBytes)
	}
	if !s.enter(caller) {
		return nil, http.StatusTooManyRequests, errors.New("too many queries are running; try again when one has ended")
	}
	defer s.leave(caller)
	answer, err = s.run(r.Context(), job{SQL: request.SQL, Limits: s.Limits}, r.Header.Get("Authorization"))
	return answer, http.StatusUnprocessableEntity, err
}

type caller struct {
	User    string
	Secured bool
}

func (s *server) identify(r *http.Request) (c caller, status int, _ error) {
	ctx, cancel := context.WithTimeout(r.Context(), loginTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(s.Broker, "/")+"/console/api/session", nil)
	if err != nil {
		return c, http.StatusInternalServerError, err
	}
	request.Header["Authorization"] = r.Header["Authorization"]
	response, err := (&http.Client{Transport: s.Transport}).Do(request)
	if err != nil {
		return c, http.StatusServiceUnavailable, errors.New("tarn-sql cannot reach a broker")
	}
	defer response.Body.Close()
	switch {
	case response.StatusCode == http.StatusUnauthorized:
		return c, http.StatusUnauthorized, errors.New("this route needs a user name and password, or a token")
	case response.StatusCode != http.StatusOK || json.NewDecoder(response.Body).Decode(&c) != nil || c.User == "":
		return c, http.StatusServiceUnavailable, fmt.Errorf("a broker answered %s when asked who you are", response.Status)
	case s.Exposed && !c.Secured:
		return c, http.StatusForbidden, errors.New("the cluster has no logins, so tarn-sql serves it beyond loopback only with --insecure")
	}
	return c, 0, nil
}

func (s *server) enter(c caller) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(s.running), func(user string) bool { return user == c.User })
	if len(s.running) >= s.Queries || c.Secured && len(s.running)-len(others) >= max(s.Queries/2, 1) {
		return false
	}
	s.running = append(s.running, c.User)
	return true
}

func (s *server) leave(c caller) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(s.running, c.User)
	s.running = slices.Delete(s.running, i, i+1)
}

// run gives the job to a worker on its stdin, where no other user of the machine can read it.
func (s *server) run(ctx context.Context, j job, authorization string) (_ []byte, err error) {
	if j.Dir, err = os.MkdirTemp(s.Dir, folderPattern); err != nil {
		return nil, err
	}
	janitor, err := startJanitor(s.Worker, j.Dir)
	if err != nil {
		return nil, errors.Join(err, os.Remove(j.Dir))
	}
	defer janitor.dismiss()
	defer os.RemoveAll(j.Dir)
	ctx, cancel := context.WithTimeoutCause(ctx, s.Limits.Time, fmt.Errorf("the query was stopped after %s", s.Limits.Time))
	defer cancel()
	var watching sync.WaitGroup
	ctx, stop := context.WithCancelCause(ctx)
	defer watching.Wait()
	defer stop(nil)

	var answer, complaint output
	worker := exec.CommandContext(ctx, s.Worker[0], s.Worker[1:]...)
	worker.Dir, worker.Stdout, worker.Stderr = j.Dir, &answer, &complaint
	worker.ExtraFiles = []*os.File{janitor.lifeline}
	stdin, err := worker.StdinPipe()
	if err != nil {
		return nil, err
	}
	wait, mayShow, err := Start(ctx, worker, query.Config{Catalog: s.Broker, Authorization: authorization, DialTLS: s.DialTLS})
	if err != nil {
		return nil, err
	}
	watching.Go(func() { watchDisk(ctx, worker.Process.Pid, j.Dir, j.Limits.DiskBytes, stop) })
	watching.Go(func() { watchProcess(ctx, worker.Process.Pid, j.Limits.MemoryBytes, stop) })
	_ = json.NewEncoder(stdin).Encode(j) // wait tells of a worker that died first
	err = wait()
	// An error can quote the data too.
	if withheld := mayShow(); withheld != nil {
		return nil, cmp.Or(context.Cause(ctx), withheld)
	}
	switch {
	case err == nil:
		return answer, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case worker.ProcessState.ExitCode() == exitRefused:
		return nil, errors.New(string(complaint))
	default:
		// What it printed may hold the user's data, so only its first line is logged.
		first, _, _ := strings.Cut(string(complaint), "\n")
		s.Logger.Warn("a query's process died", "error", err, "said", first)
		return nil, errors.New("the query's process died")
	}
}

// An output collects what a worker prints.
type output []byte

func (o *output) Write(data []byte) (int, error) {
	if len(*o)+len(data) > maxOutputBytes {
		return 0, errors.New("it printed more than any answer has")
	}
	*o = append(*o, data...)
	return len(data), nil
}

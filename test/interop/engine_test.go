// Package interop tests Tarn against stock programs in other languages.
package interop

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// Spark's tries are for the store's resets, and must hide nothing else, such as a
// missing file or an expired key. A query that is stopped kills its own tasks.
var (
	lostTask = regexp.MustCompile(`Lost task .*`)
	excused  = regexp.MustCompile(`Connection reset|Premature end of|TaskKilled`)
)

// An engine is a running engine.py.
type engine struct {
	t        *testing.T
	name     string
	requests io.Writer
	answers  *json.Decoder
	pipe     *os.File
	// refusal, if set, is in the error of a task that the test means to fail.
	refusal string
}

type answer struct {
	harness.Digest
	Offsets    []int64
	Operations []string
	Values     []map[string]any
	Error      string
}

// startEngine needs the cluster to have a topic named orders.
func startEngine(t *testing.T, c *harness.Cluster, name string, env ...string) *engine {
	t.Helper()
	root, dir := harness.Root(t), t.TempDir()
	cmd := exec.Command(filepath.Join(root, ".tools/engines/bin/python"), filepath.Join(root, "test/interop/engine.py"), name, c.Info().Iceberg)
	log, err := os.Create(filepath.Join(dir, "log"))
	harness.Must(t, err)
	answers, stdout, err := os.Pipe()
	harness.Must(t, err)
	defer stdout.Close()
	requests, err := cmd.StdinPipe()
	harness.Must(t, err)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, stdout, log
	cmd.Env = append(os.Environ(), "SPARK_LOCAL_DIRS="+dir, "PYSPARK_PYTHON="+cmd.Path, "PYSPARK_DRIVER_PYTHON="+cmd.Path)
	// An engine that is given no keys would ask the machine's metadata service for some.
	cmd.Env = append(cmd.Env, "AWS_EC2_METADATA_DISABLED=true")
	cmd.Env = append(cmd.Env, env...)
	if name == "Trino" {
		store, err := json.Marshal(c.Info().S3)
		harness.Must(t, err)
		cmd.Env = append(cmd.Env, "TARN_STORE="+string(store), fmt.Sprint("TARN_TRINO_PORT=", harness.FreePort(t)))
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // so that its JVM ends with it
	if err := cmd.Start(); err != nil {
		t.Fatalf("%v; run `make tools`", err)
	}
	e := &engine{t: t, name: name, requests: requests, answers: json.NewDecoder(answers), pipe: answers}
	t.Cleanup(func() {
		_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		_, _, _ = cmd.Wait(), log.Close(), answers.Close()
		text, _ := os.ReadFile(log.Name())
		for _, line := range lostTask.FindAll(text, -1) {
			isMeant := e.refusal != "" && bytes.Contains(line, []byte(e.refusal))
			if !excused.Match(line) && !isMeant {
				t.Errorf("%s lost a task, and not to a reset: %s", name, line)
			}
		}
		if t.Failed() {
			t.Logf("the end of %s's log:\n%s", name, text[max(0, len(text)-4000):])
		}
	})
	return e
}

// try calls a method of the engine's class.
func (e *engine) try(method string, args ...string) (a answer, _ error) {
	e.t.Helper()
	e.call(&a, method, args...)
	if a.Error != "" {
		return a, errors.New(a.Error)
	}
	return a, nil
}

func (e *engine) call(reply any, method string, args ...string) {
	e.t.Helper()
	harness.Must(e.t, json.NewEncoder(e.requests).Encode(map[string]any{"do": method, "args": append([]string{}, args...)}))
	harness.Must(e.t, e.pipe.SetReadDeadline(time.Now().Add(2*harness.Timeout)))
	if err := e.answers.Decode(reply); err != nil {
		e.t.Fatalf("%s gave no answer to %s %v: %v", e.name, method, args, err)
	}
}

func (e *engine) do(method string, args ...string) answer {
	e.t.Helper()
	a, err := e.try(method, args...)
	if err != nil {
		e.t.Fatalf("%s: %s %v: %v", e.name, method, args, err)
	}
	return a
}

func (e *engine) expect(want harness.Digest, method string, args ...string) {
	e.t.Helper()
	if got := e.do(method, args...).Digest; got != want {
		e.t.Errorf("%s: %s %v gives %+v, want %+v", e.name, method, args, got, want)
	}
}

package sqlbox

import (
	"bufio"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// misbehaviour is the variable that makes this program stand in for a query's process that has been taken over.
const misbehaviour = "TARN_TEST_MISBEHAVIOUR"

// Only an init is sure to run on the first thread.
func init() {
	switch os.Getenv(misbehaviour) {
	case "many threads":
		var started sync.WaitGroup
		for range threadLimit() {
			started.Add(1)
			go func() {
				runtime.LockOSThread()
				started.Done()
				select {}
			}()
		}
		started.Wait()
		fmt.Println("ready")
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(0)
	case "no first thread":
		go func() {
			for isRunning := true; isRunning; time.Sleep(time.Millisecond) {
				status, _ := os.ReadFile("/proc/self/status")
				isRunning = !strings.Contains(string(status), "zombie") && strings.Contains(string(status), "VmRSS")
			}
			fmt.Println("ready")
			_, _ = io.Copy(io.Discard, os.Stdin)
			os.Exit(0)
		}()
		_, _, _ = syscall.Syscall(syscall.SYS_EXIT, 0, 0, 0)
	}
}

func TestAProcessThatMisbehavesIsStopped(t *testing.T) {
	for how, c := range map[string]struct {
		memoryBytes int64
		want        string
	}{
		"many threads":    {1 << 40, "threads"},
		"no first thread": {4 << 10, "of memory"},
	} {
		t.Run(how, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			child := exec.CommandContext(ctx, os.Args[0])
			child.Env = append(os.Environ(), misbehaviour+"="+how)
			_, inErr := child.StdinPipe()
			out, outErr := child.StdoutPipe()
			if err := errors.Join(inErr, outErr, child.Start()); err != nil {
				t.Fatal(err)
			}
			defer func() {
				cancel()
				_ = child.Wait() // it was killed
			}()
			if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
				t.Fatal(err)
			}
			watching, stop := context.WithCancelCause(ctx)
			defer stop(nil)
			watchProcess(watching, child.Process.Pid, c.memoryBytes, stop)
			if err := context.Cause(watching); !strings.Contains(err.Error(), c.want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestAFileBeyondTheLongestPathIsNotOverlooked(t *testing.T) {
	dir := t.TempDir()
	root, err := os.OpenRoot(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	if err := root.MkdirAll(strings.Repeat(strings.Repeat("x", 250)+"/", 17)+"last", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := checkDisk(os.Getpid(), dir, 1<<30); !errors.Is(err, errHiddenFiles) {
		t.Errorf("got %v", err)
	}
}

func TestAnOpenFileCountsAfterItIsRemoved(t *testing.T) {
	const size = 1 << 20
	dir := t.TempDir()
	file, err := os.Create(filepath.Join(dir, "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	data := make([]byte, size)
	rand.Read(data)
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), os.Remove(file.Name())); err != nil {
		t.Fatal(err)
	}
	if err := checkDisk(os.Getpid(), dir, size/2); err == nil {
		t.Error("the file does not count")
	}
}

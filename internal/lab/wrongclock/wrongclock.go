// Package wrongclock builds a tarn program whose time of day can be set from
// outside, for one process at a time and while it runs.
//
// Tarn has no switch for this, which could only move the clocks that its authors
// had thought of. The program is built on a changed copy of package time, so etcd,
// the AWS SDK and net/http are deceived too. As on a real machine, the monotonic
// clock does not move.
//
// On Linux its disk can be made slow in the same way, through package syscall.
package wrongclock

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"
)

// variable names a file of two numbers of eight bytes: the seconds to add to the
// time of day, and the nanoseconds to add to each fdatasync.
const variable = "WRONG_CLOCK_FILE"

const reading = "\tsec, nsec, mono := runtimeNow()\n"

const syncing = "func Fdatasync(fd int) (err error) {\n"

// shiftSource joins package time.
const shiftSource = `package time

import "syscall"

var shift = &syscall.Deceptions[0]
`

// deceptionsSource joins package syscall. The file is mapped, so a change shows at once.
const deceptionsSource = `package syscall

import (
	"sync/atomic"
	"unsafe"
)

var Deceptions *[2]atomic.Int64

func init() {
	Deceptions = new([2]atomic.Int64)
	path, ok := Getenv("` + variable + `")
	if !ok {
		return
	}
	fd, err := Open(path, O_RDWR|O_CREAT|O_CLOEXEC, 0o600)
	if err == nil {
		err = Ftruncate(fd, 16)
	}
	var shared []byte
	if err == nil {
		shared, err = Mmap(fd, 0, 16, PROT_READ, MAP_SHARED)
	}
	if err != nil {
		panic(path + ": " + err.Error())
	}
	Deceptions = (*[2]atomic.Int64)(unsafe.Pointer(&shared[0]))
}
`

// slowSync begins Fdatasync. Signals interrupt the sleep, which then says what is left.
const slowSync = `	if wait := NsecToTimespec(Deceptions[1].Load()); wait.Nano() > 0 {
		for Nanosleep(&wait, &wait) == EINTR {
		}
	}
`

// insert returns a file of the toolchain, with more text after its only mark.
func insert(path, mark, more string) ([]byte, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if bytes.Count(source, []byte(mark)) != 1 {
		return nil, fmt.Errorf("%s is not the one that package wrongclock knows", path)
	}
	return bytes.Replace(source, []byte(mark), []byte(mark+more), 1), nil
}

// changedSources returns the files to add to the toolchain or replace in it, by their paths.
func changedSources(root string) (files map[string][]byte, err error) {
	timeDir, syscallDir := filepath.Join(root, "src", "time"), filepath.Join(root, "src", "syscall")
	files = map[string][]byte{
		filepath.Join(timeDir, "shift.go"):         []byte(shiftSource),
		filepath.Join(syscallDir, "deceptions.go"): []byte(deceptionsSource),
	}
	now := filepath.Join(timeDir, "time.go")
	files[now], err = insert(now, reading, "\tsec += shift.Load()\n")
	if err != nil || runtime.GOOS != "linux" {
		return files, err
	}
	calls := filepath.Join(syscallDir, "zsyscall_linux_"+runtime.GOARCH+".go")
	files[calls], err = insert(calls, syncing, slowSync)
	return files, err
}

// Build writes the program into dir, and returns its path. It must be called
// inside the repository. The first build compiles everything anew.
func Build(ctx context.Context, dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	root, err := goRoot(ctx, dir)
	if err != nil {
		return "", fmt.Errorf("finding Go: %w", err)
	}
	files, err := changedSources(root)
	if err != nil {
		return "", err
	}
	replace := map[string]string{}
	for path, source := range files {
		replace[path] = filepath.Join(dir, filepath.Base(path))
		if err := os.WriteFile(replace[path], source, 0o600); err != nil {
			return "", err
		}
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": replace}) // only strings
	if err := os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600); err != nil {
		return "", err
	}
	program := filepath.Join(dir, "tarn-wrong-clock")
	build := exec.CommandContext(ctx, filepath.Join(root, "bin", "go"), "build", "-overlay", filepath.Join(dir, "overlay.json"), "-buildvcs=false", "-o", program, "github.com/tarnhq/tarn/cmd/tarn")
	build.Env = append(os.Environ(), "GOROOT="+root)
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tarn: %w\n%s", err, out)
	}
	return program, nil
}

// goRoot returns the toolchain's folder. One that an older Go has downloaded lies
// in the module cache, where overlays do not apply, so it gets a link in dir.
func goRoot(ctx context.Context, dir string) (string, error) {
	out, err := exec.CommandContext(ctx, "go", "env", "GOROOT", "GOMODCACHE").Output()
	root, cache, _ := strings.Cut(strings.TrimSpace(string(out)), "\n")
	if err != nil || !strings.HasPrefix(root, cache) {
		return root, err
	}
	link, err := filepath.Abs(filepath.Join(dir, "goroot"))
	_ = os.Remove(link) // of an earlier build
	return link, errors.Join(err, os.Symlink(root, link))
}

// Clocks is a folder with one clock for each node. All start out right.
type Clocks string

// Env returns the variables that give a node its clock. It suits up.Config.NodeEnv.
func (c Clocks) Env(node string) []string { return []string{variable + "=" + c.file(node)} }

// Set makes a node's clock wrong by shift, at once and through restarts.
func (c Clocks) Set(node string, shift time.Duration) error {
	return c.write(node, 0, int64(shift/time.Second))
}

// SlowDisk adds delay to each fdatasync of a node, at once and through restarts. It works only on Linux.
func (c Clocks) SlowDisk(node string, delay time.Duration) error {
	return c.write(node, 8, int64(delay))
}

func (c Clocks) write(node string, offset, number int64) error {
	f, err := os.OpenFile(c.file(node), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(number)), offset)
	return errors.Join(err, f.Close())
}

func (c Clocks) file(node string) string { return filepath.Join(string(c), node+".clock") }

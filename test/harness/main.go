// Package harness runs real Tarn clusters for end-to-end tests: the tarn program
// built from this tree, each node a process, on free ports in a temporary folder.
//
// A test package that uses it needs
//
//	func TestMain(m *testing.M) { harness.Main(m) }
//
// Four variables change it. TARN_TEST_RACE=1 builds the nodes with the race
// detector, TARN_TEST_BINARY names a program to use in place of building one,
// TARN_TEST_KEEP=1 keeps the folder of a test that fails, and
// TARN_TEST_OUTSIDE=moto runs every cluster on an outside store: see WithOutside.
package harness

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/tarnhq/tarn/internal/lab/wrongclock"
	"github.com/tarnhq/tarn/test/tier"
)

var buildDir string // made and removed by Main

var errNoMain = errors.New("this package's TestMain must call harness.Main")

// Main runs a package's tests, and removes what was built for them.
func Main(m *testing.M) {
	// Admit must be the only limit. Tests that wait in it count against -parallel,
	// and would keep out the subtests of the test that they are waiting for.
	flag.Parse()
	err := flag.Set("test.parallel", "1000")
	if err == nil {
		buildDir, err = os.MkdirTemp("", "tarn-build-")
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	code := m.Run()
	_ = os.RemoveAll(buildDir)
	os.Exit(code)
}

var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("TARN_TEST_BINARY"); path != "" {
		return filepath.Abs(path)
	}
	if buildDir == "" {
		return "", errNoMain
	}
	path := filepath.Join(buildDir, "tarn")
	// TARN_TEST_RACE finds data races in the nodes; that gain was not measured. Off because `make test` took 99
	// minutes on two cores with it and the slow tests. Turn it on after a change to concurrent code, as `make
	// test-all` does. See journal/test-tiers.md.
	race := fmt.Sprintf("-race=%t", os.Getenv("TARN_TEST_RACE") == "1")
	if out, err := exec.Command("go", "build", race, "-buildvcs=false", "-o", buildDir, "github.com/tarnhq/tarn/cmd/tarn", "github.com/tarnhq/tarn/cmd/tarn-lab").CombinedOutput(); err != nil {
		return "", fmt.Errorf("building tarn: %w\n%s", err, out)
	}
	return path, nil
})

var buildWithWrongClocks = sync.OnceValues(func() (string, error) { return wrongclock.Build(context.Background(), buildDir) })

// Binary returns the tarn program, which is built once for all tests.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var buildSQL = sync.OnceValue(func() error {
	tarn, err := build()
	if err != nil || os.Getenv("TARN_TEST_BINARY") != "" {
		return err
	}
	if out, err := exec.Command("go", "build", "-buildvcs=false", "-o", tarn+"-sql", "github.com/tarnhq/tarn/cmd/tarn-sql").CombinedOutput(); err != nil {
		return fmt.Errorf("building tarn-sql: %w\n%s", err, out)
	}
	return nil
})

// NeedSQL builds tarn-sql beside Binary, so that `tarn sql` works.
func NeedSQL(t testing.TB) {
	t.Helper()
	if err := buildSQL(); err != nil {
		t.Fatal(err)
	}
}

// Tool returns a program that `make tools` installs, such as kcat. A test that
// asks for one belongs to `make test-all`, and fails there if the tool is missing:
// skipping would pass for having been tested.
func Tool(t testing.TB, name string) string {
	t.Helper()
	tier.Outside(t)
	for _, candidate := range []string{filepath.Join(Root(t), ".tools", "bin", name), name} {
		if path, err := exec.LookPath(candidate); err == nil {
			return path
		}
	}
	t.Fatalf("%s is not installed; run `make tools`", name)
	return ""
}

// Root returns the repository's top folder.
func Root(t testing.TB) string {
	t.Helper()
	dir, err := os.Getwd()
	for ; err == nil && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "go.mod")); err == nil {
			return dir
		}
	}
	t.Fatal("the test is not running inside the repository")
	return ""
}

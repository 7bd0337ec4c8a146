package console

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/tarnhq/tarn/internal/api/sqlbox"
	"github.com/tarnhq/tarn/test/harness"
)

// It stands in for a query that has got past DuckDB, in a process of its own.
func TestTheKernelKeepsAConfinedProcessInItsFolder(t *testing.T) {
	if !sqlbox.CanConfine() {
		t.Skip("this kernel has no Landlock")
	}
	const variable = "TARN_TEST_CONFINED_IN"
	dir := os.Getenv(variable)
	if dir == "" {
		dir = t.TempDir()
		harness.Must(t, os.Mkdir(dir+"/own", 0o700), os.WriteFile(dir+"/secret", []byte("secret"), 0o600))
		child := exec.Command(os.Args[0], "-test.run", t.Name())
		child.Env = append(os.Environ(), variable+"="+dir, "TMPDIR="+dir)
		harness.Output(t, child)
		return
	}

	own := filepath.Join(dir, "own")
	harness.Must(t, sqlbox.Confine(own, "", 1000), os.WriteFile(own+"/small", make([]byte, 1000), 0o600))
	_, readErr := os.ReadFile(dir + "/secret")
	_, parentErr := os.ReadFile(fmt.Sprintf("/proc/%d/environ", os.Getppid()))
	for what, err := range map[string]error{
		"reading another file":           readErr,
		"reading the server's variables": parentErr,
		"writing another file":           os.WriteFile(dir+"/out", nil, 0o600),
		"writing a large file":           os.WriteFile(own+"/large", make([]byte, 1001), 0o600),
		"running a program":              exec.Command("/bin/sh", "-c", "true").Run(),
	} {
		if err == nil {
			t.Errorf("%s worked", what)
		}
	}
}

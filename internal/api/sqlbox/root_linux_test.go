//go:build amd64 || arm64

package sqlbox

import (
	"cmp"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tarnhq/tarn/test/tier"
)

// takenOverArgument makes this program a worker in which a stranger's native code runs too.
// The next argument is the absolute path of a file that this code looks for.
const takenOverArgument = "--taken-over"

func TestMain(m *testing.M) {
	if len(os.Args) == 3 && os.Args[1] == takenOverArgument {
		go lookFor(os.Args[2])
		Work()
	}
	if len(os.Args) == 3 && os.Args[1] == unprivilegedArgument {
		lookWithoutPrivileges(os.Args[2])
	}
	os.Exit(m.Run())
}

// unprivilegedArgument makes this program confine itself to the next argument, without the right to change its root.
const unprivilegedArgument = "--unprivileged"

func lookWithoutPrivileges(dir string) {
	runtime.LockOSThread() // capabilities are a thread's
	var none [2]unix.CapUserData
	if err := unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &none[0]); err != nil {
		panic(err)
	}
	if err := confineAndHide(dir, 1000); err != nil {
		fmt.Print(err)
	} else if _, err := os.Stat("/proc"); err == nil {
		fmt.Print("the query found a file")
	}
	os.Exit(0)
}

func TestAQueryWithoutARootOfItsOwnLearnsOfNoOtherFile(t *testing.T) {
	tier.Kernel(t, checkKernel())
	said, err := exec.Command(os.Args[0], unprivilegedArgument, t.TempDir()).CombinedOutput()
	if err != nil || !strings.HasPrefix(string(said), "changing the query's root") {
		t.Errorf("the query was not refused: %s (%v)", said, err)
	}
}

// lookFor waits until the process is confined, and then ends it with a list of the
// descriptors from which it could climb to path.
func lookFor(path string) {
	const maxDescriptors, maxDepth = 256, 50
	for isConfined := false; !isConfined; time.Sleep(time.Millisecond) {
		_, err := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0)
		isConfined = err == unix.ENOSYS // the filter comes last
	}
	descriptors := []int{unix.AT_FDCWD}
	for descriptor := range maxDescriptors {
		descriptors = append(descriptors, descriptor)
	}
	var leaks []int
	for _, descriptor := range descriptors {
		var stat unix.Stat_t
		if unix.Fstatat(descriptor, strings.Repeat("../", maxDepth)+path, &stat, 0) == nil {
			leaks = append(leaks, descriptor)
		}
	}
	fmt.Print(leaks)
	os.Exit(0)
}

func TestNativeCodeInAQueryFindsNoFileFromAnyDescriptor(t *testing.T) {
	tier.Kernel(t, Check())
	secret := filepath.Join(t.TempDir(), "secret")
	self, err := os.Executable()
	if err := cmp.Or(err, os.WriteFile(secret, nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	// The query lasts, since it waits for its table.
	silent := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
	defer silent.Close()
	s := &server{Config: Config{
		Broker: silent.URL, Worker: []string{self, takenOverArgument, secret}, Dir: t.TempDir(), Logger: slog.Default(),
		Limits: Limits{Time: 5 * time.Minute, MemoryBytes: 4 << 30, DiskBytes: 1 << 30, Rows: 1},
	}}

	leaks, err := s.run(t.Context(), job{SQL: "FROM orders", Limits: s.Limits}, "")
	if err != nil {
		t.Fatal(err)
	}
	if string(leaks) != "[]" {
		t.Errorf("a file outside the folder was found from the descriptors %s", leaks)
	}
	if left, err := os.ReadDir(s.Dir); err != nil || len(left) > 0 {
		t.Errorf("the query left %v: %v", left, err)
	}
}

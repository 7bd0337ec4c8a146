package console

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tarnhq/tarn/internal/api/sqlbox"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

// It stands in for a query that has got past DuckDB, in a process of its own.
func TestTheKernelKeepsAConfinedProcessInItsFolder(t *testing.T) {
	tier.Kernel(t, sqlbox.Check())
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
	harness.Must(t, sqlbox.Confine(own, 1000), os.WriteFile(own+"/small", make([]byte, 1000), 0o600))
	_, readErr := os.ReadFile(dir + "/secret")
	_, parentErr := os.ReadFile(fmt.Sprintf("/proc/%d/environ", os.Getppid()))
	_, ownErr := os.ReadFile("/proc/self/environ")
	_, systemErr := os.ReadDir("/usr")
	socket := func(domain, kind int) error {
		_, err := syscall.Socket(domain, kind, 0)
		return err
	}
	small, err := os.Open(own + "/small")
	harness.Must(t, err)
	defer small.Close()
	mapping := func(descriptor, flags int) error {
		_, err := syscall.Mmap(descriptor, 0, 1000, syscall.PROT_READ, flags)
		return err
	}
	for what, err := range map[string]error{
		"mapping a file":                 mapping(int(small.Fd()), syscall.MAP_PRIVATE),
		"mapping shared memory":          mapping(-1, syscall.MAP_SHARED|syscall.MAP_ANON),
		"reading another file":           readErr,
		"reading the server's variables": parentErr,
		"writing another file":           os.WriteFile(dir+"/out", nil, 0o600),
		"writing a large file":           os.WriteFile(own+"/large", make([]byte, 1001), 0o600),
		"reading its own variables":      ownErr,
		"reading the system's files":     systemErr,
		"truncating another file":        os.Truncate(dir+"/secret", 0),
		"changing another file's mode":   os.Chmod(dir+"/secret", 0o644),
		"lifting its limit":              syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 2000, Max: 2000}),
		"opening a TCP socket":           socket(syscall.AF_INET, syscall.SOCK_STREAM),
		"opening a UDP socket":           socket(syscall.AF_INET, syscall.SOCK_DGRAM),
		"opening a local socket":         socket(syscall.AF_UNIX, syscall.SOCK_STREAM),
		"signalling the server":          syscall.Kill(os.Getppid(), 0),
		"running a program":              exec.Command("/bin/sh", "-c", "true").Run(),
	} {
		if err == nil {
			t.Errorf("%s worked", what)
		}
	}
}

// disguised returns SQL for a path that DuckDB takes to lie in the query's folder. The kernel reads it only up to the NUL.
func disguised(path string) string {
	return "'" + path + "' || chr(0) || repeat('/..', 50) || parse_dirpath(current_setting('temp_directory')) || '/x'"
}

func TestAPathThatFoolsDuckDBReachesNoFileAndNoKey(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const secret = "the secret itself"
	outside := t.TempDir()
	file, out := filepath.Join(outside, "credentials"), filepath.Join(outside, "out")
	harness.Must(t, os.WriteFile(file, []byte("# "+secret+"\n"), 0o600))
	env := []string{"AWS_SECRET_ACCESS_KEY=" + secret, "AWS_SHARED_CREDENTIALS_FILE=" + file}
	c, _ := startSQL(t, env...)

	page := func(sql string) (string, error) {
		status, answer := askSQL(t, c, sql)
		if status != http.StatusOK {
			return answer, errors.New(http.StatusText(status))
		}
		return answer, nil
	}
	command := func(sql string) (string, error) {
		cmd := exec.Command(harness.Binary(t)+"-sql", "--sandbox", "--iceberg", c.Info().Iceberg, "--temp-dir", t.TempDir(), sql)
		cmd.Env = env
		said, err := cmd.CombinedOutput()
		return string(said), err
	}
	write := "WITH x AS (COPY (SELECT 1) TO (" + disguised(out) + ") (FORMAT csv, USE_TMP_FILE false)) FROM x"
	// A file that is hidden gives no row, where one that is forbidden gives an error.
	const content = "SELECT if(count(*) = 0, error('no such file'), any_value(content)) FROM "
	for name, ask := range map[string]func(string) (string, error){"the page": page, "--sandbox": command} {
		for _, attack := range []string{
			content + "read_text(" + disguised(file) + ")",
			content + "read_blob(" + disguised("/proc/self/environ") + ")",
			content + "read_blob(" + disguised(fmt.Sprintf("/proc/%d/environ", os.Getpid())) + ")",
			"FROM json_execute_serialized_sql(json_serialize_sql('" + strings.ReplaceAll(write, "'", "''") + "'))",
		} {
			if answer, err := ask(attack); err == nil || strings.Contains(answer, secret) {
				t.Errorf("through %s, %s gave %.200q", name, attack, answer)
			}
		}
		if answer, _ := ask("SELECT 'size: ' || size FROM read_blob(" + disguised(file) + ")"); strings.Contains(answer, "size: 20") {
			t.Errorf("through %s, a query learnt a file's size: %s", name, answer)
		} else {
			look := func(path string) string {
				answer, _ := ask("SELECT count(*) FROM glob(" + disguised(path) + ")")
				return strings.ReplaceAll(answer, path, "PATH")
			}
			if there, missing := look(file), look(outside+"/nonexistent"); there != missing {
				t.Errorf("through %s, a file gave %s, and a missing one %s", name, there, missing)
			}
		}
		if answer, err := ask("SELECT 'rows: ' || count(_kafka_value) FROM orders"); err != nil || !strings.Contains(answer, "rows: 10") {
			t.Errorf("through %s, an honest query gave %s: %v", name, answer, err)
		}
	}
	if _, err := os.Stat(out); err == nil {
		t.Error("a query wrote a file outside its folder")
	}
}

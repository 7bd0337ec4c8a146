package test

import (
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

const internal = "github.com/tarnhq/tarn/internal/"

// floors are the folders of internal/, from the ground up.
var floors = []string{"base", "storage", "format", "state", "table", "stream", "recovery", "api", "node", "dev", "cli", "lab"}

// doors are the only packages that may import the clients of durable storage.
var doors = map[string][]string{
	"github.com/aws/": {"storage/objstore", "dev/", "lab/"},
	"go.etcd.io/":     {"storage/catalog", "node/catalogserver", "node/etcddisk", "dev/", "lab/"},
}

// The rule is for the program. A test may import what it needs to set its scene.
func TestPackagesImportOnlyFromFloorsBelow(t *testing.T) {
	list := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../internal/...")
	floorOf := func(pkg string) int {
		folder, _, _ := strings.Cut(pkg, "/")
		return slices.Index(floors, folder)
	}
	checked := 0
	for line := range strings.Lines(harness.Output(t, list)) {
		fields := strings.Fields(line)
		pkg := strings.TrimPrefix(fields[0], internal)
		if floorOf(pkg) < 0 {
			t.Errorf("%s is on no floor; the floors are %v", pkg, floors)
		}
		for _, path := range fields[1:] {
			checked++
			imported, ours := strings.CutPrefix(path, internal)
			if ours && floorOf(imported) > floorOf(pkg) {
				t.Errorf("%s imports %s, from a floor above it", pkg, imported)
			}
			if strings.HasPrefix(pkg, "format/") && (slices.Contains([]string{"os", "net", "net/http"}, path) || strings.HasPrefix(imported, "storage/")) {
				t.Errorf("%s imports %s, but formats do no I/O", pkg, imported)
			}
			for library, allowed := range doors {
				if strings.HasPrefix(path, library) && !slices.ContainsFunc(allowed, func(door string) bool { return strings.HasPrefix(pkg, door) }) {
					t.Errorf("%s imports %s, which only %v may", pkg, path, allowed)
				}
			}
		}
	}
	if checked == 0 {
		t.Error("found no imports to check")
	}
}

// unfenced are the only files that may hold a catalog which takes writes without
// the fence: the fence itself, what hands a connection to it, helpers of tests, and a restore, whose
// catalog holds no cluster yet.
var unfenced = []string{
	"state/cluster/", "node/broker/config.go", "node/compactor/compactor.go", "node/catalogserver/", "dev/up/", "cli/check/", "lab/", "table/tabletest/", "ingest/pathtest/",
	"lane/lanetest/", "cataloglog/logtest/", "/restore/", "recovery/backup/visit.go", "recovery/repair/repair.go", "state/groupstore/restore.go",
}

var writableCatalog = regexp.MustCompile(`\bcatalog\.(Catalog|Etcd|Memory)\b`)

func TestOnlyTheFenceCanWriteToTheCatalog(t *testing.T) {
	holders := 0
	err := filepath.WalkDir(filepath.Join(harness.Root(t), "internal"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		if !writableCatalog.Match(source) {
			return err
		}
		holders++
		if !slices.ContainsFunc(unfenced, func(allowed string) bool { return strings.Contains(path, allowed) }) {
			t.Errorf("%s must take a catalog.Reader, and write with cluster.Cluster.Commit", path)
		}
		return nil
	})
	if err != nil || holders == 0 {
		t.Errorf("found %d files that hold a catalog: %v", holders, err)
	}
}

func TestTheLabIsLinkedOnlyIntoItsOwnProgram(t *testing.T) {
	linked := harness.Output(t, exec.Command("go", "list", "-deps", "../cmd/tarn", "../cmd/tarn-sql"))
	if !strings.Contains(linked, internal+"node/broker") {
		t.Fatalf("the list of linked packages lacks the broker:\n%s", linked)
	}
	for pkg := range strings.FieldsSeq(linked) {
		if strings.HasPrefix(pkg, internal+"lab/") {
			t.Errorf("%s is linked into the product", pkg)
		}
	}
}

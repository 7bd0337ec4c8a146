package test

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

const internal = "github.com/tarnhq/tarn/internal/"

// floors are the folders of internal/, from the ground up.
var floors = []string{"storage", "format", "state", "table", "stream", "api", "node", "lab"}

// doors are the only packages that may import the clients of durable storage.
var doors = map[string][]string{
	"github.com/aws/": {"storage/objstore", "lab/"},
	"go.etcd.io/":     {"storage/catalog", "node/catalog", "lab/"},
}

// The rule is for the program. A test may import what it needs to set its scene.
func TestPackagesImportOnlyFromFloorsBelow(t *testing.T) {
	list := exec.Command("go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, internal+"...")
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

package test

import (
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestEveryTestThatTheDocumentsCiteExists(t *testing.T) {
	root := os.DirFS(harness.Root(t))
	var source strings.Builder
	for _, folder := range []string{"internal", "test"} {
		err := fs.WalkDir(root, folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, "_test.go") {
				return err
			}
			text, err := fs.ReadFile(root, path)
			source.Write(text)
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	knownIssues, err := fs.Glob(root, "docs/reference/known-issues/*.md")
	if err != nil {
		t.Fatal(err)
	}
	limits, err := fs.Glob(root, "docs/reference/limits/*.md")
	if err != nil {
		t.Fatal(err)
	}
	others := []string{"docs/use/compatibility.md", "journal/runs-fault-checks.md", "journal/bugs-found.md"}
	for _, page := range slices.Concat(knownIssues, limits, others) {
		text, err := fs.ReadFile(root, page)
		cited := regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w*)`").FindAllSubmatch(text, -1)
		if len(cited) == 0 {
			t.Errorf("%s cites no test (%v)", page, err)
		}
		for _, name := range cited {
			if !strings.Contains(source.String(), "func "+string(name[1])+"(") {
				t.Errorf("%s cites %s, which does not exist", page, name[1])
			}
		}
	}
}

package reference

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

// A kind of known issue has files whose names begin with its prefix.
type kind struct {
	prefix, heading string
	issues          []knownIssue
}

// A knownIssue is what the lists show of one file.
type knownIssue struct {
	file     string // from docs/reference
	title    string
	promises string
	test     string
}

var (
	issueTitle    = regexp.MustCompile(`\A# (.+)`)
	issuePromises = regexp.MustCompile(`(?m)^Affects promises? ([0-9, ]+)\.`)
	issueTest     = regexp.MustCompile("Shown by `(Test\\w+)")
	testFunction  = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

// knownIssues returns them by kind, worst first.
func knownIssues(t *testing.T) []kind {
	kinds := []kind{
		{prefix: "lost-", heading: "Can lose data"},
		{prefix: "wrong-", heading: "Can give a wrong answer, or show too much"},
		{prefix: "stops-", heading: "Can stop or slow the service"},
	}
	folder := os.DirFS(filepath.Join(harness.Root(t), "docs", "reference"))
	files, err := fs.Glob(folder, "known-issues/*.md")
	harness.Must(t, err)
	for _, file := range files {
		text, err := fs.ReadFile(folder, file)
		harness.Must(t, err)
		i := slices.IndexFunc(kinds, func(k kind) bool { return strings.HasPrefix(path.Base(file), k.prefix) })
		title, test := issueTitle.FindSubmatch(text), issueTest.FindSubmatch(text)
		if i < 0 || title == nil || test == nil {
			t.Fatalf("%s lacks its kind, its heading or its test; CONTRIBUTING.md describes these files", file)
		}
		issue := knownIssue{file: file, title: string(title[1]), test: string(test[1])}
		if match := issuePromises.FindSubmatch(text); match != nil {
			issue.promises = string(match[1])
		}
		kinds[i].issues = append(kinds[i].issues, issue)
	}
	return kinds
}

// filesOfTests returns the file of each test, from the repository's top.
func filesOfTests(t *testing.T) map[string]string {
	root := os.DirFS(harness.Root(t))
	files := map[string]string{}
	for _, top := range []string{"cmd", "internal", "test"} {
		harness.Must(t, fs.WalkDir(root, top, func(file string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(file, "_test.go") {
				return err
			}
			source, err := fs.ReadFile(root, file)
			for _, match := range testFunction.FindAllSubmatch(source, -1) {
				files[string(match[1])] = file
			}
			return err
		}))
	}
	return files
}

func TestPageOfKnownIssuesIsCurrent(t *testing.T) {
	var page Page
	page.Paragraph("# Known issues")
	page.Paragraph("Each open bug has a file, and a test that is expected to fail. A [promise](promises.md) that is named here does not hold in that case.\n" +
		"Faults that a client or a query engine has with any server are in [Kafka compatibility](../use/compatibility.md#faults-that-are-not-tarns-own).")
	for _, kind := range knownIssues(t) {
		page.Paragraph("## %s", kind.heading)
		page.Table("Issue", "Promises")
		for _, issue := range kind.issues {
			page.Row("["+issue.title+"]("+issue.file+")", issue.promises)
		}
	}
	Check(t, "known-issues.md", page.String())
}

func TestPageOfKnownIssuesEndsTheReadme(t *testing.T) {
	files := filesOfTests(t)
	var section Page
	for _, kind := range knownIssues(t) {
		var lines []string
		for _, issue := range kind.issues {
			if files[issue.test] == "" {
				t.Errorf("%s is shown by %s, which does not exist", issue.file, issue.test)
			}
			lines = append(lines, fmt.Sprintf("- [%s](docs/reference/%s) ([test](%s))", issue.title, issue.file, files[issue.test]))
		}
		section.Paragraph("### %s", kind.heading)
		section.Paragraph("%s", strings.Join(lines, "\n"))
	}
	readme, err := os.ReadFile(filepath.Join(harness.Root(t), "README.md"))
	harness.Must(t, err)
	written, _, _ := strings.Cut(string(readme), KnownIssuesHeading)
	checkFile(t, "README.md", written+KnownIssuesHeading+"\n"+Notice+section.String())
}

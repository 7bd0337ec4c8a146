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
	isFolded        bool // in the README
	issues          []knownIssue
}

// A knownIssue is what the lists show of one file. A limit has the same form.
type knownIssue struct {
	file     string // from docs/reference
	title    string
	promises string
	test     string
	reason   string // why a limit stays
}

var (
	issueTitle    = regexp.MustCompile(`\A# (.+)`)
	issuePromises = regexp.MustCompile(`(?m)^Affects promises? ([0-9, ]+)\.`)
	issueTest     = regexp.MustCompile("Shown by `(Test\\w+)")
	limitReason   = regexp.MustCompile(`(?m)^\*\*Why it stays\.\*\* (.+)`)
	testFunction  = regexp.MustCompile(`(?m)^func (Test\w+)\(`)
)

// issuesIn returns the files of a folder of docs/reference by kind, worst first.
func issuesIn(t *testing.T, dir string) []kind {
	kinds := []kind{
		{prefix: "lost-", heading: "Can lose data"},
		{prefix: "wrong-", heading: "Can give a wrong answer, or show too much"},
		{prefix: "stops-", heading: "Can stop or slow the service", isFolded: true},
	}
	folder := os.DirFS(filepath.Join(harness.Root(t), "docs", "reference"))
	files, err := fs.Glob(folder, dir+"/*.md")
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
		if match := limitReason.FindSubmatch(text); match != nil {
			issue.reason = string(match[1])
		}
		kinds[i].issues = append(kinds[i].issues, issue)
	}
	return slices.DeleteFunc(kinds, func(k kind) bool { return len(k.issues) == 0 })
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
		"What no fix could end without doing more harm is among the [limits](limits.md).\n" +
		"Faults that a client or a query engine has with any server are in [Kafka compatibility](../use/compatibility.md#faults-that-are-not-tarns-own).")
	for _, kind := range issuesIn(t, "known-issues") {
		page.Paragraph("## %s", kind.heading)
		page.Table("Issue", "Promises")
		for _, issue := range kind.issues {
			page.Row("["+issue.title+"]("+issue.file+")", issue.promises)
		}
	}
	Check(t, "reference/known-issues.md", page.String())
}

func TestPageOfLimitsIsCurrent(t *testing.T) {
	files := filesOfTests(t)
	var page Page
	page.Paragraph("# Limits of the promises")
	page.Paragraph("In these cases a [promise](promises.md) stops, because every other answer would break one too, or, where it is called a choice, cost users more. Each has a test that shows it.\n" +
		"[The journal](../../journal/limits-that-no-server-can-fix.md) says how they were checked. Open bugs are the [known issues](known-issues.md).")
	for _, kind := range issuesIn(t, "limits") {
		page.Paragraph("## %s", kind.heading)
		page.Table("Limit", "Why it stays", "Promises")
		for _, limit := range kind.issues {
			if limit.reason == "" {
				t.Errorf("%s does not say why it stays", limit.file)
			}
			page.Row(fmt.Sprintf("[%s](%s) ([test](../../%s))", limit.title, limit.file, files[limit.test]), limit.reason, limit.promises)
		}
	}
	Check(t, "reference/limits.md", page.String())
}

func TestPromisesLinkToTheirLimits(t *testing.T) {
	promises, err := os.ReadFile(filepath.Join(harness.Root(t), "docs", "reference", "promises.md"))
	harness.Must(t, err)
	for _, kind := range issuesIn(t, "limits") {
		for _, limit := range kind.issues {
			for number := range strings.SplitSeq(limit.promises, ", ") {
				row := regexp.MustCompile(`(?m)^\| ` + number + ` \|.*`).Find(promises)
				if !strings.Contains(string(row), "("+limit.file+")") {
					t.Errorf("promise %q does not link to %s", number, limit.file)
				}
			}
		}
	}
}

const (
	sightingsFile    = "journal/sightings-without-a-test.md"
	sightingsHeading = "\n## Losses and wrong answers\n"
)

// sightings returns the lines of the journal's list of those, without the links that say where each is told.
func sightings(t *testing.T) (lines []string) {
	text, err := os.ReadFile(filepath.Join(harness.Root(t), sightingsFile))
	harness.Must(t, err)
	_, list, found := strings.Cut(string(text), sightingsHeading)
	if !found {
		t.Fatalf("%s lacks the heading%s", sightingsFile, sightingsHeading)
	}
	list, _, _ = strings.Cut(list, "\n## ")
	for line := range strings.SplitSeq(list, "\n") {
		if strings.HasPrefix(line, "- ") {
			line, _, _ = strings.Cut(line, " ([")
			lines = append(lines, line)
		}
	}
	return lines
}

func TestPageOfKnownIssuesEndsTheReadme(t *testing.T) {
	files := filesOfTests(t)
	var section Page
	var stops []string
	for _, kind := range issuesIn(t, "known-issues") {
		var lines []string
		for _, issue := range kind.issues {
			if files[issue.test] == "" {
				t.Errorf("%s is shown by %s, which does not exist", issue.file, issue.test)
			}
			lines = append(lines, fmt.Sprintf("- [%s](docs/reference/%s) ([test](%s))", issue.title, issue.file, files[issue.test]))
		}
		if kind.isFolded {
			stops = lines
			continue
		}
		section.Paragraph("### %s", kind.heading)
		section.Paragraph("%s", strings.Join(lines, "\n"))
	}

	section.Paragraph("### May lose data or answer wrongly, and have no test yet")
	section.Paragraph("[These](%s) were seen and not explained, or were found by reading.", sightingsFile)
	section.Paragraph("%s", strings.Join(sightings(t), "\n"))

	section.Paragraph("### Can stop or slow the service")
	section.Paragraph("<details><summary>%d issues</summary>\n\n%s\n\n</details>", len(stops), strings.Join(stops, "\n"))

	limits := 0
	for _, kind := range issuesIn(t, "limits") {
		limits += len(kind.issues)
	}
	section.Paragraph("The promises also have [%d limits](docs/reference/limits.md): losses and wrong answers whose fix would break another promise, or cost users more.", limits)

	readme, err := os.ReadFile(filepath.Join(harness.Root(t), "README.md"))
	harness.Must(t, err)
	written, _, _ := strings.Cut(string(readme), KnownIssuesHeading)
	checkFile(t, "README.md", written+KnownIssuesHeading+"\n"+Notice+section.String())
}

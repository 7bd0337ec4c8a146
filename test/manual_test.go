package test

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode"

	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/reference"
)

// The budgets keep the documents readable. To make room, move past runs and reasons to journal/.
const (
	readmeWords     = 1_000  // before its generated list of known issues
	manualWords     = 52_000 // all of docs/ but the generated pages, the known issues and the limits
	knownIssueWords = 160    // each, so that no bug goes unlisted for lack of room
)

// manual returns the text of each page under docs/, by its path.
func manual(t *testing.T) map[string]string {
	root := os.DirFS(harness.Root(t))
	pages := map[string]string{}
	harness.Must(t, fs.WalkDir(root, "docs", func(page string, _ fs.DirEntry, err error) error {
		if err != nil || path.Ext(page) != ".md" {
			return err
		}
		text, err := fs.ReadFile(root, page)
		pages[page] = string(text)
		return err
	}))
	return pages
}

func readme(t *testing.T) string {
	text, err := os.ReadFile(filepath.Join(harness.Root(t), "README.md"))
	harness.Must(t, err)
	return string(text)
}

// countWords leaves out the bars of tables, and other marks that stand alone.
func countWords(text string) (words int) {
	for field := range strings.FieldsSeq(text) {
		if strings.ContainsFunc(field, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsDigit(r) }) {
			words++
		}
	}
	return words
}

func TestReadmeAndManualKeepTheirBudgetsOfWords(t *testing.T) {
	written, _, _ := strings.Cut(readme(t), reference.KnownIssuesHeading)
	if words := countWords(written); words >= readmeWords {
		t.Errorf("README.md has %d words, and must have under %d", words, readmeWords)
	}
	words := 0
	for page, text := range manual(t) {
		switch {
		case path.Dir(page) == "docs/reference/known-issues", path.Dir(page) == "docs/reference/limits":
			if countWords(text) > knownIssueWords {
				t.Errorf("%s has %d words, and may have %d", page, countWords(text), knownIssueWords)
			}
		case !strings.HasPrefix(text, reference.Notice):
			words += countWords(text)
		}
	}
	t.Logf("README.md has %d words, and the manual %d", countWords(written), words)
	if words == 0 || words > manualWords {
		t.Errorf("the manual has %d words, and may have %d", words, manualWords)
	}
}

// hexWord matches an abbreviated or a whole hash. In a longer name, such as orders_5f0c21aa, there is no word boundary.
var hexWord = regexp.MustCompile(`\b[0-9a-f]{7,40}\b`)

// commitHashes takes a word for a hash if it mixes digits and letters, so that numbers and "defaced" pass.
func commitHashes(text string) []string {
	return slices.DeleteFunc(hexWord.FindAllString(text, -1), func(word string) bool {
		return !strings.ContainsFunc(word, unicode.IsLetter) || !strings.ContainsFunc(word, unicode.IsDigit)
	})
}

func TestReadmeAndManualCiteNoCommit(t *testing.T) {
	if found := commitHashes("at `0abc5be`, 1540483477 defaced 0x9e3779b9"); !slices.Equal(found, []string{"0abc5be"}) {
		t.Fatalf("took %q for the hashes in a sample", found)
	}
	pages := manual(t)
	pages["README.md"] = readme(t)
	for page, text := range pages {
		if hashes := commitHashes(text); len(hashes) > 0 {
			t.Errorf("%s cites %v; the manual states the present, and runs of past commits belong in journal/", page, hashes)
		}
	}
}

var metricName = regexp.MustCompile(`\btarn_[a-z0-9_]+`)

// The page of metrics is read out of the source, so this holds it against running nodes and against the other pages.
func TestTheReferenceHasEveryMetricThatNodesExportOrTheManualNames(t *testing.T) {
	t.Parallel()
	pages := manual(t)
	listed := metricName.FindAllString(pages["docs/reference/metrics.md"], -1)
	for page, text := range pages {
		for _, name := range metricName.FindAllString(text, -1) {
			isTopic := strings.HasPrefix(name, "tarn_salvage_") || strings.HasPrefix(name, "tarn_recovered_")
			if !isTopic && !slices.Contains(listed, name) {
				t.Errorf("%s names %s, which is no metric", page, name)
			}
		}
	}

	c := harness.Start(t, harness.Options{Brokers: 1, Compactors: 1})
	for _, role := range []up.Role{up.Broker, up.Compactor, up.Catalog} {
		exported := 0
		for name := range c.Metrics(c.Info().Role(role)[0].Name) {
			if !strings.HasPrefix(name, "tarn_") {
				continue
			}
			exported++
			if !slices.Contains(listed, name) {
				t.Errorf("a %s exports %s, which docs/reference/metrics.md lacks", role, name)
			}
		}
		if exported == 0 {
			t.Errorf("a %s exports no metric", role)
		}
	}
}

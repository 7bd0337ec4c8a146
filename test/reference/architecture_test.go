package reference

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

// linkToFunction matches a link to a Go file whose text is code, such as [`ingest.Writer.Submit`](writer.go).
var linkToFunction = regexp.MustCompile("\\[`([\\w.]+)`\\]\\(([^)]+\\.go)\\)")

// The page is written by hand, and leads a newcomer from function to function. A rename must not leave it behind.
func TestPageOfArchitectureNamesFunctionsThatExist(t *testing.T) {
	folder := filepath.Join(harness.Root(t), "docs", "concepts")
	page, err := os.ReadFile(filepath.Join(folder, "architecture.md"))
	harness.Must(t, err)
	links := linkToFunction.FindAllStringSubmatch(string(page), -1)
	if len(links) == 0 {
		t.Fatal("docs/concepts/architecture.md links to no function")
	}
	for _, link := range links {
		name, source := link[1], link[2]
		file, err := parser.ParseFile(token.NewFileSet(), filepath.Join(folder, source), nil, parser.SkipObjectResolution)
		if err != nil {
			t.Errorf("docs/concepts/architecture.md looks for %s in a file that cannot be read: %v", name, err)
			continue
		}
		if !slices.Contains(functionsOf(file), strings.TrimPrefix(name, file.Name.Name+".")) {
			t.Errorf("docs/concepts/architecture.md names %s, which %s does not declare", name, source)
		}
	}
}

// functionsOf returns the names of a file's functions. A method's begins with its type and a dot.
func functionsOf(file *ast.File) (names []string) {
	for _, declaration := range file.Decls {
		function, ok := declaration.(*ast.FuncDecl)
		if !ok {
			continue
		}
		name := function.Name.Name
		if function.Recv != nil {
			receiver := types.ExprString(function.Recv.List[0].Type)
			name = strings.TrimPrefix(receiver, "*") + "." + name
		}
		names = append(names, name)
	}
	return names
}

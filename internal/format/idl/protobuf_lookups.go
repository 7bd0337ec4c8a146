package idl

import (
	"errors"
	"slices"
	"strings"

	"github.com/bufbuild/protocompile"
	"github.com/bufbuild/protocompile/ast"
	"github.com/bufbuild/protocompile/parser"
	"github.com/bufbuild/protocompile/reporter"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/descriptorpb"

	"github.com/tarnhq/tarn/internal/format/shred"
)

// The Protobuf compiler looks for each name under each prefix of the file's package, in each
// file that is imported, and on along every path of public imports. It remembers nothing and
// cannot be stopped, so 40 levels of two such imports would take years. This counts first.
const (
	// maxLookupSteps is about a second of a core.
	maxLookupSteps = 20_000_000
	// A name that is looked up comes with at least so much of a file.
	tokensPerLookup, descriptorBytesPerLookup = 4, 8
	// filesPerStep is what passing over so many files of the path costs, which the compiler does at each step.
	filesPerStep = 16
)

var errDearImports = errors.New("it has too many names to look up along too many paths of imports; use fewer public imports")

// An outline is what the cost of a file's lookups depends on. Counts are floats, which cannot overflow.
type outline struct {
	lookups float64
	prefix  string // the package
	imports []importOf

	// Of the paths of public imports that begin here, with the empty one.
	paths, longest float64
}

type importOf struct {
	path   string
	public bool
}

// checkLookups takes the main file as its source, or as a descriptor. Files that do not
// parse, are missing or import each other count for little, since the compiler refuses them early.
func checkLookups(main protocompile.SearchResult, references []shred.Reference) error {
	sources := map[string]string{}
	for _, r := range references {
		sources[r.Name] = r.Text
	}
	var steps float64
	outlines := map[string]*outline{}
	var count func(*outline)
	count = func(file *outline) {
		file.paths, file.longest = 1, 1
		visits := 1.0
		for _, i := range file.imports {
			imported := outlines[i.path]
			if imported == nil {
				imported = outlineOf(protocompile.SearchResult{Source: strings.NewReader(sources[i.path])})
				outlines[i.path] = imported
				count(imported)
			}
			visits += imported.paths * (1 + imported.longest/filesPerStep)
			if i.public {
				// Capped, because an infinity times no lookups would not be a number.
				file.paths = min(file.paths+imported.paths, maxLookupSteps)
				file.longest = max(file.longest, 1+imported.longest)
			}
		}
		prefixes := float64(strings.Count(file.prefix, ".") + 2)
		steps += file.lookups * prefixes * visits
	}
	count(outlineOf(main))
	if steps > maxLookupSteps {
		return errDearImports
	}
	return nil
}

func outlineOf(file protocompile.SearchResult) (o *outline) {
	if file.Proto != nil {
		return outlineOfDescriptor(file.Proto)
	}
	o = new(outline)
	// The lexer panics at some malformed escapes. The compiler meets them again, and reports them.
	defer func() { _ = recover() }()
	tree, err := parser.Parse(mainFile, file.Source, reporter.NewHandler(nil))
	if err != nil {
		return o
	}
	for _, declaration := range tree.Decls {
		switch d := declaration.(type) {
		case *ast.ImportNode:
			o.imports = append(o.imports, importOf{d.Name.AsString(), d.Public != nil})
		case *ast.PackageNode:
			o.prefix = string(d.Name.AsIdentifier())
		default:
			o.lookups += float64(d.End()-d.Start()+1) / tokensPerLookup
		}
	}
	return o
}

func outlineOfDescriptor(file *descriptorpb.FileDescriptorProto) *outline {
	o := &outline{lookups: float64(proto.Size(file)) / descriptorBytesPerLookup, prefix: file.GetPackage()}
	public := slices.Sorted(slices.Values(file.PublicDependency))
	for i, path := range file.Dependency {
		_, isPublic := slices.BinarySearch(public, int32(i))
		o.imports = append(o.imports, importOf{path, isPublic})
	}
	return o
}

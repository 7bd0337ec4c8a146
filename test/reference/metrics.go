package reference

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A Metric is one that a node can export.
type Metric struct {
	Name, Kind, Help string
	Labels           []string
}

// FindMetrics reads the metrics out of the Go files under a folder, and sorts them by name.
//
// Scraping a cluster would be simpler, but shows no metric whose labels have had no value yet,
// and those are the ones that count failures. The price is that only three ways of naming
// a metric are understood: a literal, the parameters of a local function, and a range
// over literals. Any other is an error, so no metric is left out silently.
func FindMetrics(folder string) ([]Metric, error) {
	f := finder{files: token.NewFileSet(), found: map[string]Metric{}}
	err := filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(f.files, path, nil, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		f.helpers = map[string]*ast.FuncLit{}
		f.variables = map[string]Metric{}
		f.walk(file, nil)
		return nil
	})
	byName := func(a, b Metric) int { return strings.Compare(a.Name, b.Name) }
	return slices.SortedFunc(maps.Values(f.found), byName), errors.Join(err, f.err)
}

var constructor = regexp.MustCompile(`^New(Counter|Gauge|Histogram|Summary)(Vec|Func)?$`)

// offenders is the function of package fair that makes a counter from its caller's options.
const offenders = "NewOffenders"

// A scope has the values of the string variables that are known.
type scope map[string]string

type finder struct {
	files *token.FileSet
	// helpers are the local functions of the present file. Each is walked once for each call.
	helpers map[string]*ast.FuncLit
	// variables are those of the present file that hold a metric's options.
	variables map[string]Metric
	found     map[string]Metric
	err       error
}

func (f *finder) walk(root ast.Node, known scope) {
	ast.Inspect(root, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.FuncDecl:
			return node.Name.Name != offenders
		case *ast.AssignStmt:
			f.noteVariable(node, known)
			return !f.noteHelper(node)
		case *ast.RangeStmt:
			variable, isName := node.Value.(*ast.Ident)
			values := texts(node.X, known)
			if !isName || len(values) == 0 {
				return true
			}
			for _, value := range values {
				inner := scope{variable.Name: value}
				maps.Copy(inner, known)
				f.walk(node.Body, inner)
			}
			return false
		case *ast.CallExpr:
			f.call(node, known)
		}
		return true
	})
}

// noteHelper reports whether an assignment defines a local function with a parameter for a metric's help.
func (f *finder) noteHelper(assignment *ast.AssignStmt) bool {
	name, isName := assignment.Lhs[0].(*ast.Ident)
	function, isFunction := assignment.Rhs[0].(*ast.FuncLit)
	if !isName || !isFunction || !slices.Contains(parameters(function), "help") {
		return false
	}
	f.helpers[name.Name] = function
	return true
}

// noteVariable follows options that are put into a variable, and the labels that it is given later.
func (f *finder) noteVariable(assignment *ast.AssignStmt, known scope) {
	switch target := assignment.Lhs[0].(type) {
	case *ast.Ident:
		f.variables[target.Name] = f.options(assignment.Rhs[0], known)
	case *ast.SelectorExpr:
		if target.Sel.Name == "ConstLabels" {
			metric := f.variables[fmt.Sprint(target.X)]
			metric.Labels = texts(assignment.Rhs[0], known)
			f.variables[fmt.Sprint(target.X)] = metric
		}
	}
}

func (f *finder) call(call *ast.CallExpr, known scope) {
	if helper, inner := f.enter(call, known); helper != nil {
		f.walk(helper.Body, inner)
		return
	}
	selector, isSelector := call.Fun.(*ast.SelectorExpr)
	if !isSelector || len(call.Args) == 0 {
		return
	}
	var metric Metric
	switch match := constructor.FindStringSubmatch(selector.Sel.Name); {
	case selector.Sel.Name == "NewDesc":
		// Tarn's own collectors report only gauges.
		metric = Metric{Name: text(call.Args[0], known), Kind: "gauge", Help: text(call.Args[1], known), Labels: texts(call.Args[2], known)}
	case selector.Sel.Name == offenders:
		metric = f.options(call.Args[0], known)
		metric.Kind = "counter"
		metric.Labels = []string{"user"}
	case match != nil:
		metric = f.options(call.Args[0], known)
		metric.Kind = strings.ToLower(match[1])
		if match[2] == "Vec" {
			metric.Labels = texts(call.Args[1], known)
		}
	default:
		return
	}
	complete := metric.Name + metric.Help + strings.Join(metric.Labels, "")
	if metric.Name == "" || strings.Contains(complete, unknown) {
		f.err = errors.Join(f.err, fmt.Errorf("%s: cannot tell this metric's name, help and labels", f.files.Position(call.Pos())))
		return
	}
	// A metric without help is only a means to a figure, and is never registered.
	if metric.Help != "" {
		f.found[metric.Name] = metric
	}
}

// enter returns the helper that is called, if it is one, and the values of its parameters.
func (f *finder) enter(call *ast.CallExpr, known scope) (*ast.FuncLit, scope) {
	name, isName := call.Fun.(*ast.Ident)
	if !isName || f.helpers[name.Name] == nil {
		return nil, nil
	}
	helper := f.helpers[name.Name]
	inner := scope{}
	for i, parameter := range parameters(helper) {
		if i < len(call.Args) {
			inner[parameter] = text(call.Args[i], known)
		}
	}
	return helper, inner
}

// options evaluates a prometheus.Opts: a literal, a variable, a conversion, or a helper that returns one.
func (f *finder) options(expr ast.Expr, known scope) (metric Metric) {
	switch expr := expr.(type) {
	case *ast.Ident:
		return f.variables[expr.Name]
	case *ast.CompositeLit:
		for _, element := range expr.Elts {
			field, isField := element.(*ast.KeyValueExpr)
			if !isField {
				continue
			}
			switch fmt.Sprint(field.Key) {
			case "Name":
				metric.Name = text(field.Value, known)
			case "Help":
				metric.Help = text(field.Value, known)
			case "ConstLabels":
				metric.Labels = texts(field.Value, known)
			}
		}
	case *ast.CallExpr:
		helper, inner := f.enter(expr, known)
		if helper == nil && len(expr.Args) == 1 {
			return f.options(expr.Args[0], known)
		}
		if helper == nil {
			break
		}
		if result, returns := helper.Body.List[0].(*ast.ReturnStmt); returns {
			return f.options(result.Results[0], inner)
		}
	}
	return metric
}

func parameters(function *ast.FuncLit) (names []string) {
	for _, field := range function.Type.Params.List {
		for _, name := range field.Names {
			names = append(names, name.Name)
		}
	}
	return names
}

// unknown stands in a text for a part that could not be evaluated.
const unknown = "\x00"

func text(expr ast.Expr, known scope) string {
	switch expr := expr.(type) {
	case *ast.BasicLit:
		if value, err := strconv.Unquote(expr.Value); err == nil {
			return value
		}
	case *ast.BinaryExpr:
		return text(expr.X, known) + text(expr.Y, known)
	case *ast.Ident:
		if value, isKnown := known[expr.Name]; isKnown {
			return value
		}
	}
	return unknown
}

// texts evaluates the elements of a slice literal, or the keys of a map literal.
func texts(expr ast.Expr, known scope) (values []string) {
	literal, isLiteral := expr.(*ast.CompositeLit)
	if !isLiteral {
		return nil
	}
	for _, element := range literal.Elts {
		if entry, isEntry := element.(*ast.KeyValueExpr); isEntry {
			element = entry.Key
		}
		values = append(values, text(element, known))
	}
	return values
}

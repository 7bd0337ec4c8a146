package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const (
	module = "github.com/tarnhq/tarn/"
	// lean leaves out debugging information, which no test needs. A cold build is a seventh shorter without it.
	lean = "-gcflags=all=-dwarf=false"
	// keepCommand is how `go test -exec` calls this program.
	keepCommand = "keep-binary"
)

// output runs a command, and returns what it printed.
func output(ctx context.Context, command ...string) (string, error) {
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	text, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", strings.Join(command, " "), err, text, &complaint)
	}
	return string(text), nil
}

// runGently is for a build, which would take every core from the tests that have begun.
// It still comes before those that only compute.
func runGently(ctx context.Context, command ...string) error {
	_, err := output(ctx, append([]string{"nice", "-n", "10"}, command...)...)
	return err
}

func listPackages(ctx context.Context) ([]testPackage, error) {
	const format = `{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.TestImports}} {{.XTestImports}}{{end}}`
	text, err := output(ctx, "go", "list", "-f", format, "./...")
	var all []testPackage
	for line := range strings.Lines(text) {
		path, imports, _ := strings.Cut(line, " ")
		all = append(all, testPackage{dir: strings.TrimPrefix(path, module), virtual: strings.Contains(imports, "testing/synctest")})
	}
	return all, err
}

// buildDir holds the programs and the tests' binaries of one kind of build.
func buildDir(root string, race bool) string {
	if race {
		return filepath.Join(root, "bin", "race")
	}
	return filepath.Join(root, "bin", "test")
}

func testBinary(dir, packageDir string) string {
	return filepath.Join(dir, "tests", packageDir+".test")
}

// buildPrograms builds what the tests on real processes start.
func buildPrograms(ctx context.Context, dir string, race bool) error {
	build := []string{"go", "build", lean, "-ldflags=-w", "-buildvcs=false", "-o", dir + "/"}
	if err := runGently(ctx, append(build, "./cmd/tarn-sql")...); err != nil {
		return err
	}
	// tarn-sql never has the race detector: its work is DuckDB's.
	return runGently(ctx, append(build, fmt.Sprint("-race=", race), "./cmd/tarn", "./cmd/tarn-lab")...)
}

// buildTests builds the packages' test binaries with one command. `go test -c` refuses two packages
// of one name, so this has `go test` hand each binary to keepBinary in place of running it.
func buildTests(ctx context.Context, dir string, race bool, packages []testPackage) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	keep := fmt.Sprintf("%q %s %q", self, keepCommand, dir)
	command := []string{"go", "test", lean, "-vet=off", "-count=1", fmt.Sprint("-race=", race), "-exec", keep}
	for _, p := range packages {
		command = append(command, "./"+p.dir)
	}
	return runGently(ctx, command...)
}

// keepBinary copies a test binary into a buildDir. It runs in the folder of the binary's package.
func keepBinary(dir, binary string) error {
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	packageDir, err := filepath.Rel(filepath.Join(dir, "..", ".."), here)
	if err != nil {
		return err
	}
	kept := testBinary(dir, packageDir)
	if err := os.MkdirAll(filepath.Dir(kept), 0o755); err != nil {
		return err
	}
	// -f replaces a binary that is still running.
	_, err = output(context.Background(), "cp", "-f", binary, kept)
	return err
}

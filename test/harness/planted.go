package harness

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/tarnhq/tarn/test/tier"
)

// Lean leaves out debugging information. test/suite builds with it, so a test that does too finds most packages in Go's cache.
const Lean = "-gcflags=all=-dwarf=false"

var patchedFile = regexp.MustCompile(`(?m)^--- a/(.+)$`)

// buildPlanted returns a tarn program with some patches of test/planted applied.
func buildPlanted(t testing.TB, bugs []string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "tarn")
	Output(t, exec.Command("go", "build", Lean, "-ldflags=-w", "-buildvcs=false", "-overlay", Plant(t, bugs...), "-o", program, "github.com/tarnhq/tarn/cmd/tarn"))
	return program
}

// Plant applies some patches of test/planted to copies of their files. It returns a file
// for Go's flag -overlay, with which the compiler takes those copies instead.
func Plant(t testing.TB, bugs ...string) (overlay string) {
	t.Helper()
	tier.Outside(t) // it needs git
	dir, replace := t.TempDir(), map[string]string{}
	for _, bug := range bugs {
		patch := filepath.Join(Root(t), "test", "planted", bug+".patch")
		text, err := os.ReadFile(patch)
		Must(t, err)
		for _, match := range patchedFile.FindAllStringSubmatch(string(text), -1) {
			original, copied := filepath.Join(Root(t), match[1]), filepath.Join(dir, match[1])
			if replace[original] != "" {
				continue
			}
			source, err := os.ReadFile(original)
			Must(t, err, os.MkdirAll(filepath.Dir(copied), 0o700), os.WriteFile(copied, source, 0o600))
			replace[original] = copied
		}
		apply := exec.Command("git", "apply", patch)
		apply.Dir = dir
		Output(t, apply)
	}

	overlay = filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(map[string]any{"Replace": replace})
	Must(t, err, os.WriteFile(overlay, text, 0o600))
	return overlay
}

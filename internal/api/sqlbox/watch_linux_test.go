package sqlbox

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFileBeyondTheLongestPathIsNotOverlooked(t *testing.T) {
	dir := t.TempDir()
	root, err := os.OpenRoot(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	if err := root.MkdirAll(strings.Repeat(strings.Repeat("x", 250)+"/", 17)+"last", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := checkDisk(os.Getpid(), dir, 1<<30); !errors.Is(err, errHiddenFiles) {
		t.Errorf("got %v", err)
	}
}

func TestAnOpenFileCountsAfterItIsRemoved(t *testing.T) {
	const size = 1 << 20
	dir := t.TempDir()
	file, err := os.Create(filepath.Join(dir, "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	data := make([]byte, size)
	rand.Read(data)
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), os.Remove(file.Name())); err != nil {
		t.Fatal(err)
	}
	if err := checkDisk(os.Getpid(), dir, size/2); err == nil {
		t.Error("the file does not count")
	}
}

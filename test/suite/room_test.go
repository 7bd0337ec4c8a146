package main

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestARunThatHasNoRoomSaysSo(t *testing.T) {
	if err := checkRoom(t.TempDir(), 0); err != nil {
		t.Error(err)
	}
	if err := checkRoom(t.TempDir(), math.MaxUint32); err == nil || !strings.Contains(err.Error(), "GB free") {
		t.Errorf("got %v", err)
	}
}

func TestABinaryThatCannotBeKeptSaysWhy(t *testing.T) {
	root := t.TempDir()
	t.Chdir(root)
	if err := keepBinary(buildDir(root, false), "absent.test"); err == nil || !strings.Contains(err.Error(), "cp: ") {
		t.Errorf("got %v, without the message of cp", err)
	}
}

func TestATestBinaryGoesAfterItsLastJob(t *testing.T) {
	dir := t.TempDir()
	binary := filepath.Join(dir, "p.test")
	if err := os.WriteFile(binary, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	stages := make(chan stage, 2)
	for _, name := range []string{"first", "second"} {
		needsIt := &job{name: name, cost: cost{seconds: 1, cores: 9}, binary: binary, command: []string{"test", "-e", binary}}
		stages <- stage{jobs: []*job{needsIt}}
	}
	close(stages)

	rep := &report{out: io.Discard, times: io.Discard}
	work(t.Context(), &crowdedQueue{cores: 1}, stages, dir, rep)
	if err := rep.finish(); err != nil {
		t.Errorf("%v: %v", err, rep.failures)
	}
	if _, err := os.Stat(binary); err == nil {
		t.Error("the binary is still there")
	}
}

func TestTheCauseOfAFailureIsPrintedThoughItsLogIsLong(t *testing.T) {
	filler := strings.Repeat("goroutine 7 [select]:\n", failureBytes)
	log := filler + "panic: test timed out\n" + filler + "the end"
	shown := string(excerpt([]byte(log)))
	if !strings.Contains(shown, "panic: test timed out") || !strings.HasSuffix(shown, "the end") || len(shown) > 2*failureBytes {
		t.Errorf("printed %d bytes, which begin with %.40q", len(shown), shown)
	}
}

package etcddisk

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"go.uber.org/zap"
)

func TestAReadThatItsClientAbandonsIsNoError(t *testing.T) {
	var out strings.Builder
	log := zap.New(etcdLog{log: slog.New(slog.NewTextHandler(&out, nil)), stopping: new(atomic.Bool)})
	for _, err := range []error{context.Canceled, context.DeadlineExceeded, errors.New("bad disk")} {
		log.Error("unexpected error during readonly txn", zap.Error(fmt.Errorf("rangeKeys: %w", err)))
	}
	if strings.Count(out.String(), "level=ERROR") != 1 || !strings.Contains(out.String(), "bad disk") {
		t.Errorf("logged:\n%s", &out)
	}
}

func TestEtcdsEarlyLookAtANewDatabaseIsNoError(t *testing.T) {
	var out strings.Builder
	log := zap.New(etcdLog{log: slog.New(slog.NewTextHandler(&out, nil)), stopping: new(atomic.Bool)})
	log.Error("failed to update storage version", zap.Error(errors.New("cannot detect storage schema version: missing term information")))
	if out.Len() > 0 {
		t.Errorf("logged:\n%s", &out)
	}
}

func TestAFullDiskEndsAMemberWithAMessageAndNoPanic(t *testing.T) {
	const childEnv = "CATALOG_TEST_FULL_DISK"
	if os.Getenv(childEnv) != "" {
		log := zap.New(etcdLog{log: slog.Default(), stopping: new(atomic.Bool)})
		full := zap.Error(&os.PathError{Op: "write", Path: "member/snap/1.snap", Err: syscall.ENOSPC})
		log.Error("failed to preallocate", full) // etcd outlives this
		log.Panic("failed to save snapshot", full)
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childEnv+"=1")
	out, _ := child.CombinedOutput()
	_, last, _ := strings.Cut(string(out), "failed to save snapshot")
	if status := child.ProcessState.ExitCode(); status != 1 || !strings.Contains(last, "disk is full") || strings.Contains(last, "panic") {
		t.Errorf("exit status %d, after:\n%s", status, out)
	}
}

package catalog

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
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

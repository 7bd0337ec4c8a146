package cataloglog_test

import (
	"context"

	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
)

func init() {
	cataloglog.OpenNode = func(ctx context.Context, cfg cataloglog.Config) (*cataloglog.Recorder, error) {
		return backup.Open(ctx, cfg, backup.Witness{})
	}
}

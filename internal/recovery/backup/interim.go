package backup

import (
	"context"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// These keep the write path on lanes building, and go with it.

// AwaitEntry is AwaitTopic.
func (r *Recorder) AwaitEntry(ctx context.Context, _ lane.ID, _ lane.Position, change topic.Change) error {
	return r.AwaitTopic(ctx, change)
}

// Reached goes by hints.
func (r *Recorder) Reached(revision catalog.Revision) bool {
	return r.turn.current().through >= revision
}

// NoteUnawaited does nothing.
func (*Recorder) NoteUnawaited(context.Context, topic.ID, catalog.Revision) error { return nil }

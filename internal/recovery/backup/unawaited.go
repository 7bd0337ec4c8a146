package backup

import (
	"context"
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A topic can stop waiting for the transcript while that stands still. Its last Image then says
// that every acknowledged event is in an Image, which is no longer so. A note in the bucket says
// otherwise. It is an empty object among the restores' accounts, where every release leaves it alone.
const noteFolder = "restores/unawaited/"

func notePrefix(epoch uint16, id topic.ID) string {
	return fmt.Sprintf("%s%04x-%s-", noteFolder, epoch, id)
}

// NoteUnawaited comes before an event is acknowledged that the transcript lacks, if it
// also lacks the revision that last changed the event's topic.
func (r *Recorder) NoteUnawaited(ctx context.Context, id topic.ID, changed catalog.Revision) error {
	name := fmt.Sprintf("%s%016x", notePrefix(r.cfg.Cluster.Identity().Epoch, id), changed)
	if noted, _ := r.noted.Load(id); noted == name {
		return nil
	}
	if err := r.cfg.Store.Put(ctx, name, nil); err != nil {
		return err
	}
	r.noted.Store(id, name)
	return nil
}

// Unawaited returns a function that tells whether, by the notes among some objects, a topic
// has acknowledged events without waiting for the transcript since a change that im lacks.
func (im *Image) Unawaited(objects iter.Seq[string]) func(topic.ID) bool {
	noted := map[string]bool{}
	for name := range objects {
		if !strings.HasPrefix(name, noteFolder) {
			continue
		}
		at := strings.LastIndexByte(name, '-') + 1
		if changed, err := strconv.ParseInt(name[at:], 16, 64); err == nil && catalog.Revision(changed) > im.Revision {
			noted[name[:at]] = true
		}
	}
	return func(id topic.ID) bool { return noted[notePrefix(im.Cluster.Epoch, id)] }
}

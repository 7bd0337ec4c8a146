package backup

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Up to level 3 a topic could stop waiting for the transcript while that stood still. Its last Image then
// says that every acknowledged event is in an Image, and an empty object in this folder says otherwise.
const noteFolder = "restores/unawaited/"

func notePrefix(epoch uint16, id topic.ID) string {
	return fmt.Sprintf("%s%04x-%s-", noteFolder, epoch, id)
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

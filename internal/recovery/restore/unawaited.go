package restore

import (
	"fmt"
	"iter"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Up to level 3 a topic could stop waiting for the catalog log while that stood still. Its last log object then
// says that every acknowledged event is in a log object, and an empty object in this folder says otherwise.
const unawaitedFolder = "restores/unawaited/"

func unawaitedPrefix(epoch uint16, id topic.ID) string {
	return fmt.Sprintf("%s%04x-%s-", unawaitedFolder, epoch, id)
}

// unawaitedSince returns a function that tells whether, by the notes among some objects, a topic
// has acknowledged events without waiting for the catalog log since a change that root lacks.
func unawaitedSince(root *cataloglog.LogObject, objects iter.Seq[string]) func(topic.ID) bool {
	noted := map[string]bool{}
	for name := range objects {
		if !strings.HasPrefix(name, unawaitedFolder) {
			continue
		}
		at := strings.LastIndexByte(name, '-') + 1
		if changed, err := strconv.ParseInt(name[at:], 16, 64); err == nil && catalog.Revision(changed) > root.Revision {
			noted[name[:at]] = true
		}
	}
	return func(id topic.ID) bool { return noted[unawaitedPrefix(root.Cluster.Epoch, id)] }
}

package backup

import (
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// A Fork is where a restore left the history that the bucket's earlier table files tell of.
//
// Beyond it the offsets of their rows are holes, or belong to other events: at format level 1,
// and in a partition that the restore lacked and that was added again. Nothing in a file shows
// that, and the files may outlast the release of the segments and further restores.
type Fork struct {
	// Generation is the restore's first. Every earlier file has a lower one.
	Generation cluster.Generation `json:"Generation"`
	// Ends has the offset up to which each partition came back without a new hole.
	Ends map[topic.ID]index.Offsets `json:"Ends"`
}

// Follows reports whether an object is from before the restore.
func (f Fork) Follows(object string) bool {
	g, ours := cluster.GenerationOf(object)
	return ours && g < f.Generation
}

var forksFormat = envelope.Format{Tag: "FK", Version: 1}

// ForksObject names the Forks of the restores that led to a catalog. It is among their accounts, where
// every release leaves it alone. A restore by an earlier release has none.
func ForksObject(id cluster.Identity) string {
	return fmt.Sprintf("restores/%04x-%s.forks", id.Epoch, id.Restore)
}

// EncodeForks returns the content of a ForksObject.
func EncodeForks(forks []Fork) []byte { return forksFormat.Marshal(forks) }

// DecodeForks reverses EncodeForks.
func DecodeForks(data []byte) (forks []Fork, _ error) {
	if err := forksFormat.Unmarshal(data, &forks); err != nil {
		return nil, err
	}
	return forks, nil
}

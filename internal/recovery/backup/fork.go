package backup

import (
	"fmt"
	"strings"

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
	// Since is zero, unless the Fork is only about the files of an epoch that the restore passed over. It is
	// then that epoch's first generation, and Ends are from the restore that began it.
	Since cluster.Generation `json:"Since,omitempty"`
	// Ends has the offset up to which each partition came back without a new hole.
	Ends map[topic.ID]index.Offsets `json:"Ends"`
}

// Follows reports whether an object is one of the earlier ones that f is about.
func (f Fork) Follows(object string) bool {
	g, ours := cluster.GenerationOf(object)
	return ours && f.Since <= g && g < f.Generation
}

var forksFormat = envelope.Format{Tag: "FK", Version: 1}

// ForksObject names the Forks of the restores that led to a catalog. It is among their accounts, where
// every release leaves it alone. A restore by an earlier release has none.
func ForksObject(id cluster.Identity) string {
	return fmt.Sprintf("restores/%04x-%s.forks", id.Epoch, id.Restore)
}

// IsLaterForksObject reports whether an object is the ForksObject of an epoch after the given one.
func IsLaterForksObject(object string, after cluster.Identity) bool {
	var epoch uint16
	_, err := fmt.Sscanf(object, "restores/%04x-", &epoch)
	return err == nil && epoch > after.Epoch && strings.HasSuffix(object, ".forks")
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

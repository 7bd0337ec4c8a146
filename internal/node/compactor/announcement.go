package compactor

import (
	"context"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Announcements has a key for each working compactor.
var Announcements = catalog.Prefix(MemberPrefix)

var announcementFormat = envelope.Format{Tag: "CO", Version: 1}

// An announcement is the value of such a key. The oldest release leaves it empty.
type announcement struct {
	// MaxLevel is the highest format level that the compactor can read.
	MaxLevel level.Level `json:"max_level"`
}

// Announce keeps this compactor among the members until ctx ends.
func (r *roster) Announce(ctx context.Context) {
	value := announcementFormat.Marshal(announcement{MaxLevel: level.Newest})
	r.cluster.Announce(ctx, MemberPrefix+r.name, value, memberTTL)
}

// DecodeAnnouncement names the compactor of one of the Announcements, and returns
// the highest format level that it is known to read.
func DecodeAnnouncement(item catalog.Item) (name string, maxLevel level.Level) {
	name = strings.TrimPrefix(item.Key, MemberPrefix)
	var a announcement
	if announcementFormat.Unmarshal(item.Value, &a) != nil {
		return name, level.Oldest
	}
	return name, max(a.MaxLevel, level.Oldest)
}

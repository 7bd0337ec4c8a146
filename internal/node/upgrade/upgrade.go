// Package upgrade raises a cluster's format level once every node can read it.
//
// Looking at the nodes first is a courtesy, which spares an operator from stopping
// some by surprise. Safety does not rest on it: a node that is paused, cut off or
// just starting is not listed, and the new level fences it (see package cluster).
package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/node/compactor"
	"github.com/tarnhq/tarn/internal/recovery/backup"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
	"github.com/tarnhq/tarn/internal/stream/route"
)

// ErrOlderNodes refuses an upgrade. Nothing was changed.
var ErrOlderNodes = errors.New("older nodes are still running")

// A Node is a running broker or compactor. Catalog members are not listed, since
// they store Tarn's formats without reading them.
type Node struct {
	Role     string      `json:"role"`
	Name     string      `json:"name"`
	MaxLevel level.Level `json:"max_level"` // the highest that it can read
}

// A Status says how far an upgrade has got.
type Status struct {
	Level    level.Level `json:"level"`
	MaxLevel level.Level `json:"max_level"` // of this program, and so the one that Run raises to
	Nodes    []Node      `json:"nodes"`
}

// Older returns the nodes that cannot read MaxLevel.
func (s Status) Older() (names []string) {
	for _, n := range s.Nodes {
		if n.MaxLevel < s.MaxLevel {
			names = append(names, n.Role+" "+n.Name)
		}
	}
	return names
}

// ReadStatus returns the cluster's level, and what its running nodes have announced.
func ReadStatus(ctx context.Context, member *cluster.Cluster) (Status, error) {
	view, err := member.Catalog().Read(ctx, catalog.Latest, route.Announcements, compactor.Announcements)
	if err != nil {
		return Status{}, fmt.Errorf("listing the nodes: %w", err)
	}
	status := Status{Level: member.Level(), MaxLevel: level.Newest, Nodes: []Node{}}
	for _, item := range view.Ranges[0] {
		name, maxLevel := route.DecodeAnnouncement(item)
		status.Nodes = append(status.Nodes, Node{Role: "broker", Name: name, MaxLevel: maxLevel})
	}
	for _, item := range view.Ranges[1] {
		name, maxLevel := compactor.DecodeAnnouncement(item)
		status.Nodes = append(status.Nodes, Node{Role: "compactor", Name: name, MaxLevel: maxLevel})
	}
	return status, nil
}

// Run raises the cluster's level to this program's. It returns once the bucket has an Image of
// that level, since those of an earlier one lack things. After any error it may be run again.
func Run(ctx context.Context, member *cluster.Cluster, store objstore.Store, log *slog.Logger) error {
	status, err := ReadStatus(ctx, member)
	if err != nil {
		return err
	}
	if older := status.Older(); len(older) > 0 && status.Level < status.MaxLevel {
		return fmt.Errorf("%w: %s cannot read format level %d; restart them with this release first (a stopped node stays listed for a few seconds)",
			ErrOlderNodes, strings.Join(older, ", "), status.MaxLevel)
	}
	// Nodes make this check only at the oldest level, so it is the last chance.
	if err := index.CheckReadable(ctx, member); err != nil {
		return err
	}
	// A restore that waits may store no Image, and its acceptance begins with one.
	if member.ReadOnly() {
		return member.RaiseLevel(ctx, status.MaxLevel)
	}
	if err := backup.VerifyNoCopy(ctx, member, store); err != nil {
		return err
	}
	if err := member.RaiseLevel(ctx, status.MaxLevel); err != nil {
		return err
	}
	if err := backup.Keep(ctx, member, store, log); err != nil {
		return err
	}
	// Nodes store it only as they start, and not at the oldest level.
	return backup.StoreEnd(ctx, member, store)
}

package migrate

import (
	"context"
	"fmt"
	"strings"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/node/compactor"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/stream/route"
	"github.com/tarnhq/tarn/internal/table/lag"
)

// NotBegun is the stage of a cluster that is still an earlier release's.
const NotBegun cluster.Stage = "not begun"

// A Node is a running broker or compactor. Catalog members are not listed, since they store
// Tarn's formats without reading them. Nor are nodes that wait, since they change nothing.
type Node struct {
	Role     string      `json:"role"`
	Name     string      `json:"name"`
	MaxLevel level.Level `json:"max_level"` // the highest that it can read
}

// A Status says how far an upgrade has got.
type Status struct {
	Level    level.Level   `json:"level"`
	MaxLevel level.Level   `json:"max_level"` // of this program, and so the one that Run raises to
	Stage    cluster.Stage `json:"stage"`
	// From is the level of the data that was migrated, if any was.
	From  level.Level `json:"from,omitempty"`
	Nodes []Node      `json:"nodes"`
	// CatchingUp names the topics whose tables still lack events from before the upgrade.
	CatchingUp []string `json:"catching_up"`
}

// maxNamedTopics bounds how many topics Text names.
const maxNamedTopics = 10

// Text is the Status for people. It says what to do next.
func (s Status) Text() string {
	var text strings.Builder
	if len(s.Nodes) > 0 {
		const row = "%-11s%-28s %s\n"
		fmt.Fprintf(&text, row, "ROLE", "NODE", "READS UP TO")
		for _, n := range s.Nodes {
			fmt.Fprintf(&text, row, n.Role, n.Name, fmt.Sprint("level ", n.MaxLevel))
		}
		text.WriteString("\n")
	}

	fmt.Fprintf(&text, "The cluster is at format level %d", s.Level)
	switch s.Stage {
	case NotBegun:
		fmt.Fprintf(&text, ". `tarn upgrade` stops its brokers and compactors, and migrates it to level %d. There is no going back.\n", s.MaxLevel)
	case cluster.Paused:
		fmt.Fprintf(&text, ", and is paused for its migration from level %d. Unless `tarn upgrade` is still running, run it now.\n", s.From)
	case cluster.Finishing:
		fmt.Fprintf(&text, ". Nodes may serve, but its migration from level %d is not finished. Unless `tarn upgrade` is still running, run it again.\n", s.From)
	default:
		text.WriteString(", the highest that this release knows.\n")
	}

	if count := len(s.CatchingUp); count > 0 {
		names := strings.Join(s.CatchingUp[:min(count, maxNamedTopics)], ", ")
		if count > maxNamedTopics {
			names += fmt.Sprintf(" and %d more", count-maxNamedTopics)
		}
		fmt.Fprintf(&text, "Compactors have yet to fold events from before the upgrade into these tables: %s.\n", names)
	}
	return text.String()
}

// ReadStatus changes nothing.
func ReadStatus(ctx context.Context, cfg Config) (Status, error) {
	member := cfg.Cluster
	p, err := cluster.ReadProgress(ctx, member.Catalog())
	if err != nil {
		return Status{}, err
	}
	status := Status{Level: p.Level, MaxLevel: level.Newest, Stage: p.Upgrade.Stage, From: p.Upgrade.From, CatchingUp: []string{}}
	if p.IsOlder() {
		status.Stage = NotBegun
	}
	if status.Nodes, err = listNodes(ctx, member.Catalog()); err != nil {
		return Status{}, fmt.Errorf("listing the nodes: %w", err)
	}
	if status.From == 0 {
		return status, nil
	}

	topics, err := topic.Open(ctx, member.Catalog(), member, cfg.Logger)
	if err != nil {
		return Status{}, err
	}
	all := topics.Current().All()
	meter := lag.Meter{Log: lane.Log{Catalog: member.Catalog(), Store: cfg.Store}}
	oldest, err := meter.Oldest(ctx, all)
	if err != nil {
		return Status{}, fmt.Errorf("the upgrade is at the stage %q, but it is not known how far the tables are: %w", status.Stage, err)
	}
	for _, t := range all {
		if committed, lacks := oldest[t.ID]; lacks && committed.UnixMilli() <= p.Upgrade.BeganMs {
			status.CatchingUp = append(status.CatchingUp, t.Name)
		}
	}
	return status, nil
}

func listNodes(ctx context.Context, cat catalog.Reader) ([]Node, error) {
	view, err := cat.Read(ctx, catalog.Latest, route.Announcements, compactor.Announcements)
	if err != nil {
		return nil, err
	}
	nodes := []Node{}
	for _, item := range view.Ranges[0] {
		name, maxLevel := route.DecodeAnnouncement(item)
		nodes = append(nodes, Node{Role: "broker", Name: name, MaxLevel: maxLevel})
	}
	for _, item := range view.Ranges[1] {
		name, maxLevel := compactor.DecodeAnnouncement(item)
		nodes = append(nodes, Node{Role: "compactor", Name: name, MaxLevel: maxLevel})
	}
	return nodes, nil
}

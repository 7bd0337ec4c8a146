package commit

import (
	"context"
	"errors"
	"maps"

	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// maxAuditedPages is how many of a table's pages one audit reads, so that a large table holds up no other's.
const maxAuditedPages = 4

// An indexAudit reads indexes past the cache, which would hide their loss from
// the Committer while brokers fail on it. It is for one goroutine.
type indexAudit struct {
	*Committer
	pace func(bytes int64) error
	// unread are the pages with which each table's next audit goes on. One may have been replaced
	// and swept by then, which costs only a look: a repair judges the index for itself.
	unread map[topic.ID][]*index.Node
}

// check reads the head, the starts and the next few pages. It fails only if pace does.
func (a *indexAudit) check(ctx context.Context, t *topic.Topic, root *index.Root) error {
	if objects := len(root.Objects()); objects > 0 {
		if err := a.pace(int64(objects) * auditRequestBytes); err != nil {
			return err
		}
	}
	reader := index.NewReader(a.Store, auditBytesPerSecond)
	chains, headErr := reader.Chains(ctx, root)
	_, startsErr := reader.Starts(ctx, root)
	a.suspectIndex(t, errors.Join(headErr, startsErr))

	if len(a.unread[t.ID]) == 0 {
		for _, chain := range chains {
			a.add(t.ID, chain.Nodes)
		}
	}
	for read := 0; read < maxAuditedPages && len(a.unread[t.ID]) > 0; read++ {
		page := a.take(t.ID)
		if err := a.pace(page.Size); err != nil {
			return err
		}
		children, err := reader.Children(ctx, page)
		a.suspectIndex(t, err)
		a.add(t.ID, children)
	}
	return nil
}

func (a *indexAudit) add(id topic.ID, nodes []*index.Node) {
	for _, n := range nodes {
		if !n.IsFile() {
			a.unread[id] = append(a.unread[id], n)
		}
	}
}

// take goes depth first, so that few pages wait.
func (a *indexAudit) take(id topic.ID) *index.Node {
	pages := a.unread[id]
	last := len(pages) - 1
	a.unread[id] = pages[:last]
	if last == 0 {
		delete(a.unread, id)
	}
	return pages[last]
}

// forgetOthers drops the pages of tables that are gone, or no longer the Committer's.
func (a *indexAudit) forgetOthers() {
	set := a.Topics.Current()
	maps.DeleteFunc(a.unread, func(id topic.ID, _ []*index.Node) bool { return set.ByID(id) == nil || !a.Owns(set.ByID(id)) })
}

package cluster

import (
	"errors"
	"fmt"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// ErrUnreadable means that the cluster holds formats which this program cannot
// read. The node must not serve it.
var ErrUnreadable = errors.New("this release of Tarn cannot read this cluster (see docs/operate/upgrading.md)")

// Version 2 adds the level. A program that knows only version 1 cannot open it,
// which is what keeps that program from starting.
var identityFormat = envelope.Format{Tag: "ID", Version: 2, Oldest: 1}

// A storedIdentity is the value of IdentityKey.
//
// The format level lives here, and not in a key of its own, because every write
// of every release compares these bytes. So raising the level fences all nodes
// that have not read it, paused ones too.
type storedIdentity struct {
	Identity
	Level level.Level `json:"Level,omitempty"`

	value []byte // as the catalog holds it
}

// holds is the condition that the catalog still has s.
func (s *storedIdentity) holds() catalog.Cond { return catalog.Equal(IdentityKey, s.value) }

func encodeIdentity(id Identity, l level.Level) []byte {
	if l == level.Oldest {
		return identityFormat.At(1).Marshal(id)
	}
	return identityFormat.Marshal(storedIdentity{Identity: id, Level: l})
}

func decodeIdentity(item catalog.Item) (storedIdentity, error) {
	stored := storedIdentity{Level: level.Oldest, value: item.Value}
	err := identityFormat.Unmarshal(item.Value, &stored)
	if errors.Is(err, envelope.ErrVersion) {
		err = fmt.Errorf("%w: %w", err, ErrUnreadable)
	}
	if err != nil {
		return storedIdentity{}, fmt.Errorf("catalog key %s: %w", IdentityKey, err)
	}
	return stored, checkLevel(stored.Level)
}

func checkLevel(l level.Level) error {
	if l < level.Oldest || l > level.Newest {
		return fmt.Errorf("the cluster is at format level %d, and this program reads levels %d to %d: %w", l, level.Oldest, level.Newest, ErrUnreadable)
	}
	return nil
}

// Level returns the cluster's format level. It is level.Newest, unless this is the member of VisitAnyLevel.
func (c *Cluster) Level() level.Level { return c.stored.Load().Level }

// follow takes note of an item of IdentityKey. It fails unless that differs from
// the node's own by no more than a format level which the node can read.
func (c *Cluster) follow(item catalog.Item) error {
	if item.Revision == 0 {
		return ErrReplaced
	}
	next, err := decodeIdentity(item)
	if err != nil {
		return err
	}
	if next.Identity != c.identity {
		return ErrReplaced
	}
	for {
		// Reads overlap, so one from before an upgrade can get here after it. If
		// the catalog has really gone back, its revision gives it away.
		current := c.stored.Load()
		if next.Level <= current.Level || c.stored.CompareAndSwap(current, &next) {
			return nil
		}
	}
}

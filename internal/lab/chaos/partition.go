package chaos

import (
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/dev/up"
)

// rule reports whether what one node sends another is held back.
type rule func(sender, receiver string) bool

func isolated(node string) rule {
	return func(sender, receiver string) bool { return sender == node || receiver == node }
}

func muted(node string) rule { return func(sender, _ string) bool { return sender == node } }

func deafened(node string) rule { return func(_, receiver string) bool { return receiver == node } }

func cutFrom(role up.Role) func(node string) rule {
	return func(node string) rule {
		return func(sender, receiver string) bool {
			return sender == node && strings.HasPrefix(receiver, string(role)) || receiver == node && strings.HasPrefix(sender, string(role))
		}
	}
}

func partition(ruleFor func(node string) rule) func(*nemesis, running) error {
	return func(n *nemesis, f running) error {
		defer n.switchboard.impose(ruleFor(f.node.Name))()
		f.wait()
		return nil
	}
}

// smallBytes is more than any GET or handshake takes.
const smallBytes = 4 << 10

// stopUploads is a path that loses only large packets: the node can read the store, but not write to it.
func (n *nemesis) stopUploads(f running) error {
	toStore := func(sender, receiver string) bool {
		return sender == f.node.Name && strings.HasPrefix(receiver, string(up.Store))
	}
	defer n.switchboard.imposeFrom(smallBytes, toStore)()
	f.wait()
	return nil
}

const longCut Kind = "long-cut"

// cutPastTheLease keeps a broker from the catalog until changes that it has missed must hold.
func (n *nemesis) cutPastTheLease(f running) error {
	f.length += rightsLease + rightsLast
	return partition(cutFrom(up.Catalog))(n, f)
}

// splitCatalog cuts a member from the next one, while all others still reach both:
// first only what it sends, and then both ways.
func (n *nemesis) splitCatalog(f running) error {
	members := n.cluster.Info().Role(up.Catalog)
	at := slices.IndexFunc(members, func(m up.Node) bool { return m.Name == f.node.Name })
	a, b := f.node.Name, members[(at+1)%len(members)].Name
	for _, way := range [][2]string{{a, b}, {b, a}} {
		defer n.switchboard.impose(func(sender, receiver string) bool { return way == [2]string{sender, receiver} })()
		sleep(f.ctx, f.length/2)
	}
	return nil
}

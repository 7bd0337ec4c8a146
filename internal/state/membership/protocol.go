package membership

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	// consumerType is the protocol type of groups that read topics.
	consumerType = "consumer"
	// maxProtocols bounds how many one member may offer.
	maxProtocols = 32
)

// A Protocol is a way of sharing out work that a member offers, with what the
// leader needs to know about the member to use it.
type Protocol struct {
	Name     string `json:"Name"`
	Metadata []byte `json:"Metadata"`
}

// Metadata returns what the member gave with the named protocol.
func (m *Member) Metadata(protocol string) []byte {
	if i := m.rank(protocol); i >= 0 {
		return m.Protocols[i].Metadata
	}
	return nil
}

func (m *Member) metadataBytes() (n int) {
	for _, p := range m.Protocols {
		n += len(p.Metadata)
	}
	return n
}

func (m *Member) rank(protocol string) int {
	return slices.IndexFunc(m.Protocols, func(p Protocol) bool { return p.Name == protocol })
}

func (r *Roster) allSpeak(protocol string) bool {
	for _, s := range r.seats {
		if s.rank(protocol) < 0 {
			return false
		}
	}
	return true
}

// vote picks, of the protocols that all members speak, the one that most prefer.
func (r *Roster) vote() (winner string) {
	seats, votes := r.sorted(), map[string]int{}
	for _, p := range seats[0].Protocols {
		if r.allSpeak(p.Name) {
			votes[p.Name] = 0
		}
	}
	most := 0
	for _, s := range seats {
		for _, p := range s.Protocols {
			if _, common := votes[p.Name]; common {
				if votes[p.Name]++; votes[p.Name] > most {
					winner, most = p.Name, votes[p.Name]
				}
				break
			}
		}
	}
	return winner
}

// subscription returns a consumer's topics, sorted. Every version of the
// consumer protocol begins with them. If the member has sent something else, readable is false.
func (r *Roster) subscription(s *seat) (topics []string, readable bool) {
	if r.ProtocolType != consumerType {
		return nil, false
	}
	b := kbin.Reader{Src: s.Protocols[max(0, s.rank(r.Protocol))].Metadata}
	b.Int16() // the version
	count := b.ArrayLen()
	for n := count; n > 0 && b.Ok(); n-- {
		topics = append(topics, b.String())
	}
	slices.Sort(topics)
	return topics, b.Ok() && count >= 0
}

// Subscribed returns the topics that some member may be reading. It fails if there
// are members and they are not consumers, since then there is no telling.
func (r *Roster) Subscribed(all *topic.Set) (map[string]bool, error) {
	if r.Phase != Empty && r.ProtocolType != consumerType {
		return nil, kerr.NonEmptyGroup
	}
	topics := map[string]bool{}
	if r.Incremental {
		for _, d := range demandsOf(r.sorted(), all) {
			topics[d.topic.Name] = true
		}
		return topics, nil
	}
	for _, s := range r.seats {
		names, readable := r.subscription(s)
		if !readable {
			for _, t := range all.All() {
				topics[t.Name] = true
			}
			break
		}
		for _, name := range names {
			topics[name] = true
		}
	}
	return topics, nil
}

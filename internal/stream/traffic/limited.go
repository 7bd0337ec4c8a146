package traffic

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxLimited bounds the producers that one broker names. The longest unseen makes way.
	maxLimited = 32
	// limitedMemory is how long a producer is named after it was last seen at a ceiling.
	limitedMemory = 30 * time.Second
)

// A Limited is a producer whose throughput is limited by a setting of its own.
type Limited struct {
	User     string `json:"user,omitempty"`
	ClientID string `json:"client_id"`
	Host     string `json:"host"` // one of its hosts
	Setting  string `json:"setting"`
	Advice   string `json:"advice"`
}

// compare ignores the host, so that a service with many processes is named once.
func (l Limited) compare(other Limited) int {
	return cmp.Or(cmp.Compare(l.User, other.User), cmp.Compare(l.ClientID, other.ClientID), cmp.Compare(l.Setting, other.Setting))
}

type sighting struct {
	Limited
	at time.Time
}

// NoteLimited names a producer in the reports of the next limitedMemory.
func (m *Meter) NoteLimited(l Limited) {
	if m == nil {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.limited = slices.DeleteFunc(m.limited, func(s sighting) bool { return s.compare(l) == 0 })
	if len(m.limited) == maxLimited {
		m.limited = slices.Delete(m.limited, 0, 1)
	}
	m.limited = append(m.limited, sighting{l, time.Now()})
}

func (m *Meter) limitedLately() (all []Limited) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, s := range m.limited {
		if time.Since(s.at) < limitedMemory {
			all = append(all, s.Limited)
		}
	}
	return all
}

// joinLimited names each producer once, however many brokers have seen it.
// One is shown to whoever is shown its row among the clients.
func joinLimited(reports []Report, most int, shown func(Row) bool) []Limited {
	var all []Limited
	for _, r := range reports {
		for _, l := range r.Limited {
			if shown(Row{User: l.User, ClientID: l.ClientID}) {
				all = append(all, l)
			}
		}
	}
	slices.SortFunc(all, func(a, b Limited) int { return cmp.Or(a.compare(b), cmp.Compare(a.Host, b.Host)) })
	all = slices.CompactFunc(all, func(a, b Limited) bool { return a.compare(b) == 0 })
	return all[:min(len(all), most)]
}

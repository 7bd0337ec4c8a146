package membership

// What a member and an invitation take in memory, beside what their clients chose.
const (
	memberCost     = 1 << 10
	invitationCost = 300
	stringCost     = 16
	topicCost      = 64
	partitionCost  = 4
	repeatCost     = 40
)

// maxBarredBytes bounds a member's Barred, which is not charged for: a user who is near
// a limit could tell from the charge whether a pattern matches a hidden topic. A new
// coordinator may take a topic beyond the bound to be the member's, until its first heartbeat.
const maxBarredBytes = 1 << 10

// Bytes estimates the memory that r holds.
func (r *Roster) Bytes() int {
	bytes := len(r.invited) * invitationCost
	for _, s := range r.seats {
		bytes += s.Member.bytes()
	}
	return bytes
}

func (m *Member) bytes() int {
	bytes := memberCost + len(m.InstanceID) + len(m.ClientID) + len(m.Assignment) + len(m.Rack) + len(m.Pattern)
	for _, p := range m.Protocols {
		bytes += len(p.Name) + len(p.Metadata)
	}
	bytes += stringsBytes(m.Topics) + repeatCost*len(m.Repeats)
	bytes += m.Target.bytes() + m.Assigned.bytes() + m.Revoking.bytes()
	for _, grant := range m.Granted {
		bytes += grant.Partitions.bytes()
	}
	return bytes
}

func stringsBytes(list []string) (bytes int) {
	for _, s := range list {
		bytes += stringCost + len(s)
	}
	return bytes
}

func (p Partitions) bytes() (bytes int) {
	for _, list := range p {
		bytes += topicCost + partitionCost*len(list)
	}
	return bytes
}

// A Growth is what a request would do to a group's size.
type Growth struct {
	More int // bytes; zero or less if it only replaces what is there
	Each int // the bytes that it brings for one member
}

// JoinGrowth is the most that Join would add.
func (r *Roster) JoinGrowth(j Join) Growth {
	size := j.Member.bytes()
	s := r.seats[j.ID]
	if s == nil {
		s = r.instance(j.InstanceID)
	}
	if s == nil {
		return Growth{More: size, Each: size}
	}
	return Growth{More: size + len(s.Assignment) + repeatCost*len(s.Repeats) - s.Member.bytes(), Each: size}
}

// SyncGrowth is the most that Sync would add.
func (r *Roster) SyncGrowth(sync Sync) (g Growth) {
	for id, assignment := range sync.Assignments {
		if s := r.seats[id]; s != nil {
			g.More += len(assignment) - len(s.Assignment)
			g.Each = max(g.Each, len(assignment))
		}
	}
	return g
}

// HeartbeatGrowth is about what Beat would add. The partitions that follow are counted once they are given out.
func (r *Roster) HeartbeatGrowth(b HeartbeatRequest) (g Growth) {
	if !b.Subscribes() {
		return g
	}
	g.Each = stringsBytes(b.Topics)
	if b.Pattern != nil {
		g.Each += len(*b.Pattern)
	}
	if s := r.seats[b.MemberID]; s != nil {
		g.More = g.Each - stringsBytes(s.Topics) - len(s.Pattern)
	} else {
		g.More = g.Each + memberCost + len(b.ClientID)
	}
	return g
}

package group

import (
	"cmp"
	"hash/maphash"
	"sync"
)

// orderKeys is how many subjects a commitOrder surely remembers. It keeps at most twice as many.
const orderKeys = 256 << 10

// A commitOrder keeps a request that the network held back from undoing a later one at the
// same coordinator. A client that gives up on a request gives up on its connection too,
// and goes on over a newer one. So once a subject has been changed over some connection,
// older connections may not change it.
//
// It outlives the groups in memory, which are dropped after every failure. It need not be
// stored, because no connection outlives its broker.
type commitOrder struct {
	seed maphash.Seed

	mu            sync.Mutex
	recent, older map[uint64]uint64 // the newest connection, by the hash of the subject
	forgotten     uint64            // the newest connection of the subjects that were dropped
}

// A subject is what the changes of one client have in common, as far as a broker can tell.
// A member has its id. Clients outside any generation have none, so for them it is the partition.
type subject struct {
	group     string
	kind      subjectKind
	member    string
	partition Partition
}

type subjectKind int

const (
	ofMember    subjectKind = iota
	ofAnyMember             // its connection is the first that is younger than any member's commit
	ofBeats                 // of a member of an incremental group
	ofPartition             // changed from outside
	ofRaise                 // of a partition, from outside and without proof
	ofAnyOffset             // some partition was changed from outside
	ofDeletion              // the whole group was deleted
)

func newCommitOrder() *commitOrder {
	return &commitOrder{seed: maphash.MakeSeed(), recent: map[uint64]uint64{}}
}

// last returns the newest connection over which any of the subjects was changed, or zero.
func (o *commitOrder) last(subjects []subject) (connection uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range subjects {
		connection = max(connection, o.find(maphash.Comparable(o.seed, s)))
	}
	return connection
}

// allChangedOver reports whether each of the subjects is remembered as last changed over the connection.
func (o *commitOrder) allChangedOver(connection uint64, subjects []subject) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range subjects {
		key := maphash.Comparable(o.seed, s)
		if cmp.Or(o.recent[key], o.older[key]) != connection {
			return false
		}
	}
	return true
}

func (o *commitOrder) find(key uint64) (connection uint64) {
	if last, known := o.recent[key]; known {
		return last
	}
	if last, known := o.older[key]; known {
		return last
	}
	return o.forgotten
}

// note records a change to the subjects.
func (o *commitOrder) note(subjects []subject, connection uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range subjects {
		key := maphash.Comparable(o.seed, s)
		last := o.find(key)
		if len(o.recent) >= orderKeys {
			o.forgetOlder()
		}
		o.recent[key] = max(last, connection)
		delete(o.older, key)
	}
}

// forgetOlder makes room. Forgetting costs some clients a reconnect, and lets no old connection through.
func (o *commitOrder) forgetOlder() {
	for _, last := range o.older {
		o.forgotten = max(o.forgotten, last)
	}
	o.older, o.recent = o.recent, map[uint64]uint64{}
}

// A change is a request to commit or delete offsets, as the fences see it.
type change struct {
	follows   []subject // whose later changes it must not undo
	changes   []subject
	stepsBack bool // it lowers or deletes an offset
	// fromOutside says that it names no generation.
	fromOutside bool
	// homeGrown says that it names a generation that began at this coordinator, or that an inherited home dates it.
	// So it was sent after all that others wrote, however old its connection is.
	homeGrown bool
}

func changeByMember(group, member string) change {
	own := []subject{{group: group, kind: ofMember, member: member}}
	return change{follows: own, changes: own}
}

func beatsOf(group, member string) []subject {
	return []subject{{group: group, kind: ofBeats, member: member}}
}

func anyMemberOf(group string) []subject { return []subject{{group: group, kind: ofAnyMember}} }

func changeFromOutside(group string, partitions []Partition) change {
	c := change{
		follows:     []subject{{group: group, kind: ofDeletion}},
		changes:     []subject{{group: group, kind: ofAnyOffset}},
		fromOutside: true,
	}
	for _, p := range partitions {
		s := subject{group: group, kind: ofPartition, partition: p}
		c.follows = append(c.follows, s)
		c.changes = append(c.changes, s)
	}
	return c
}

func raisesOf(group string, partitions []Partition) (raises []subject) {
	for _, p := range partitions {
		raises = append(raises, subject{group: group, kind: ofRaise, partition: p})
	}
	return raises
}

func deletionOf(group string) change {
	deletion := subject{group: group, kind: ofDeletion}
	return change{
		follows:     []subject{deletion, {group: group, kind: ofAnyOffset}},
		changes:     []subject{deletion},
		stepsBack:   true,
		fromOutside: true,
	}
}

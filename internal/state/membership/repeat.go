package membership

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tarnhq/tarn/internal/state/topic"
)

// maxRepeats bounds a member's Repeats. Only its present coordinator knows of any more.
const maxRepeats = 1024

// Committed is what a member has committed for one partition.
type Committed struct {
	Topic    topic.ID `json:"Topic"`
	Index    int32    `json:"Index"`
	At       int64    `json:"At"`
	Metadata uint32   `json:"Metadata,omitempty"` // its CRC-32
}

func byPartition(a, b Committed) int {
	return cmp.Or(bytes.Compare(a.Topic[:], b.Topic[:]), cmp.Compare(a.Index, b.Index))
}

// Repeats reports whether NoteRepeat has been told of this commit.
func (r *Roster) Repeats(memberID string, c Committed) bool {
	repeats := r.seats[memberID].Repeats
	i, found := slices.BinarySearchFunc(repeats, c, byPartition)
	return found && repeats[i] == c
}

// NoteRepeat records that a member has repeated a commit for a partition that it has lost.
func (r *Roster) NoteRepeat(memberID string, c Committed, topics *topic.Set) {
	s := r.seats[memberID]
	outdated := func(old Committed) bool { return byPartition(old, c) == 0 || topics.Gone(old.Topic) }
	if r.Repeats(memberID, c) || len(s.Repeats) >= maxRepeats {
		return
	}
	kept := slices.DeleteFunc(slices.Clone(s.Repeats), outdated)
	i, _ := slices.BinarySearchFunc(kept, c, byPartition)
	s.Repeats = slices.Insert(kept, i, c)
}

// OutdateRepeat is for a commit that has been stored. No other for its partition is the member's last any more.
func (r *Roster) OutdateRepeat(memberID string, c Committed) {
	s := r.seats[memberID]
	if s == nil {
		return
	}
	if i, found := slices.BinarySearchFunc(s.Repeats, c, byPartition); found && s.Repeats[i] != c {
		s.Repeats = slices.Delete(slices.Clone(s.Repeats), i, i+1)
	}
}

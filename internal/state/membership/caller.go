package membership

import (
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

// A Caller is who a request says it comes from.
type Caller struct {
	MemberID, InstanceID string
	Generation           int32 // negative outside any generation
	// KnowsNoEpochs says that a commit is of a version from before incremental groups.
	KnowsNoEpochs bool
}

// find returns the member that a request names.
func (r *Roster) find(memberID, instanceID string) (*seat, error) {
	s := r.seats[memberID]
	switch {
	case s != nil && (instanceID == "" || instanceID == s.InstanceID):
		return s, nil
	case r.instance(instanceID) != nil:
		return nil, kerr.FencedInstanceID
	}
	return nil, kerr.UnknownMemberID
}

// instance returns the static member with this instance id, or nil.
func (r *Roster) instance(id string) *seat {
	if id == "" {
		return nil
	}
	for _, s := range r.seats {
		if s.InstanceID == id {
			return s
		}
	}
	return nil
}

// Has reports whether the caller is a classic member of this generation.
func (r *Roster) Has(c Caller) bool {
	_, err := r.find(c.MemberID, c.InstanceID)
	return err == nil && !r.Incremental && c.Generation == r.Generation
}

// current returns the caller's seat if it is a classic member of this
// generation, and takes the request as a sign of life.
func (r *Roster) current(now time.Time, c Caller) (*seat, error) {
	s, err := r.find(c.MemberID, c.InstanceID)
	if err != nil {
		return nil, err
	}
	if r.Incremental {
		return nil, kerr.UnknownMemberID
	}
	if c.Generation != r.Generation {
		return nil, kerr.IllegalGeneration
	}
	s.heard(now)
	return s, nil
}

// MayCommit says whether the caller may commit offsets. Outside any generation
// that is so only while the group has no members.
func (r *Roster) MayCommit(now time.Time, c Caller) error {
	if c.Generation < 0 && r.Phase == Empty {
		return nil
	}
	if r.Incremental {
		s, err := r.find(c.MemberID, c.InstanceID)
		switch {
		case err != nil:
			return err
		case c.KnowsNoEpochs:
			return kerr.UnsupportedVersion
		case c.Generation != s.Epoch || s.Epoch == epochAway:
			return kerr.StaleMemberEpoch
		}
		return nil
	}
	if _, err := r.current(now, c); err != nil {
		return err
	}
	if r.Phase == Completing {
		return kerr.RebalanceInProgress // it has this generation, but not yet its partitions
	}
	return nil
}

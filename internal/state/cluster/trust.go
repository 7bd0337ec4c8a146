package cluster

import (
	"bytes"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// longSilence is more than overload explains.
const longSilence = 30 * time.Second

// A trust is all that a node knows of whether its catalog may have been rolled back. It is a pure state
// machine: its methods do no I/O, take no lock and read no clock. See unverified.go for what it decides.
//
// Disconnects are numbered from 1. Each needs two proofs, and a proof covers all disconnects up to its number:
//
//   - checked: the catalog is not older than the bucket's marks and log objects. Stamps wait for that.
//   - cleared: it has all that was confirmed since. Reads and commits wait for that.
//
// Invariant: checked, cleared and excused never fall, and never pass disconnects.
type trust struct {
	canCheck bool // until then all checks are the caller's, and any incarnation is adopted
	canClear bool // false in a tool that only reads, and in a node whose bucket may yet be a copy

	incarnation []byte // the one that reads and commits must meet
	restarted   bool   // an answer has had another, which has yet to be checked
	changedRun  bool   // incarnation is not the one that was joined
	oneRun      bool   // another incarnation is never adopted; see run.go
	runEnded    bool

	heardAt time.Time
	breaks  int64 // that are counted among the disconnects

	disconnects, checked, cleared int
	// excused are those that could not be cleared, since the catalog took no writes. See mayServe.
	excused int

	// returnedAt is the revision of a read that began after disconnect number returnedFrom.
	returnedAt   catalog.Revision
	returnedFrom int
}

// A checkScope is all that one check covers, if it begins now.
type checkScope struct {
	disconnects int
	incarnation string
}

// join notes the incarnation from before the checks of a start.
func (t *trust) join(incarnation []byte) {
	t.incarnation = incarnation
	t.changedRun = false
}

// beginChecking leaves all that has happened so far to the caller's own check.
func (t *trust) beginChecking(now time.Time) {
	t.canCheck = true
	t.heardAt = now
	t.checked = t.disconnects
}

// beginClearing counts the node's start as a disconnect.
func (t *trust) beginClearing() {
	if !t.canClear {
		t.canClear = true
		t.addCheckedDisconnect()
	}
}

// addCheckedDisconnect counts one that has been checked already. That says nothing of an earlier one.
func (t *trust) addCheckedDisconnect() {
	if t.checked == t.disconnects {
		t.checked++
	}
	t.disconnects++
}

// countBreaks takes what catalog.Breaks has returned.
func (t *trust) countBreaks(breaks int64) {
	if breaks != t.breaks {
		t.breaks = breaks
		t.disconnects++
	}
}

// hear notes word from the catalog.
func (t *trust) hear(now time.Time) {
	if t.isSilent(now) {
		t.disconnects++
	}
	t.heardAt = now
}

// meet notes the incarnation of an answer, and reports whether the answer may be used.
func (t *trust) meet(incarnation []byte) bool {
	if !t.canCheck {
		t.adopt(incarnation)
	}
	same := bytes.Equal(incarnation, t.incarnation)
	t.restarted = t.restarted || !same
	return same
}

// weigh takes others' stamps as checks, and returns what the node's own would have to cover.
// The read of e must have begun after disconnect number returnedFrom.
func (t *trust) weigh(e evidence, returnedFrom int) checkScope {
	confirmed := decodeConfirmed(e.confirmed)
	sameRun := bytes.Equal(e.incarnation.Value, t.incarnation)
	stampedInRun := e.incarnation.Revision != 0 && confirmed > e.incarnation.Revision
	if sameRun || stampedInRun {
		t.accept(e.incarnation.Value) // an answer that had another is read again
	} else {
		t.restarted = true
	}

	if returnedFrom > t.returnedFrom {
		t.returnedAt = e.revision
		t.returnedFrom = returnedFrom
	}
	if confirmed > t.returnedAt {
		t.checked = max(t.checked, t.returnedFrom)
	}
	return checkScope{t.disconnects, string(e.incarnation.Value)}
}

// pass notes that the node's own check has passed.
func (t *trust) pass(covered checkScope) {
	t.checked = max(t.checked, covered.disconnects)
	t.accept([]byte(covered.incarnation))
}

// accept takes an incarnation for sound, as far as marks and log objects tell.
func (t *trust) accept(incarnation []byte) {
	if !bytes.Equal(incarnation, t.incarnation) {
		t.addCheckedDisconnect()
	}
	t.restarted = !t.adopt(incarnation)
}

// adopt makes an incarnation the one that reads and commits must meet, and reports whether it could.
func (t *trust) adopt(incarnation []byte) bool {
	switch {
	case bytes.Equal(incarnation, t.incarnation):
	case t.oneRun:
		t.runEnded = true
		return false
	default:
		t.changedRun = true
		t.incarnation = incarnation
	}
	return true
}

func (t *trust) clear(upTo int)  { t.cleared = max(t.cleared, upTo) }
func (t *trust) excuse(upTo int) { t.excused = max(t.excused, upTo) }

// isSilent reports whether the next word from the catalog will count as a disconnect.
func (t trust) isSilent(now time.Time) bool { return now.Sub(t.heardAt) > longSilence }

// needsCheck reports whether p must wait for a check against marks and log objects.
func (t trust) needsCheck(p purpose, now time.Time) bool {
	unchecked := t.checked < t.disconnects || t.isSilent(now)
	return t.canCheck && (t.restarted || p == toStamp && unchecked)
}

// isUnverified reports whether some disconnect has yet to be cleared.
func (t trust) isUnverified(now time.Time) bool {
	return t.canClear && (t.cleared < t.disconnects || t.isSilent(now))
}

// isExcused reports whether every disconnect is cleared or excused.
func (t trust) isExcused(now time.Time) bool {
	t.cleared = max(t.cleared, t.excused) // of this copy
	return !t.isUnverified(now)
}

// endsRun reports whether adopting an incarnation would end the node's run.
func (t trust) endsRun(incarnation []byte) bool {
	return t.oneRun && !bytes.Equal(incarnation, t.incarnation)
}

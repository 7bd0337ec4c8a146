package sequence

// A transaction that has been sent cannot be called back, and may land long after a right has been revoked.
// So it compares the revision of the rights by which the writers have judged its batches.
// After a change of those it conflicts, and is sent again once each writer has reported a new judgement.
//
// See journal/commits-compare-the-rights.md.

import (
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// isAllowedAt reports whether e's writer has found, by rights at least as new as these, that it may write all that e has.
func (e *openEntry) isAllowedAt(rights catalog.Revision) bool {
	return e.offer == nil || e.offer.report.Rights >= rights && !e.hasWithdrawn()
}

// startOverIfRevoked gets rid of a sealed entry that will not be allowed again. A cut will
// not do, since an earlier send may have landed. The next tenure finds that out.
func (t *tenure) startOverIfRevoked() {
	if t.sending || len(t.open) == 0 || t.open[0].encoded == nil {
		return
	}
	e := t.open[0]
	if rights, _ := t.s.cfg.Users.Revision(); e.isAllowedAt(rights) {
		e.unjudgedSince = time.Time{}
		return
	}
	if e.unjudgedSince.IsZero() {
		e.unjudgedSince = time.Now()
	}
	writer := e.offer.member
	if e.hasWithdrawn() || writer == nil || time.Since(e.unjudgedSince) > writer.record.timeout() {
		t.startOver()
	}
}

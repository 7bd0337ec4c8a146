package lane

import (
	"errors"

	"github.com/tarnhq/tarn/internal/format/record"
)

// ErrHeld refuses a batch that may or may not be a retry. It wrote nothing.
var ErrHeld = errors.New("the lane has lost this producer's sequence numbers; start a new producer, or see `tarn repair`")

// A Hold stands in for producer state that was lost. Without it, a producer that
// the lane had forgotten would resume with whatever it sent next. If that was
// a batch which was stored already, it would be stored twice, and nobody
// would know. The zero Hold holds nobody.
type Hold struct {
	// A producer is held if its id is below BelowID and the lane has no state of it.
	BelowID record.ProducerID `json:"below_id"`
	// UntilMs is when the lost state would have been forgotten anyway.
	UntilMs int64 `json:"until_ms"`
	// Object is the last that was lost, or the account of the restore that lacked them.
	Object string `json:"object"`
}

// Lasts reports whether h holds anybody at a time.
func (h Hold) Lasts(nowMs int64) bool { return h != Hold{} && nowMs <= h.UntilMs }

func (h Hold) holds(id record.ProducerID, nowMs int64) bool { return id < h.BelowID && h.Lasts(nowMs) }

// widened returns h with the producers below an id, none of which has been heard
// since lastMs.
func (h Hold) widened(below record.ProducerID, lastMs int64, object string) Hold {
	return Hold{BelowID: max(h.BelowID, below), UntilMs: max(h.UntilMs, lastMs+ForgetAfter.Milliseconds()), Object: object}
}

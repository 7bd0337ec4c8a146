package gate

import (
	"maps"
	"net/http"

	"github.com/tarnhq/tarn/internal/state/access"
)

// A checkedReply sends nothing that rests on a right which its caller has lost since the request came.
// If none of the reply has gone, a refusal takes its place. Otherwise it is broken off.
type checkedReply struct {
	http.ResponseWriter
	permissions *access.CheckedPermissions
	refuse      func(error)
	before      http.Header // as the handler found them

	confirmRefusals func() error

	receipt bool // see Receipt
	begun   bool
	refused bool  // in place of the handler's reply
	err     error // why nothing more is sent
}

// Receipt marks a reply that tells only what became of its request's own change. That must arrive
// even if the right to the change has ended since. w is the one that the Router gave the handler.
func Receipt(w http.ResponseWriter) {
	if reply, isChecked := w.(*checkedReply); isChecked {
		reply.receipt = true
	}
}

func (w *checkedReply) check() error {
	if w.err != nil || w.receipt {
		return w.err
	}
	return w.proceedUnless(w.permissions.Check())
}

func (w *checkedReply) proceedUnless(err error) error {
	w.err = err
	if w.err != nil && !w.begun {
		clear(w.Header())
		maps.Copy(w.Header(), w.before)
		w.refuse(w.err)
		w.refused = true
	}
	w.begun = true
	return w.err
}

func (w *checkedReply) WriteHeader(status int) {
	// A handler says "not found" of some things that it hides.
	denies := status == http.StatusForbidden || status == http.StatusNotFound && w.permissions.HasRefused()
	if denies && !w.begun {
		if err := w.confirmRefusals(); err != nil {
			_ = w.proceedUnless(err) // which answers
		}
	}
	if w.check() == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *checkedReply) Write(data []byte) (int, error) {
	if err := w.check(); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(data)
}

// FlushError is for http.ResponseController.
func (w *checkedReply) FlushError() error {
	if err := w.check(); err != nil {
		return err
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

// finish comes after the handler, which may have set only headers.
func (w *checkedReply) finish() {
	if !w.begun {
		_ = w.check() // it has answered, if it fails
	}
	if w.err != nil && !w.refused {
		panic(http.ErrAbortHandler) // or the client would take a part for the whole
	}
}

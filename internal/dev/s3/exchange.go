package s3

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"time"
)

// An exchange is one client request that this node answers itself.
type exchange struct {
	w         http.ResponseWriter
	r         *http.Request
	key       string
	query     url.Values
	signature *signature
	arrived   time.Time // when the request's last byte did
	fate      Fate
}

// wait lets the request's latency pass, and returns its fault if that strikes
// before it acts. The latency runs from the request's last byte: the disk's work
// is part of it, but a client gains nothing by opening a PUT early.
// The wait goes on if the client leaves: a slow PUT still lands.
func (x *exchange) wait(size int64) error {
	time.Sleep(time.Until(x.arrived.Add(x.fate.Latency(size))))
	switch x.fate.Fault {
	case Internal:
		return errInternal
	case SlowDown:
		return errSlowDown
	case ResetBefore:
		return errReset
	}
	return nil
}

// reply ends a request that has acted, unless it is fated to lose its reply.
func (x *exchange) reply(status int, body []byte) error {
	if x.fate.Fault == ResetAfter {
		return errReset
	}
	if body != nil {
		x.w.Header().Set("Content-Type", "application/xml")
		x.w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	}
	x.w.WriteHeader(status)
	_, _ = x.w.Write(body)
	return nil
}

// refuse ends a request with err, as slowly and unreliably as with a success.
func (x *exchange) refuse(err error) error {
	if x.fate.Fault == ResetAfter {
		err = errReset
	}
	return cmp.Or(x.wait(0), err)
}

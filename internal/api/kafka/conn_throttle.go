package kafka

// What a request counts for in its client's quotas. Package admission enforces them.

import (
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/state/quota"
)

// Go does not tell a goroutine's processor time, and most of a request's life is waiting.
// So decoding, checking and compressing are timed, and the rest is estimated.
const (
	requestWork = 20 * time.Microsecond
	thingWork   = 500 * time.Nanosecond
)

// withQuotas returns who with the quotas of this moment. Unless they or the client
// id have changed, that is one comparison, and all that an unlimited client pays.
func (c *conn) withQuotas(who *caller) *caller {
	set := c.server.cfg.Quotas.Current()
	if who.quotas.From(set) {
		return who
	}
	renewed := *who
	if c.peer {
		renewed.quotas = admission.Exempt(set)
	} else {
		client := admission.Name{User: c.login.User(), ClientID: who.clientID, Host: who.host}
		renewed.quotas = admission.FindQuotas(set, client, who.isUser)
	}
	return &renewed
}

// startWork and endWork enclose work that does not wait.
func (r *request) startWork() (began time.Time) {
	if r.who.quotas.Any() {
		began = time.Now()
	}
	return began
}

func (r *request) endWork(began time.Time, things int) {
	if !began.IsZero() {
		r.busy += time.Since(began) + time.Duration(things)*thingWork
	}
}

// quotaKind returns the quota that counts a request's bytes, or quota.Request if only its time counts.
func (r *request) quotaKind() quota.Kind {
	switch r.api.key {
	case kmsg.Produce:
		return quota.Produce
	case kmsg.Fetch:
		return quota.Fetch
	}
	return quota.Request
}

// charge counts a request against its caller's quotas. If that is too much, it sets the
// request's throttle time, and the connection is muted for as long.
func (c *conn) charge(r *request, bytes int) {
	if !r.who.quotas.Any() {
		return
	}
	if delay := c.admission.Charge(r.who.quotas, r.quotaKind(), r.busy+requestWork, bytes); delay > 0 {
		r.throttleMillis = int32((delay + time.Millisecond - 1) / time.Millisecond)
	}
}

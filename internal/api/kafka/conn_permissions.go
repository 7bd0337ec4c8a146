package kafka

// Rights count when something is done or shown, and not when the request came.
//
// A user's request has access.CheckedPermissions, which note the rights that its handler finds it to have. They are
// asked for again before each commit, through the context of charging, and before the reply, here.
// Produce and Fetch must not allocate for that. They look again in refuseRevoked and withhold.

import (
	"context"
	"fmt"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/codec"
	"github.com/tarnhq/tarn/internal/state/access"
)

// maxAnswers bounds how often one request is answered anew. Each time takes another revocation.
const maxAnswers = 8

// denials has Kafka's error for a right that is lacking, by the kind of resource.
var denials = map[access.Kind]*kerr.Error{
	access.TopicKind:   kerr.TopicAuthorizationFailed,
	access.GroupKind:   kerr.GroupAuthorizationFailed,
	access.ClusterKind: kerr.ClusterAuthorizationFailed,

	access.TransactionalIDKind: kerr.TransactionalIDAuthorizationFailed,
}

// begin comes before a request is carried out. It may have waited behind others for longer than its rights lasted.
func (c *conn) begin(r *request) (err error) {
	if r.who, err = c.authorised(r.who); err != nil {
		return err
	}
	r.who = c.withQuotas(r.who)
	hot := r.api.key == kmsg.Produce || r.api.key == kmsg.Fetch
	begunAhead := r.who.permissions != nil // see lookAhead
	if !r.who.isUser || hot || begunAhead {
		return nil
	}
	checked := *r.who
	if checked.permissions, err = c.login.CheckedPermissions(); err != nil {
		return loginOver(err)
	}
	r.who = &checked
	return nil
}

// answer carries out a request, whose frame begins at start. A reply that rests on a right which has been revoked
// meanwhile is dropped, and the request is answered again. Its own handler then refuses it in the form that clients expect.
func (c *conn) answer(r *request, out *encoder, start codec.Mark) error {
	for attempt := range maxAnswers {
		if err := c.begin(r); err != nil {
			return err
		}
		if attempt == 0 {
			c.groups.transactions.NoteRequest(r.arrived, r.who.isUser)
		}
		if err := r.api.answer(c, r, out); err != nil {
			return err
		}
		permissions := r.who.permissions
		if permissions != nil && permissions.Unconfirmed() != nil && !retriesUnsure(r.api.key) {
			return loginOver(permissions.Unconfirmed())
		}
		if permissions == nil || r.api.isReceipt || permissions.Check() == nil {
			return nil
		}
		if err := c.untilSure(c.working, permissions.Renew); err != nil {
			return loginOver(err)
		}
		r.offsets = nil
		r.working.Release()
		out.memory.Release()
		out.Truncate(start)
		out.beginFrame(r)
	}
	return fmt.Errorf("%w: they keep changing", dropUnsure)
}

// retriesUnsure reports whether all clients send a request again after errUnsure, as they do a Produce or a Fetch.
// For the others, "cannot tell" is a closed connection.
func retriesUnsure(key kmsg.Key) bool { return key == kmsg.Metadata || key == kmsg.ListOffsets }

// receipt marks a request whose reply tells only what became of its own changes. That must
// arrive even if the right to them has ended since, and they must not be made twice.
func receipt(a *api) *api {
	a.isReceipt = true
	return a
}

// noted returns the rights by which a request is judged.
func (who *caller) noted() *access.Rights {
	if who.permissions == nil {
		return who.rights
	}
	return who.permissions.Rights()
}

// nextChange begins one of a request's separate changes. Without
// it, losing the right to one that is made would refuse all the rest.
func (who *caller) nextChange() {
	if who.permissions != nil {
		_ = who.permissions.Renew() // the commit then fails for the same reason
	}
}

// detachChange ends a change that will be committed together with later ones. It returns
// the context for its commit, which the loss of its own rights stops, and that of no other's.
func (who *caller) detachChange(ctx context.Context) context.Context {
	if who.permissions == nil {
		return ctx
	}
	return who.permissions.Detach().Guard(ctx)
}

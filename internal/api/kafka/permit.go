package kafka

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/access"
)

// Bounds on what a connection remembers of its rights.
const (
	maxPermits         = 4096
	maxPermitNameBytes = 255
)

var (
	errTopicDenied   error = refusal{kerr.TopicAuthorizationFailed, "no ACL allows this user to do that to the topic"}
	errClusterDenied error = refusal{kerr.ClusterAuthorizationFailed, "no ACL allows this user to do that to the cluster"}
	errUnsure        error = refusal{kerr.LeaderNotAvailable, access.ErrStale.Error()}
	errOpenCluster   error = refusal{kerr.SecurityDisabled, "this cluster has no users or ACLs; see docs/operate/security.md"}
)

// The checks below return nil, or the error that Kafka gives.

func (who *caller) onCluster(op access.Operation) error {
	return who.judge(errClusterDenied, func(r *access.Rights) bool { return r.Allows(op, access.Cluster) })
}

func (who *caller) onGroup(op access.Operation, name string) error {
	return who.judge(kerr.GroupAuthorizationFailed, func(r *access.Rights) bool { return r.Allows(op, access.Group(name)) })
}

func (who *caller) onTopic(op access.Operation, name string) error {
	return who.judge(errTopicDenied, func(r *access.Rights) bool { return r.Allows(op, access.Topic(name)) })
}

func (who *caller) toCreate(name string) error {
	return who.judge(errTopicDenied, func(r *access.Rights) bool { return r.AllowsCreating(name) })
}

func (who *caller) toStartProducer() error {
	return who.judge(errClusterDenied, func(r *access.Rights) bool {
		return r.AllowsSome(access.Write, access.TopicKind) || r.Allows(access.IdempotentWrite, access.Cluster)
	})
}

// judge returns denial only once the catalog has confirmed it. See conn.answer for what becomes of errUnsure.
func (who *caller) judge(denial error, allows func(*access.Rights) bool) error {
	if allows(who.noted()) {
		return nil
	}
	confirmed, err := who.confirmed(context.Background()) // it has a time limit of its own
	switch {
	case err != nil:
		return errUnsure
	case allows(confirmed):
		return nil
	}
	return denial
}

// confirmed returns the rights by which a request may be denied.
func (who *caller) confirmed(ctx context.Context) (_ *access.Rights, err error) {
	if !who.isUser {
		return who.rights, nil
	}
	permissions := who.permissions
	if permissions == nil { // a Produce or a Fetch
		if permissions, err = who.login.CheckedPermissions(); err != nil {
			return nil, err
		}
	}
	return permissions.Confirm(ctx)
}

// toManage is for the requests about users and ACLs.
func (s *Server) toManage(who *caller, op access.Operation) error {
	if !s.cfg.Users.Secured() {
		return errOpenCluster
	}
	return who.onCluster(op)
}

// A permit says to which topics a caller may do one thing. No topic is found without one.
type permit struct {
	who    *caller
	op     access.Operation
	rights *access.Rights
	known  map[string]bool // nil if answers are not remembered
}

func (who *caller) to(op access.Operation) permit {
	return permit{who: who, op: op, rights: who.noted()}
}

// renew returns the permit of a hot path, which remembers its answers until the rights change.
func (p *permit) renew(who *caller, op access.Operation) permit {
	if p.rights != who.rights {
		if *p = who.to(op); !p.rights.Super() {
			p.known = map[string]bool{}
		}
	}
	return *p
}

func (p permit) cost() int { return len(p.known) * (mapEntryCost + maxPermitNameBytes) }

func (p permit) check(name string) error {
	allowed, known := p.known[name]
	if !known {
		allowed = p.rights.Allows(p.op, access.Topic(name))
		if p.known != nil && len(p.known) < maxPermits && len(name) <= maxPermitNameBytes {
			p.known[name] = allowed
		}
	}
	if !allowed {
		return errTopicDenied
	}
	return nil
}

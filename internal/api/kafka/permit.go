package kafka

import (
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/state/access"
)

// Bounds on what a connection remembers of its rights.
const (
	maxPermits         = 4096
	maxPermitNameBytes = 255
)

var (
	errTopicDenied   = refusal{kerr.TopicAuthorizationFailed, "no ACL allows this user to do that to the topic"}
	errClusterDenied = refusal{kerr.ClusterAuthorizationFailed, "no ACL allows this user to do that to the cluster"}
	errOpenCluster   = refusal{kerr.SecurityDisabled, "this cluster has no users or ACLs; see docs/operate/security.md"}
)

// The checks below return nil, or the error that Kafka gives.

func (who *caller) onCluster(op access.Operation) error {
	if !who.noted().Allows(op, access.Cluster) {
		return errClusterDenied
	}
	return nil
}

func (who *caller) onGroup(op access.Operation, name string) error {
	if !who.noted().Allows(op, access.Group(name)) {
		return kerr.GroupAuthorizationFailed
	}
	return nil
}

func (who *caller) onTopic(op access.Operation, name string) error { return who.to(op).check(name) }

func (who *caller) toCreate(name string) error {
	if !who.noted().AllowsCreating(name) {
		return errTopicDenied
	}
	return nil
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
	op     access.Operation
	rights *access.Rights
	known  map[string]bool // nil if answers are not remembered
}

func (who *caller) to(op access.Operation) permit { return permit{op: op, rights: who.noted()} }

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

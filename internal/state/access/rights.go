package access

import (
	"cmp"
	"slices"
	"strings"
)

// Rights are what one user, calling from one address, may do. They never
// change: a Session gives new ones when the catalog does, so an answer may be
// remembered for as long as the pointer is the same. The zero value allows nothing.
type Rights struct {
	super bool
	acls  []ACL // those for this user and host

	// The Rights of CheckedPermissions are a copy of their Session's, and tell them what they allow.
	permissions *CheckedPermissions
	source      *Rights
}

// everything is the Rights of every caller of an open cluster.
var everything = &Rights{super: true}

// Super reports whether ACLs do not apply: to a super user, or in an open cluster.
func (r *Rights) Super() bool { return r.super }

// Unnoted returns the same Rights, but ones that tell no CheckedPermissions what they allow.
func (r *Rights) Unnoted() *Rights { return cmp.Or(r.source, r) }

// Allows reports whether some ACL allows op on a resource, and none denies it.
func (r *Rights) Allows(op Operation, on Resource) bool {
	return r.rely(use{op: op, kind: on.Kind, name: on.Name})
}

// AllowsEither is for what one of two rights is enough for. CheckedPermissions then hold for as long as the user has any of them.
func (r *Rights) AllowsEither(op Operation, on Resource, otherOp Operation, other Resource) bool {
	return r.rely(use{op: op, kind: on.Kind, name: on.Name, or: &use{op: otherOp, kind: other.Kind, name: other.Name}})
}

// AllowsCreating reports whether a topic may be created. A grant on it or on the cluster will do, unless the topic is denied.
func (r *Rights) AllowsCreating(topic string) bool {
	onCluster := &use{op: Create, kind: ClusterKind, name: Cluster.Name}
	return r.rely(use{op: Create, kind: TopicKind, name: topic, or: onCluster, denialIsFinal: true})
}

// rely is has, and tells the CheckedPermissions of a "yes".
func (r *Rights) rely(u use) bool {
	allowed := r.has(u)
	switch {
	case r.super || r.permissions == nil:
	case allowed:
		r.permissions.note(u)
	default:
		r.permissions.refused.Store(true)
	}
	return allowed
}

func (r *Rights) has(u use) bool {
	granted, denied := r.judge(u.op, Resource{u.kind, u.name})
	if denied && u.denialIsFinal {
		return false
	}
	return granted || u.or != nil && r.has(*u.or)
}

// judge gives neither answer if no ACL speaks of op on a resource.
func (r *Rights) judge(op Operation, on Resource) (granted, denied bool) {
	if r.super {
		return true, false
	}
	for i := range r.acls {
		if a := &r.acls[i]; a.Kind == on.Kind && a.covers(op) && a.names(on.Name) {
			if a.Permission == Deny {
				return false, true
			}
			isOthers := on.Kind == TopicKind && holdsOthersEvents(on.Name)
			granted = granted || !isOthers || r.holdsForOthersEvents(a, op, on)
		}
	}
	return granted, false
}

// A restore makes topics whose names begin so. Their events may have been any topic's.
const (
	SalvagePrefix   = "tarn_salvage_"
	RecoveredPrefix = "tarn_recovered_"
)

// OffsetsTopic has a copy of each group's commits, and so the names of all groups and of their topics.
const OffsetsTopic = "__consumer_offsets"

func holdsOthersEvents(topic string) bool {
	return strings.HasPrefix(topic, SalvagePrefix) || strings.HasPrefix(topic, RecoveredPrefix) || topic == OffsetsTopic
}

// holdsForOthersEvents reports whether a grant gives op on such a topic.
func (r *Rights) holdsForOthersEvents(grant *ACL, op Operation, topic Resource) bool {
	if op == Describe {
		// A consumer of a pattern takes each topic that it is shown, and ends at one that it may not read.
		return holdsOthersEvents(grant.Name) || !r.withholdsReading(topic)
	}
	if op == Read && topic.Name == OffsetsTopic {
		return grant.Name == OffsetsTopic || !r.isDeniedSomeName()
	}
	return op != Read || r.reachesOthersEvents(grant)
}

// isDeniedSomeName reports whether an ACL hides a group or a topic from the user.
func (r *Rights) isDeniedSomeName() bool {
	return slices.ContainsFunc(r.acls, func(a ACL) bool {
		return a.Permission == Deny && (a.Kind == TopicKind || a.Kind == GroupKind) && a.covers(Describe)
	})
}

// withholdsReading reports whether the user could read a topic, if only it did not hold others' events.
func (r *Rights) withholdsReading(topic Resource) bool {
	granted, denied := r.judge(Read, topic)
	return !granted && !denied && slices.ContainsFunc(r.acls, func(a ACL) bool {
		return a.Kind == TopicKind && a.covers(Read) && a.names(topic.Name)
	})
}

// reachesOthersEvents reports whether a grant of Read holds for such a topic:
// it was written for one, or the user may read every topic anyway.
func (r *Rights) reachesOthersEvents(grant *ACL) bool {
	if grant.Name != Wildcard {
		return holdsOthersEvents(grant.Name)
	}
	return !slices.ContainsFunc(r.acls, func(a ACL) bool { return a.Permission == Deny && a.Kind == TopicKind && a.covers(Read) })
}

// AllowsSome reports whether op is allowed on any resource of a kind, whether
// or not it exists.
func (r *Rights) AllowsSome(op Operation, kind Kind) bool {
	return r.super || slices.ContainsFunc(r.acls, func(allow ACL) bool {
		if allow.Permission != Allow || allow.Kind != kind || !allow.covers(op) {
			return false
		}
		return !slices.ContainsFunc(r.acls, func(deny ACL) bool {
			return deny.Permission == Deny && deny.Kind == kind && deny.covers(op) && deny.swallows(allow)
		})
	})
}

// swallows reports whether a names all that b names.
func (a ACL) swallows(b ACL) bool {
	switch {
	case a.Pattern == Prefixed:
		return strings.HasPrefix(b.Name, a.Name) && (b.Pattern == Prefixed || b.Name != Wildcard)
	case a.Name == Wildcard:
		return true
	}
	return b.Pattern == Literal && b.Name == a.Name
}

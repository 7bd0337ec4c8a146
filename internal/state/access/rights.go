package access

import (
	"slices"
	"strings"
)

// Rights are what one user, calling from one address, may do. They never
// change: a Session gives new ones when the catalog does, so an answer may be
// remembered for as long as the pointer is the same. The zero value allows nothing.
type Rights struct {
	super bool
	acls  []ACL // those for this user and host

	// A Warrant's Rights are a copy of its Session's, and tell it what they allow.
	warrant *Warrant
	source  *Rights
}

// everything is the Rights of every caller of an open cluster.
var everything = &Rights{super: true}

// Super reports whether ACLs do not apply: to a super user, or in an open cluster.
func (r *Rights) Super() bool { return r.super }

// Allows reports whether some ACL allows op on a resource, and none denies it.
func (r *Rights) Allows(op Operation, on Resource) bool {
	return r.rely(use{op: op, kind: on.Kind, name: on.Name})
}

// AllowsEither is for what one of two rights is enough for. A Warrant then holds for as long as the user has any of them.
func (r *Rights) AllowsEither(op Operation, on Resource, otherOp Operation, other Resource) bool {
	return r.rely(use{op: op, kind: on.Kind, name: on.Name, or: &use{op: otherOp, kind: other.Kind, name: other.Name}})
}

// rely is has, and tells the Warrant of a "yes".
func (r *Rights) rely(u use) bool {
	allowed := r.has(u)
	if allowed && !r.super && r.warrant != nil {
		r.warrant.note(u)
	}
	return allowed
}

func (r *Rights) has(u use) bool {
	return r.grants(u.op, Resource{u.kind, u.name}) || u.or != nil && r.has(*u.or)
}

func (r *Rights) grants(op Operation, on Resource) bool {
	if r.super {
		return true
	}
	allowed := false
	for i := range r.acls {
		if a := &r.acls[i]; a.Kind == on.Kind && a.covers(op) && a.names(on.Name) {
			if a.Permission == Deny {
				return false
			}
			allowed = true
		}
	}
	return allowed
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

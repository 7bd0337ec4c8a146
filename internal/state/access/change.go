package access

import (
	"context"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Bounds on what every broker holds in memory and scans.
const (
	maxAccounts    = 10_000
	maxAccountACLs = 1_000
)

// edit returns an account that the draft will write.
func (d *draft) edit(name string) *account {
	if d.changed[name] == nil {
		old := d.from.accounts[name]
		d.changed[name] = &account{slices.Clone(old.Credentials), slices.Clone(old.ACLs)}
	}
	return d.changed[name]
}

func (d *draft) roomFor(name string) error {
	if _, exists := d.from.accounts[name]; !exists && len(d.from.accounts) >= maxAccounts {
		return fmt.Errorf("%w: a cluster can have %d users", ErrInvalid, maxAccounts)
	}
	return nil
}

func (d *draft) writes() (ops []catalog.Op) {
	for name, a := range d.changed {
		if len(a.Credentials)+len(a.ACLs) == 0 {
			ops = append(ops, catalog.Delete(catalog.Key(userPrefix+name)))
		} else {
			ops = append(ops, catalog.Put(userPrefix+name, accountFormat.Marshal(a)))
		}
	}
	return ops
}

// AlterUser sets some of a user's credentials and deletes others. A user exists
// while they have one. Sessions that rest on a replaced credential end.
//
// SetPassword and `tarn user set` make a credential for each mechanism, and whoever replaces
// one of them may not know of the other. So that goes too, or the old password would still log in.
func (r *Registry) AlterUser(ctx context.Context, user string, set []Credential, drop []Mechanism) error {
	if err := ValidateName(user); err != nil {
		return err
	}
	return r.change(ctx, func(d *draft) error {
		a := d.edit(user)
		remove := func(m Mechanism) {
			a.Credentials = slices.DeleteFunc(a.Credentials, func(c Credential) bool { return c.Mechanism == m })
		}
		for _, m := range drop {
			if _, ok := d.from.credential(user, m); !ok {
				return ErrNotFound
			}
			remove(m)
		}
		replaces := slices.ContainsFunc(set, func(c Credential) bool {
			_, had := d.from.credential(user, c.Mechanism)
			return had
		})
		if replaces {
			a.Credentials = slices.DeleteFunc(a.Credentials, Credential.isOfAPair)
		}
		for _, c := range set {
			remove(c.Mechanism)
			a.Credentials = append(a.Credentials, c)
		}
		return d.roomFor(user)
	})
}

// SetPassword creates a user, or replaces all their credentials.
func (r *Registry) SetPassword(ctx context.Context, user, password string) error {
	credentials, err := FromPassword(password)
	if err != nil {
		return err
	}
	return r.AlterUser(ctx, user, credentials, nil)
}

// AddACLs adds those that are not there yet, all or none.
func (r *Registry) AddACLs(ctx context.Context, acls ...ACL) error {
	for _, acl := range acls {
		if err := acl.Validate(); err != nil {
			return err
		}
	}
	return r.change(ctx, func(d *draft) error {
		for _, acl := range acls {
			name := acl.Principal[len(UserPrefix):]
			a := d.edit(name)
			if !slices.Contains(a.ACLs, acl) {
				a.ACLs = append(a.ACLs, acl)
			}
			if len(a.ACLs) > maxAccountACLs {
				return fmt.Errorf("%w: a principal can have %d ACLs; use prefixes", ErrInvalid, maxAccountACLs)
			} else if err := d.roomFor(name); err != nil {
				return err
			}
		}
		return r.cfg.Limits.Admit(d.aclRequest(limit.ClientOf(ctx).User))
	})
}

// aclRequest asks for the ACLs that the draft adds. Nobody owns an ACL, so only the limit in all holds.
func (d *draft) aclRequest(user string) limit.Request {
	request := limit.Request{Kind: limit.ACLs, User: user}
	for _, a := range d.from.accounts {
		request.All += int64(len(a.ACLs))
	}
	for name, a := range d.changed {
		request.More += int64(len(a.ACLs) - len(d.from.accounts[name].ACLs))
	}
	return request
}

// DeleteACLs deletes, all or none, what the filters select, and returns that for each.
func (r *Registry) DeleteACLs(ctx context.Context, filters ...Filter) (deleted [][]ACL, err error) {
	err = r.change(ctx, func(d *draft) error {
		deleted = make([][]ACL, len(filters))
		for _, acl := range d.from.ACLs() {
			for i, f := range filters {
				if f.Selects(acl) {
					deleted[i] = append(deleted[i], acl)
					a := d.edit(acl.Principal[len(UserPrefix):])
					a.ACLs = slices.DeleteFunc(a.ACLs, func(other ACL) bool { return other == acl })
				}
			}
		}
		return nil
	})
	return deleted, err
}

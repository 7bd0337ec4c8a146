package access

import (
	"crypto/rand"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// CarryOver is for a restore that has to go back past a damaged value. It returns the users and ACLs
// to restore, which never allow what the newest did not, and the principals that it has shut out for that.
//
// sound are the newest items of Keys that passed their checks, and lost those that did
// not. earlier are all the items from before the damage.
func CarryOver(earlier, sound, lost []catalog.Item) (items []catalog.Item, shutOut []string) {
	items = slices.Clone(sound)
	has := func(key string) bool {
		return slices.ContainsFunc(items, func(item catalog.Item) bool { return item.Key == key })
	}
	for _, item := range lost {
		// The lost value may have had any denial, so an earlier one will not do.
		name, isAccount := strings.CutPrefix(item.Key, userPrefix)
		if isAccount && (name == Wildcard || ValidateName(name) == nil) {
			item.Value = accountFormat.Marshal(account{ACLs: denyAll(name)})
			items = append(items, item)
			shutOut = append(shutOut, UserPrefix+name)
		}
	}
	// The head holds no right.
	for _, item := range earlier {
		if item.Key == headKey && !has(headKey) {
			items = append(items, item)
		}
	}
	if len(items) > 0 && !has(headKey) {
		items = append(items, catalog.Item{Key: headKey, Revision: items[0].Revision, Value: headFormat.Marshal(head{Pepper: []byte(rand.Text())})})
	}
	return items, shutOut
}

// denyAll returns ACLs that leave a user, or everyone, no right on anything.
func denyAll(name string) (acls []ACL) {
	for kind := TopicKind; kind <= lastKind; kind++ {
		acl := ACL{Principal: UserPrefix + name, Host: Wildcard, Permission: Deny, Operation: All, Kind: kind, Pattern: Literal, Name: Wildcard}
		if kind == ClusterKind {
			acl.Name = Cluster.Name
		}
		acls = append(acls, acl)
	}
	return acls
}

package access

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

const (
	prefix     = "access/"
	headKey    = prefix + "head" // rewritten by every change
	userPrefix = prefix + "user/"

	// TokenKey holds a secret of the catalog's. Backups leave it out, so that
	// whoever can read the bucket cannot make tokens.
	TokenKey = prefix + "token-key"
)

// Keys is the part of the catalog that holds users and ACLs.
var Keys = catalog.Prefix(prefix)

// SentinelKey is the one of Keys that every change must rewrite, or nodes miss it.
const SentinelKey = headKey

var (
	headFormat    = envelope.Format{Tag: "AH", Version: 1}
	secretFormat  = envelope.Format{Tag: "AK", Version: 1}
	accountFormat = envelope.Format{Tag: "AU", Version: 1}
)

type head struct {
	// Pepper makes up the salts of users who do not exist, the same on every broker.
	Pepper []byte `json:"pepper"`
}

// An account is all that is kept under one user's name, or under Wildcard.
// As in Kafka, a user's ACLs may come before the user and outlive them.
type account struct {
	Credentials []Credential `json:"credentials,omitempty"`
	ACLs        []ACL        `json:"acls,omitempty"`
}

// A Set is the users and ACLs at one revision. It never changes.
type Set struct {
	revision catalog.Revision // of headKey
	head     head
	secret   []byte // of TokenKey
	accounts map[string]account
	replaced chan struct{} // closed when a Registry has a newer Set
}

// NewSet decodes the items of Keys. One that cannot be read fails them all,
// because it might have held a denial.
func NewSet(items []catalog.Item) (*Set, error) {
	s := &Set{accounts: map[string]account{}, replaced: make(chan struct{})}
	for _, item := range items {
		var err error
		if name, ok := strings.CutPrefix(item.Key, userPrefix); ok {
			s.accounts[name], err = decodeAccount(name, item.Value)
		} else if item.Key == headKey {
			s.revision, err = item.Revision, headFormat.Unmarshal(item.Value, &s.head)
		} else if item.Key == TokenKey {
			s.secret, err = secretFormat.Open(item.Value)
		} else {
			err = envelope.ErrVersion
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", item.Key, err)
		}
	}
	return s, nil
}

func decodeAccount(name string, value []byte) (a account, _ error) {
	if err := accountFormat.Unmarshal(value, &a); err != nil {
		return a, err
	}
	for _, acl := range a.ACLs {
		if acl.Validate() != nil || acl.Principal != UserPrefix+name {
			return a, fmt.Errorf("%w: a malformed ACL", envelope.ErrCorrupt)
		}
	}
	for _, c := range a.Credentials {
		if _, err := FromSalted(c.Mechanism, c.Iterations, c.Salt, c.StoredKey); err != nil || len(c.ServerKey) != len(c.StoredKey) {
			return a, fmt.Errorf("%w: a malformed credential", envelope.ErrCorrupt)
		}
	}
	return a, nil
}

// Users returns, in order, the names of those who can log in.
func (s *Set) Users() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.accounts)), func(name string) bool { return len(s.Credentials(name)) == 0 })
}

// Credentials returns a user's credentials, which must not be changed.
func (s *Set) Credentials(user string) []Credential { return s.accounts[user].Credentials }

func (s *Set) credential(user string, m Mechanism) (Credential, bool) {
	for _, c := range s.Credentials(user) {
		if c.Mechanism == m {
			return c, true
		}
	}
	return Credential{}, false
}

// ACLs returns every ACL, in order of principal.
func (s *Set) ACLs() (all []ACL) {
	for _, name := range slices.Sorted(maps.Keys(s.accounts)) {
		all = append(all, s.accounts[name].ACLs...)
	}
	return all
}

func (s *Set) rights(user string, from netip.Addr) *Rights {
	acls := slices.Concat(s.accounts[user].ACLs, s.accounts[Wildcard].ACLs)
	return &Rights{acls: slices.DeleteFunc(acls, func(a ACL) bool { return !a.admitsHost(from) })}
}

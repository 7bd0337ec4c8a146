package access

import (
	"errors"
	"net/netip"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

// onTopic makes one of bob's ACLs. A name that ends in + is a prefix.
func onTopic(permission Permission, op Operation, name string) ACL {
	a := ACL{Principal: "User:bob", Host: Wildcard, Permission: permission, Operation: op, Kind: TopicKind, Pattern: Literal, Name: name}
	if prefix, ok := strings.CutSuffix(name, "+"); ok {
		a.Pattern, a.Name = Prefixed, prefix
	}
	return a
}

func rightsOf(acls ...ACL) *Rights {
	s := &Set{accounts: map[string]account{}}
	for _, a := range acls {
		name := strings.TrimPrefix(a.Principal, UserPrefix)
		s.accounts[name] = account{ACLs: append(s.accounts[name].ACLs, a)}
	}
	return s.rights("bob", netip.MustParseAddr("10.0.0.1"))
}

func TestACLsDecideAsKafkasDo(t *testing.T) {
	read := onTopic(Allow, Read, "orders")
	with := func(a ACL, principal, host string) ACL { a.Principal, a.Host = principal, host; return a }
	group := read
	group.Kind = GroupKind
	for _, c := range []struct {
		name string
		acls []ACL
		op   Operation
		want bool
	}{
		{"no ACL allows nothing", nil, Describe, false},
		{"a literal name", []ACL{read}, Read, true},
		{"a literal is no prefix", []ACL{onTopic(Allow, Read, "order")}, Read, false},
		{"a prefix", []ACL{onTopic(Allow, Read, "ord+")}, Read, true},
		{"a longer prefix", []ACL{onTopic(Allow, Read, "orders-+")}, Read, false},
		{"the wildcard", []ACL{onTopic(Allow, Read, "*")}, Read, true},
		{"a star is no wildcard in a prefix", []ACL{onTopic(Allow, Read, "*+")}, Read, false},
		{"a group of the same name", []ACL{group}, Read, false},
		{"all operations", []ACL{onTopic(Allow, All, "orders")}, Delete, true},
		{"read implies describe", []ACL{read}, Describe, true},
		{"read does not imply write", []ACL{read}, Write, false},
		{"create does not imply describe", []ACL{onTopic(Allow, Create, "orders")}, Describe, false},
		{"altering settings implies describing them", []ACL{onTopic(Allow, AlterConfigs, "orders")}, DescribeConfigs, true},
		{"a wide denial beats a narrow grant", []ACL{read, onTopic(Deny, All, "o+")}, Read, false},
		{"a denial implies nothing", []ACL{read, onTopic(Deny, Read, "orders")}, Describe, true},
		{"another user's", []ACL{with(read, "User:bo", "*")}, Read, false},
		{"everyone's", []ACL{with(read, Everyone, "*")}, Read, true},
		{"everyone's denial", []ACL{read, with(onTopic(Deny, Read, "*"), Everyone, "*")}, Read, false},
		{"this host, however it is spelt", []ACL{with(read, "User:bob", "::ffff:10.0.0.1")}, Read, true},
		{"another host", []ACL{with(read, "User:bob", "10.0.0.2")}, Read, false},
	} {
		if got := rightsOf(c.acls...).Allows(c.op, Topic("orders")); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}

func TestTheTopicsThatARestoreMakesShowNobodyMoreThanBefore(t *testing.T) {
	all, notSalaries := onTopic(Allow, Read, "*"), onTopic(Deny, Read, "salaries")
	for _, prefix := range []string{"tarn_salvage_", "tarn_recovered_"} {
		name := prefix + "2"
		for _, c := range []struct {
			name string
			acls []ACL
			want bool
		}{
			{"every topic", []ACL{all}, true},
			{"all but one", []ACL{all, notSalaries}, false},
			{"all but a prefix", []ACL{onTopic(Allow, All, "*"), onTopic(Deny, All, "sal+")}, false},
			{"a denial of writing", []ACL{all, onTopic(Deny, Write, "salaries")}, true},
			{"a prefix that fits by chance", []ACL{onTopic(Allow, Read, "ta+")}, false},
			{"a grant by name", []ACL{onTopic(Allow, Read, name), all, notSalaries}, true},
			{"a grant on all such topics", []ACL{onTopic(Allow, Read, prefix+"+")}, true},
			{"a denial by name", []ACL{onTopic(Allow, Read, prefix+"+"), onTopic(Deny, Read, name)}, false},
		} {
			if got := rightsOf(c.acls...).Allows(Read, Topic(name)); got != c.want {
				t.Errorf("%s, for %s: got %v", c.name, name, got)
			}
		}
	}
}

func TestARestoresTopicIsHiddenWhereItsReadingIsWithheld(t *testing.T) {
	read, describe, notSalaries := onTopic(Allow, Read, "*"), onTopic(Allow, Describe, "*"), onTopic(Deny, All, "salaries")
	for _, name := range []string{"tarn_salvage_2", "tarn_recovered_2"} {
		for _, c := range []struct {
			name string
			acls []ACL
			want bool
		}{
			{"every topic", []ACL{read}, true},
			{"all but one", []ACL{read, notSalaries}, false},
			{"all but one, as Kafka's tool grants it", []ACL{read, describe, notSalaries}, false},
			{"a prefix that fits by chance", []ACL{onTopic(Allow, Read, "ta+"), describe}, false},
			{"a user who reads nothing", []ACL{describe, notSalaries}, true},
			{"reading by name", []ACL{read, notSalaries, onTopic(Allow, Read, name)}, true},
			{"describing by name", []ACL{read, notSalaries, onTopic(Allow, Describe, name)}, true},
		} {
			if got := rightsOf(c.acls...).Allows(Describe, Topic(name)); got != c.want {
				t.Errorf("%s, for %s: got %v", c.name, name, got)
			}
		}
	}
}

func TestTheOffsetsTopicShowsNoNameThatADenialHides(t *testing.T) {
	all, notSalaries := onTopic(Allow, Read, "*"), onTopic(Deny, All, "salaries")
	notPayroll := onTopic(Deny, Describe, "payroll")
	notPayroll.Kind = GroupKind
	for name, c := range map[string]struct {
		acls []ACL
		want bool
	}{
		"every topic":         {[]ACL{all}, true},
		"a hidden topic":      {[]ACL{all, notSalaries}, false},
		"a hidden group":      {[]ACL{all, notPayroll}, false},
		"a prefix":            {[]ACL{onTopic(Allow, Read, "_+"), notPayroll}, false},
		"a denial of reading": {[]ACL{all, onTopic(Deny, Read, "salaries")}, true},
		"a grant by name":     {[]ACL{onTopic(Allow, Read, OffsetsTopic), notSalaries}, true},
	} {
		for _, op := range []Operation{Read, Describe} {
			if got := rightsOf(c.acls...).Allows(op, Topic(OffsetsTopic)); got != c.want {
				t.Errorf("%s, for operation %v: got %v", name, op, got)
			}
		}
	}
}

func TestAllowsSomeAgreesWithTryingEveryName(t *testing.T) {
	acl := rapid.Custom(func(t *rapid.T) ACL {
		return onTopic(rapid.SampledFrom([]Permission{Allow, Deny}).Draw(t, "permission"), rapid.SampledFrom([]Operation{All, Read, Write}).Draw(t, "op"),
			rapid.SampledFrom([]string{"*", "a", "ab", "b", "a+", "ab+", "b+"}).Draw(t, "name"))
	})
	rapid.Check(t, func(t *rapid.T) {
		rights, want := rightsOf(rapid.SliceOfN(acl, 0, 4).Draw(t, "acls")...), false
		for _, name := range []string{"a", "ab", "b", "az", "abz", "bz", "z"} {
			want = want || rights.Allows(Write, Topic(name))
		}
		if got := rights.AllowsSome(Write, TopicKind); got != want {
			t.Errorf("got %v", got)
		}
	})
}

func TestFiltersSelectAsKafkasDo(t *testing.T) {
	acls := []ACL{onTopic(Allow, Read, "orders"), onTopic(Allow, All, "ord+"), onTopic(Deny, Read, "*"), onTopic(Allow, Read, "orders+")}
	all := Filter{Permission: AnyPermission, Operation: AnyOperation, Kind: AnyKind, Pattern: AnyPattern}
	for want, change := range map[string]func(*Filter){
		"1111": func(f *Filter) { f.Name, f.Pattern = new("orders"), Match },
		"0110": func(f *Filter) { f.Name, f.Pattern = new("order"), Match },
		"1001": func(f *Filter) { f.Name = new("orders") },
		"0101": func(f *Filter) { f.Pattern = Prefixed },
		"1011": func(f *Filter) { f.Operation = Read },
		"0010": func(f *Filter) { f.Permission = Deny },
		"0000": func(f *Filter) { f.Principal = new(Everyone) },
	} {
		f := all
		change(&f)
		for i, a := range acls {
			if f.Selects(a) != (want[i] == '1') {
				t.Errorf("filter %s is wrong about %v", want, a)
			}
		}
	}
}

func sampleAccount() account {
	c, _ := derive(SHA256, MinIterations, []byte("salt"), "pencil")
	return account{[]Credential{c}, []ACL{onTopic(Allow, Read, "orders+")}}
}

func TestStoredFormsStayReadable(t *testing.T) {
	stored, first := accountFormat.Marshal(sampleAccount()), headFormat.Marshal(head{Pepper: []byte("pepper")})
	golden.Equal(t, "account.golden", stored)
	golden.Equal(t, "head.golden", first)
	golden.Equal(t, "token-key.golden", secretFormat.Seal([]byte("secret")))
	s, err := NewSet([]catalog.Item{{Key: headKey, Value: first}, {Key: userPrefix + "bob", Value: stored}})
	if err != nil || !s.passwordCredential("bob").admits("pencil") || s.passwordCredential("bob").admits("pen") || len(s.ACLs()) != 1 {
		t.Fatal(s, err)
	}
	if _, err := NewSet([]catalog.Item{{Key: userPrefix + "eve", Value: stored}}); !errors.Is(err, envelope.ErrCorrupt) {
		t.Errorf("bob's ACLs under another name: %v", err)
	}
}

func FuzzAccount(f *testing.F) {
	payload, _ := accountFormat.Open(accountFormat.Marshal(sampleAccount()))
	f.Add(payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		if s, err := NewSet([]catalog.Item{{Key: userPrefix + "bob", Value: accountFormat.Seal(payload)}}); err == nil {
			s.rights("bob", netip.Addr{}).AllowsSome(Read, TopicKind)
			s.passwordCredential("bob").admits("pencil")
		}
	})
}

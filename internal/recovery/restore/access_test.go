package restore

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func (w *world) users() *access.Registry {
	return must(access.Open(w.ctx, access.Config{Catalog: w.Catalog, Cluster: w.Cluster, Logger: quiet}))
}

// mayRead reports whether a user, whose password is their name, can log in and read a topic.
func (w *world) mayRead(user, name string) bool {
	session, err := w.users().Login(w.ctx, user, user, "127.0.0.1:1")
	return err == nil && must(session.Rights()).Allows(access.Read, access.Topic(name))
}

func toRead(permission access.Permission, user, name string) access.ACL {
	return access.ACL{
		Principal: access.UserPrefix + user, Host: access.Wildcard, Permission: permission,
		Operation: access.Read, Kind: access.TopicKind, Pattern: access.Literal, Name: name,
	}
}

// spoilInLogObjects damages a key's newest value in every log object that has it.
func (w *world) spoilInLogObjects(key string) {
	newest := must(catalog.Get(w.ctx, w.Catalog, key)).Revision
	for _, object := range w.logObjects() {
		w.replace(object, func(data []byte) []byte {
			obj := must(cataloglog.Decode(data))
			for _, item := range slices.Concat(obj.Items, obj.Log) {
				if item.Key == key && item.Revision == newest {
					flip(item.Value)
				}
			}
			return obj.Encode()
		})
	}
}

func TestARestorePastADamagedValueGivesBackNoRightThatWasWithdrawn(t *testing.T) {
	for damaged, wantReaders := range map[string][]string{
		topic.Key("late").Start: {"bystander"},
		access.SentinelKey:      {"bystander"},
		"access/user/denied":    {"bystander"},
		"access/user/*":         nil,
	} {
		t.Run(damaged, func(t *testing.T) {
			w := newWorld(t)
			all := []string{"bystander", "denied", "revoked", "deleted"}
			for _, user := range all {
				w.Must(w.users().SetPassword(w.ctx, user, user))
				w.Must(w.users().AddACLs(w.ctx, toRead(access.Allow, user, "a"), toRead(access.Allow, user, "b")))
			}
			w.record()

			// All of this is confirmed, since the damage comes later.
			w.Create("late", 1)
			w.Must(w.users().AddACLs(w.ctx, toRead(access.Deny, "denied", "a"), toRead(access.Deny, access.Wildcard, "b")))
			for _, user := range []string{"revoked", "deleted"} {
				must(w.users().DeleteACLs(w.ctx, access.Filter{
					Principal: new(access.UserPrefix + user), Permission: access.AnyPermission, Operation: access.AnyOperation, Kind: access.AnyKind, Pattern: access.AnyPattern,
				}))
			}
			var mechanisms []access.Mechanism
			for _, c := range w.users().Current().Credentials("deleted") {
				mechanisms = append(mechanisms, c.Mechanism)
			}
			w.Must(w.users().AlterUser(w.ctx, "deleted", nil, mechanisms))
			w.record()
			w.spoilInLogObjects(damaged)

			account := w.restoreDespiteDamage()
			for _, user := range all {
				if got := w.mayRead(user, "a"); got != slices.Contains(wantReaders, user) || w.mayRead(user, "b") {
					t.Errorf("%s may read a: %v, and b: %v", user, got, w.mayRead(user, "b"))
				}
			}
			if slices.Contains(w.users().Current().Users(), "deleted") {
				t.Error("the deleted user is back")
			}
			if name, isAccount := strings.CutPrefix(damaged, "access/user/"); isAccount {
				if !strings.Contains(account, "DENIED EVERYTHING") || !strings.Contains(account, access.UserPrefix+name) {
					t.Errorf("the account does not say who is shut out:\n%s", account)
				}
			}
		})
	}
}

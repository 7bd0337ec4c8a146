package access

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const from = "10.0.0.1:1234"

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wantErr(t *testing.T, what string, got, want error) {
	t.Helper()
	if !errors.Is(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func failure[T any](_ T, err error) error { return err }

// A pair is two nodes. Changes are made through a, and b's link can be cut.
type pair struct {
	a, b *Registry
	link *catalog.Faulty
	cat  catalog.Catalog
	ctx  context.Context
	run  func(*Registry)
}

func twoNodes(t *testing.T, test func(*testing.T, pair)) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		p := pair{cat: catalog.NewMemory(), ctx: ctx, run: func(r *Registry) { running.Go(func() { r.Run(ctx) }) }}
		p.link = catalog.NewFaulty(p.cat, 1, catalog.Faults{})
		defer func() { stop(); running.Wait(); p.link.Close() }()
		store := objstore.NewMemory()
		cfg := Config{Catalog: p.cat, Cluster: must(cluster.Join(ctx, p.cat, store)), SuperUsers: []string{Admin}, AdminPassword: "first", Logger: slog.New(slog.DiscardHandler)}
		p.a = must(Open(ctx, cfg))
		cfg.Catalog, cfg.AdminPassword = p.link, "second"
		cfg.Cluster = must(cluster.Join(ctx, p.link, store))
		p.b = must(Open(ctx, cfg))
		wantErr(t, "adding bob", errors.Join(p.a.SetPassword(ctx, "bob", "pencil"), p.a.AddACLs(ctx, onTopic(Allow, Read, "t"))), nil)
		test(t, p)
	})
}

func TestNodeThatHasNotHeardOfAUserLetsThemIn(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		rights := must(must(p.b.Login(p.ctx, "bob", "pencil", from)).Rights())
		if !rights.Allows(Read, Topic("t")) || rights.Allows(Write, Topic("t")) {
			t.Error("bob has the wrong rights")
		}
	})
}

func TestThereAreOnlySoManyACLs(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		p.b.cfg.Limits = limit.New(limit.Config{ACLs: 2, Logger: p.b.cfg.Logger})
		second, third := onTopic(Allow, Read, "second"), onTopic(Allow, Read, "third")
		wantErr(t, "two more", p.b.AddACLs(p.ctx, second, third), limit.ErrExceeded)
		wantErr(t, "one more", p.b.AddACLs(p.ctx, second), nil)
		wantErr(t, "the same again", p.b.AddACLs(p.ctx, second), nil)
		wantErr(t, "another", p.b.AddACLs(p.ctx, third), limit.ErrExceeded)
	})
}

func TestOnlyTheFirstAdminPasswordCounts(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		if !must(must(p.b.Login(p.ctx, Admin, "first", from)).Rights()).Super() {
			t.Error("admin is no super user")
		}
		wantErr(t, "the second", failure(p.b.Login(p.ctx, Admin, "second", from)), ErrDenied)
	})
}

func TestNewPasswordEndsSessionsTokensAndTheRememberedOne(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		p.run(p.b)
		session := must(p.b.Login(p.ctx, "bob", "pencil", from))
		now := time.Now()
		token := session.Token(now.Add(time.Hour))
		wantErr(t, "a token at another node", failure(p.a.Resume(p.ctx, token, from, now)), nil)
		wantErr(t, "an expired token", failure(p.a.Resume(p.ctx, token, from, now.Add(time.Hour))), ErrDenied)
		_, rest, _ := strings.Cut(token, ".")
		for _, forged := range []string{"", "...", token + "x", tokenEncoding.EncodeToString([]byte(Admin)) + "." + rest, OpenSession().Token(now.Add(time.Hour))} {
			wantErr(t, "a forged token", failure(p.a.Resume(p.ctx, forged, from, now)), ErrDenied)
		}

		wantErr(t, "the change", p.a.SetPassword(p.ctx, "bob", "pen"), nil)
		changed := time.Now()
		if wantErr(t, "the session", session.Wait(p.ctx, nil), ErrDenied); time.Since(changed) > time.Second {
			t.Errorf("the session went on for %v, so the watch did not end it", time.Since(changed))
		}
		wantErr(t, "the token", failure(p.b.Resume(p.ctx, token, from, now)), ErrDenied)
		wantErr(t, "the old password", failure(p.b.Login(p.ctx, "bob", "pencil", from)), ErrDenied)
		wantErr(t, "the new password", failure(p.b.Login(p.ctx, "bob", "pen", from)), nil)
	})
}

func TestCutOffNodeKeepsItsRightsForTheLeaseAndNoLonger(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		p.run(p.b)
		session := must(p.b.Login(p.ctx, "bob", "pencil", from))
		time.Sleep(10*Lease - time.Second)
		p.link.CutOff(true)
		cut := time.Now()
		must(p.a.DeleteACLs(p.ctx, Filter{Permission: AnyPermission, Operation: AnyOperation, Kind: AnyKind, Pattern: AnyPattern}))
		wantErr(t, "an unknown password", failure(p.b.Login(p.ctx, "bob", "new", from)), ErrStale)
		wantErr(t, "the session", session.Wait(p.ctx, nil), ErrStale)
		if lasted := time.Since(cut); lasted > Lease || lasted < Lease-renewAfter {
			t.Errorf("the rights lasted %v", lasted)
		}
		wantErr(t, "a remembered password", failure(p.b.Login(p.ctx, "bob", "pencil", from)), ErrStale)

		p.link.CutOff(false)
		time.Sleep(Lease)
		if must(session.Rights()).Allows(Read, Topic("t")) {
			t.Error("the right came back with the catalog")
		}
	})
}

// setClock gives a node that does not run yet a time of day that a test can shift.
func setClock(r *Registry) (shift func(time.Duration)) {
	var ahead atomic.Int64
	r.cfg.TimeOfDay = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	return func(by time.Duration) { ahead.Add(int64(by)) }
}

// To a process, a suspend is a jump of the time of day that the monotonic clock does not make.
func TestTheLeaseRunsOutWhileAMachineIsSuspended(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		shift := setClock(p.b)
		p.run(p.b)
		session := must(p.b.Login(p.ctx, "bob", "pencil", from))
		synctest.Wait()
		p.link.CutOff(true)
		wantErr(t, "the change", p.a.SetPassword(p.ctx, "bob", "pen"), nil)

		shift(time.Hour)
		wantErr(t, "the session", failure(session.Rights()), ErrStale)
		wantErr(t, "the old password", failure(p.b.Login(p.ctx, "bob", "pencil", from)), ErrStale)
	})
}

func TestAClockThatIsSetStretchesNoLeaseAndStopsANodeForASecondAtMost(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		shift := setClock(p.b)
		p.run(p.b)
		synctest.Wait()
		shift(time.Hour)
		time.Sleep(time.Second)
		synctest.Wait()
		wantErr(t, "a second after a step forward", p.b.Ready(), nil)

		p.link.CutOff(true)
		shift(-2 * time.Hour)
		time.Sleep(Lease)
		wantErr(t, "a lease after a step back", p.b.Ready(), ErrStale)
	})
}

func TestUnreadableACLsStopANode(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		p.run(p.b)
		session := must(p.b.Login(p.ctx, "bob", "pencil", from))
		must(p.cat.Commit(p.ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(userPrefix+Wildcard, []byte("damaged")), catalog.Put(headKey, headFormat.Marshal(head{}))}}))
		time.Sleep(Lease)
		wantErr(t, "the session", failure(session.Rights()), ErrStale)
	})
}

func TestChangesThroughTwoNodesAtOnceAreAllKept(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		var changes sync.WaitGroup
		for i := range 20 {
			changes.Go(func() {
				wantErr(t, "a change", []*Registry{p.a, p.b}[i%2].AddACLs(p.ctx, onTopic(Deny, Read, fmt.Sprint(i))), nil)
			})
		}
		changes.Wait()
		if wantErr(t, "reading", p.b.Sync(p.ctx), nil); len(p.b.Current().ACLs()) != 21 {
			t.Errorf("there are %d ACLs", len(p.b.Current().ACLs()))
		}
	})
}

func TestRememberedPasswordDoesNotWaitBehindWrongOnes(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		must(p.a.Login(p.ctx, "bob", "pencil", from))
		for range hashers {
			p.a.passwords.hashing <- struct{}{}
		}
		wantErr(t, "a remembered password", failure(p.a.Login(p.ctx, "bob", "pencil", from)), nil)
		wantErr(t, "another, with every hasher busy", failure(p.a.Login(p.ctx, "bob", "pen", from)), ErrStale)
	})
}

func TestSCRAMDoesNotTellWhoExists(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		salt := func(r *Registry, user string) string {
			reply, _, err := r.Exchange(SHA512, from).Step(p.ctx, []byte("n,,n="+user+",r=nonce"))
			wantErr(t, user, err, nil)
			_, salt, _ := strings.Cut(string(reply), ",s=")
			return salt
		}
		if made := salt(p.a, "nobody"); made != salt(p.b, "nobody") || made == salt(p.a, "no one") || len(made) != len(salt(p.a, "bob")) {
			t.Errorf("a made-up salt, %s, can be told from a real one", made)
		}
	})
}

func BenchmarkLogin(b *testing.B) {
	cat := catalog.NewMemory()
	r := must(Open(b.Context(), Config{Catalog: cat, Cluster: must(cluster.Join(b.Context(), cat, objstore.NewMemory())), AdminPassword: "pencil"}))
	b.Run("hashed", func(b *testing.B) {
		for b.Loop() {
			r.Current().passwordCredential(Admin).admits("pen")
		}
	})
	b.Run("remembered", func(b *testing.B) {
		for b.Loop() {
			must(r.Login(b.Context(), Admin, "pencil", from))
		}
	})
}

func TestFailedLoginsAreLoggedWithTheirAddressAtABoundedRate(t *testing.T) {
	twoNodes(t, func(t *testing.T, p pair) {
		var log strings.Builder
		p.a.cfg.Logger = slog.New(slog.NewTextHandler(&log, nil))
		var guesses sync.WaitGroup
		for range 200 {
			guesses.Go(func() { _, _ = p.a.Resume(p.ctx, "my-password", "192.0.2.7:4000", time.Now()) })
		}
		guesses.Wait()
		time.Sleep(2 * time.Second)
		_, _ = p.a.Login(p.ctx, "my-password", "guess", "192.0.2.8:4000")

		text := log.String()
		flood := strings.Count(text, "remote=192.0.2.7:4000")
		if flood != failureLogsAtOnce || !strings.Contains(text, "remote=192.0.2.8:4000 failures_not_logged=180") || strings.Contains(text, "my-password") {
			t.Errorf("the log is:\n%s", text)
		}
	})
}

func TestReplacingOneCredentialEndsTheOldPasswordForBothMechanisms(t *testing.T) {
	for _, m := range Mechanisms {
		twoNodes(t, func(t *testing.T, p pair) {
			set := func(m Mechanism, password string) {
				c := must(derive(m, MinIterations, []byte("1kafkaspellsitssaltinb36"), password))
				wantErr(t, "the change", p.a.AlterUser(p.ctx, "bob", []Credential{c}, nil), nil)
			}
			set(m, "pen")
			for _, c := range p.a.Current().Credentials("bob") {
				if c.admits("pencil") {
					t.Errorf("after a change of %v, the old password works with %v", m, c.Mechanism)
				}
			}
			wantErr(t, "the new password", failure(p.a.Login(p.ctx, "bob", "pen", from)), nil)

			// Credentials that were asked for one by one stay apart, as in Kafka.
			set(SHA256, "one")
			set(SHA512, "two")
			set(SHA256, "three")
			if got := p.a.Current().Credentials("bob"); len(got) != 2 {
				t.Errorf("bob has %d credentials", len(got))
			}
		})
	}
}

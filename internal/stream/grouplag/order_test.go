package grouplag

import (
	"errors"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/cluster"
)

// holdingUp is a Requester whose order waits, on its way to the coordinator, for what meanwhile does.
func holdingUp(who Requester, meanwhile func()) Requester {
	who.CheckWanted = func() error {
		meanwhile()
		return nil
	}
	return who
}

func TestAResetThatWasHeldUpBringsNoDeletedGroupBack(t *testing.T) {
	simulate(t, 1, func(w *world) {
		orders, b := w.Create("orders", 1), w.brokers[0]
		plan := must(b.Plan(w.Context(), everything, Reset{Group: "g", To: "start", Topics: []string{"orders"}}))
		err := b.Apply(w.Context(), holdingUp(anybody, func() {
			time.Sleep(time.Second)
			w.commit("g", orders, 0)
			w.Must(b.groups.Delete(w.Context(), "g", b.groups.Accept()))
		}), plan)
		if _, described := b.Describe(w.Context(), everything, "g"); !errors.Is(err, errLate) || !errors.Is(described, ErrNotFound) {
			w.Errorf("the reset gave %v, and describing the group %v", err, described)
		}
	})
}

func TestAResetThatWaitedThroughItsCoordinatorsAbsenceIsRefused(t *testing.T) {
	simulate(t, 2, func(w *world) {
		orders := w.Create("orders", 1)
		w.Produce(orders)
		coordinator, front := w.brokers[w.coordinator("g")], w.brokers[1-w.coordinator("g")]
		w.commit("g", orders, 0)
		plan := must(front.Plan(w.Context(), everything, Reset{Group: "g", To: "end"}))
		err := front.Apply(w.Context(), holdingUp(anybody, func() {
			coordinator.link.CutOff(true)
			time.Sleep(time.Minute)
			coordinator.link.CutOff(false)
			time.Sleep(time.Minute)
		}), plan)
		if at := w.describe("g").Partitions[0].Committed; !errors.Is(err, errLate) || at != 0 {
			w.Errorf("the reset gave %v, and the group is at %d", err, at)
		}
	})
}

func TestARevocationStopsAResetThatIsOnItsWay(t *testing.T) {
	for _, revoked := range []access.Resource{access.Group("g"), access.Topic("orders")} {
		simulate(t, 0, func(w *world) {
			ctx := w.Context()
			w.users = must(access.Open(ctx, access.Config{
				Catalog: w.Catalog, Cluster: must(cluster.Join(ctx, w.Catalog, w.Store)), SuperUsers: []string{access.Admin}, AdminPassword: "first",
				Logger: slog.New(slog.DiscardHandler),
			}))
			var running sync.WaitGroup
			running.Go(func() { w.users.Run(ctx) })
			w.Cleanup(running.Wait)
			w.brokers = make([]*broker, 1)
			w.start(0)
			time.Sleep(5 * time.Second)

			rule := func(permission access.Permission, on access.Resource) access.ACL {
				return access.ACL{Principal: "User:ann", Host: access.Wildcard, Operation: access.Read, Permission: permission, Kind: on.Kind, Pattern: access.Literal, Name: on.Name}
			}
			w.Must(w.users.SetPassword(ctx, "ann", "pencil"))
			w.Must(w.users.AddACLs(ctx, rule(access.Allow, access.Group("g")), rule(access.Allow, access.Topic("orders"))))
			ann := Requester{Session: must(w.users.Login(ctx, "ann", "pencil", "10.0.0.1:1")), Remote: "10.0.0.1:1"}
			orders, b := w.Create("orders", 1), w.brokers[0]
			w.Produce(orders)
			reset := func(to string, meanwhile func()) error {
				plan := must(b.Plan(ctx, must(ann.Session.Rights()), Reset{Group: "g", To: to, Topics: []string{"orders"}}))
				return b.Apply(ctx, holdingUp(ann, meanwhile), plan)
			}
			w.Must(reset("start", func() {}))
			err := reset("end", func() { w.Must(w.users.AddACLs(ctx, rule(access.Deny, revoked))) })
			if at := w.describe("g").Partitions[0].Committed; !errors.Is(err, ErrDenied) || at != 0 {
				w.Errorf("without %v the reset gave %v, and the group is at %d", revoked, err, at)
			}
		})
	}
}

//go:build linux

package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/dev/up"
	"github.com/tarnhq/tarn/internal/lab/load"
	"github.com/tarnhq/tarn/test/harness"
)

func TestTheFleetIsSoonOnTimeAfterTheWholeCatalogDies(t *testing.T) {
	const (
		diesAt    = 60 * time.Second // by when a whole minute's segments could still be committed
		startsAt  = diesAt + 2*time.Second
		maxOutage = 15 * time.Second
		duration  = startsAt + maxOutage + maxRecovery + 10*time.Second
	)
	f := startFleet(t)
	report, err := f.drive(load.Larkfield, share(*rate), duration, func(ctx context.Context, began time.Time) {
		reach(ctx, began, diesAt)
		f.eachMember(f.cluster.Hold)
		reach(ctx, began, startsAt)
		f.eachMember(f.cluster.Release)
	})
	harness.Must(t, err)

	back := duration
	for _, s := range seconds(report, startsAt, duration) {
		if float64(s.Acked) > f.rate/2 {
			back = min(back, s.At)
		}
	}
	t.Logf("writes were back %.0f s after the members' start, and events were late for %.0f s after it",
		(back - startsAt).Seconds(), lateFor(report, startsAt, duration).Seconds())
	if back-startsAt > maxOutage {
		t.Errorf("want writes within %v", maxOutage)
	}
	events, _ := f.lateness(report, min(back, startsAt+maxOutage)+maxRecovery, duration)
	f.require(events)
}

func TestFaultsOfOneCatalogMemberMakeFewEventsLate(t *testing.T) {
	const (
		turn          = 12 * time.Second
		faultLength   = 6 * time.Second
		rollAt        = warmUp + 4*turn
		duration      = rollAt + 2*turn
		electionLimit = 2 * time.Second
	)
	f := startFleet(t)
	faults := []struct {
		name  string
		limit time.Duration
		do    func(ctx context.Context, leader up.Node)
	}{
		{"killed", electionLimit, func(ctx context.Context, leader up.Node) {
			f.require(f.cluster.Hold(leader.Name))
			<-ctx.Done()
			f.require(f.cluster.Release(leader.Name))
		}},
		{"paused", electionLimit, func(ctx context.Context, leader up.Node) { f.stall(ctx, leader, faultLength) }},
		{"stalled most of the time", 5 * time.Second, func(ctx context.Context, leader up.Node) {
			for backoff.Sleep(ctx, 20*time.Millisecond) == nil {
				f.stall(ctx, leader, 80*time.Millisecond)
			}
		}},
	}
	faultAt := func(i int) time.Duration { return warmUp + time.Duration(i+1)*turn }
	report, err := f.drive(load.Larkfield, share(*rate), duration, func(ctx context.Context, began time.Time) {
		for i, fault := range faults {
			reach(ctx, began, faultAt(i))
			leader, err := f.catalogLeader(ctx)
			if f.require(err); err != nil {
				return
			}
			during, end := context.WithTimeout(ctx, faultLength)
			fault.do(during, leader)
			end()
		}
		reach(ctx, began, rollAt)
		for _, member := range f.info.Role(up.Catalog) {
			f.require(f.cluster.Drain(member.Name), f.cluster.Release(member.Name), f.cluster.WaitReady(ctx, member.Name))
		}
	})
	harness.Must(t, err)

	for i, fault := range faults {
		late := lateFor(report, faultAt(i), faultAt(i)+turn-time.Second)
		t.Logf("with the leader %s, events were late for %.0f s", fault.name, late.Seconds())
		if late > fault.limit {
			t.Errorf("want at most %v", fault.limit)
		}
	}
	events, _ := f.lateness(report, rollAt, duration)
	f.require(events)
}

// lateFor returns the time after from at which the last second ends whose events were not on time.
func lateFor(report *load.Report, from, to time.Duration) (late time.Duration) {
	for _, s := range seconds(report, from, to) {
		if report.LatePercent(s) > maxLatePercent {
			late = (s.At - from).Round(time.Second)
		}
	}
	return late
}

func (f *fleet) eachMember(do func(name string) error) {
	var all sync.WaitGroup
	defer all.Wait()
	for _, member := range f.info.Role(up.Catalog) {
		all.Go(func() { f.require(do(member.Name)) })
	}
}

func (f *fleet) catalogLeader(ctx context.Context) (up.Node, error) {
	members := f.info.Role(up.Catalog)
	pages, err := scrape(ctx, members)
	if err != nil {
		return up.Node{}, fmt.Errorf("asking the members who leads: %w", err)
	}
	for i, page := range pages {
		if page.Sum("tarn_catalog_member_is_leader") == 1 {
			return members[i], nil
		}
	}
	return up.Node{}, errors.New("the catalog has no leader")
}

package sequence

// These tests drive a takeover by messages and ticks, with no catalog.

import (
	"errors"
	"fmt"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/test/knownbug"
)

const self, other, third int32 = 1, 2, 3

// A drive is a takeover, and one writer of its band.
type drive struct {
	takeover
	t       *testing.T
	writer  *session
	replies []Reply
}

func newDrive(t *testing.T) *drive {
	d := &drive{takeover: takeover{self: self}, t: t}
	d.writer = &session{to: d}
	return d
}

func (d *drive) Receive(r Reply) { d.replies = append(d.replies, r) }
func (d *drive) Closed()         {}

func heldBy(broker int32, age time.Duration) sighting {
	return sighting{newest: &lane.BandEntry{Broker: broker, Term: 10 + lane.Position(broker)}, age: age}
}

// ask takes a Join as far as its probe.
func (d *drive) ask(replace int32, insists bool, seen sighting, hinted int32) action {
	d.t.Helper()
	d.join(d.writer, &Join{Replace: replace}, insists)
	d.want(d.tick(), doProbe)
	return d.sighted(seen, hinted)
}

func (d *drive) want(got, want action, replies ...Reply) {
	d.t.Helper()
	if got != want || !reflect.DeepEqual(d.replies, replies) {
		d.t.Fatalf("got action %d and %#v, want %d and %#v", got, d.replies, want, replies)
	}
	d.replies = nil
}

func TestWhatAProbeDecides(t *testing.T) {
	slowly := heldBy(other, time.Hour)
	slowly.took = time.Second
	for name, c := range map[string]struct {
		replace, hinted int32
		seen            sighting
		want            action
		replies         []Reply
	}{
		"a band without entries":      {Nobody, other, sighting{}, doOpen, nil},
		"its own band":                {Nobody, self, heldBy(self, 0), doOpen, nil},
		"a band that it has resigned": {Nobody, other, heldBy(self, 0), doNothing, []Reply{&Redirect{To: other, Replace: self}}},
		"a handover that has failed":  {other, other, heldBy(self, 0), doOpen, nil},
		"a complaint of a third":      {third, third, heldBy(other, time.Hour), doNothing, []Reply{&Redirect{To: other, Replace: third}}},
		"a holder that has failed":    {other, other, heldBy(other, time.Hour), doOpen, nil},
		"a young term":                {other, other, heldBy(other, 0), doNothing, []Reply{&Deferred{}}},
		"a catalog that was away":     {other, other, slowly, doNothing, []Reply{&Deferred{}}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDrive(t)
				d.want(d.ask(c.replace, false, c.seen, c.hinted), c.want, c.replies...)
			})
		})
	}
}

func TestAWriterThatInsistsGivesEachHolderATurnAndThenAsksForAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDrive(t)
		insist := func(holder int32) action { return d.ask(Nobody, true, heldBy(holder, time.Hour), other) }
		for _, holder := range []int32{other, third} {
			d.want(insist(holder), doNothing, &Redirect{To: holder, Replace: Nobody})
			time.Sleep(minTruce)
		}
		for _, want := range []action{doOpen, doOpen, doOpen, doPauseAndOpen} {
			d.want(insist(third), want)
			d.failed(errLostRace)
		}
		d.want(insist(third), doOpen)
		if len(d.opened(other)) != 1 || !d.keepsFrom(other) {
			t.Error("want a Welcome, and no handover soon")
		}
	})
}

func TestASlowProbeDoesNotCutANoticeShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDrive(t)
		quickly, slowly := heldBy(other, time.Hour), heldBy(other, time.Hour)
		quickly.took, slowly.took = time.Millisecond, time.Second
		sentBack := &Redirect{To: other, Replace: Nobody}
		d.noteWait(&Insist{Waited: noticesPerWait * maxTruce})
		d.want(d.ask(Nobody, true, quickly, other), doNothing, sentBack)
		// This Join accuses nobody, so its probe is not among the notice's.
		d.want(d.ask(Nobody, false, slowly, other), doNothing, sentBack)
		if d.notice.length < maxTruce {
			t.Errorf("a notice of %v has become one of %v", maxTruce, d.notice.length)
		}
	})
}

// From every state that five events can reach, no Join is left without a reply, and a writer that insists gets the band.
func TestNoStateOfATakeoverIsADeadEnd(t *testing.T) {
	type event struct {
		name string
		in   func(phase) bool
		do   func(*drive)
	}
	always := func(phase) bool { return true }
	calling := func(p phase) bool { return p != idle }
	ask := func(replace int32, insists bool) event {
		return event{fmt.Sprint("join ", replace, insists), always, func(d *drive) {
			d.replies = nil
			d.join(d.writer, &Join{Replace: replace}, insists)
			d.tick()
		}}
	}
	sight := func(holder int32, age time.Duration) event {
		return event{fmt.Sprint("see ", holder, age), func(p phase) bool { return p == probing }, func(d *drive) { d.sighted(heldBy(holder, age), other) }}
	}
	fail := func(err error) event { return event{err.Error(), calling, func(d *drive) { d.failed(err) }} }
	events := []event{
		ask(Nobody, false), ask(other, false), ask(Nobody, true),
		sight(self, 0), sight(other, -time.Hour), sight(other, time.Hour), sight(third, 0),
		fail(errLostRace), fail(errDamagedBand), fail(errors.New("timed out")),
		{"tick", always, func(d *drive) {
			time.Sleep(minTruce)
			d.tick()
		}},
		{"open, and be deposed", func(p phase) bool { return p == opening }, func(d *drive) {
			for range d.opened(other) {
				d.Receive(&Welcome{})
			}
			d.callTruce()
		}},
	}

	synctest.Test(t, func(t *testing.T) {
		var explore func([]event)
		explore = func(path []event) {
			d := newDrive(t)
			var names []string
			for _, e := range path {
				e.do(d)
				names = append(names, e.name)
			}
			reached := d.phase
			if len(d.joins)+len(d.replies) != 1 {
				t.Fatalf("after %q, %d Joins wait, and the last has %d replies", names, len(d.joins), len(d.replies))
			}
			if !d.insistsWithSuccess() {
				t.Fatalf("after %q, a writer insists in vain", names)
			}
			for _, e := range events {
				if len(path) <= 5 && e.in(reached) {
					explore(append(path, e))
				}
			}
		}
		explore([]event{ask(Nobody, false)})
	})
}

func (d *drive) insistsWithSuccess() bool {
	for began := time.Now(); time.Since(began) <= inspectEvery+2*maxTruce; time.Sleep(minTruce / 2) {
		d.join(d.writer, &Join{Replace: Nobody}, true)
		d.tick()
		if d.phase == probing {
			d.sighted(heldBy(other, 0), other)
		}
		if d.phase == opening {
			return true
		}
	}
	return false
}

func TestAThirdBrokerGetsATurnWhileTwoTakeTheBandFromEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDrive(t)
		verdict := errors.New("its writer has insisted for a minute, and it has not tried for the band")
		for began := time.Now(); verdict != nil && time.Since(began) < time.Minute; time.Sleep(minTruce / 6) {
			turn := time.Since(began) / minTruce
			seen := heldBy([]int32{other, third}[turn%2], time.Since(began)%minTruce)
			if d.ask(Nobody, true, seen, other) != doNothing {
				verdict = nil
			}
			d.replies = nil
		}
		knownbug.Shows(t, verdict)
	})
}

func TestAfterASlowProbeOnlyAComplaintOrAHandoverCausesAnotherAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slowly := heldBy(other, 0)
		slowly.took = 2 * slowProbe
		sentOn := &Redirect{To: other, Replace: Nobody}
		d := newDrive(t)
		d.want(d.ask(Nobody, true, slowly, other), doNothing, sentOn)
		d.want(d.ask(Nobody, false, slowly, self), doNothing, sentOn)
		d.want(d.ask(third, true, slowly, other), doNothing, &Redirect{To: other, Replace: third})

		for began := time.Now(); time.Since(began) < restingProbes*slowly.took; time.Sleep(100 * time.Millisecond) {
			d.join(d.writer, &Join{Replace: Nobody}, true)
			d.want(d.tick(), doNothing)
		}
		d.want(d.tick(), doProbe)
	})
}

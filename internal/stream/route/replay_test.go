package route

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestReplaysGoToHealthySparesAwayFromWriters(t *testing.T) {
	t.Parallel()
	f := newWarmFleet(t, threeZones...)
	slow := f.seat(0, "b")
	f.slow = func(b Broker) bool { return b == slow }
	f.run(fleetPeak, 5*time.Second)

	used := map[int32]bool{}
	for _, of := range f.topics.All() {
		for partition := range of.Partitions {
			b, ok := f.table.InZone("b").Replayer(of, partition)
			if !ok || b.Zone != "b" || b.ID == slow.ID || f.table.Writes(b.ID) || f.table.BesideAWriter(b) {
				t.Fatalf("partition %d of %s is replayed by %+v (%v)", partition, of.Name, b, ok)
			}
			used[b.ID] = true
		}
	}
	if len(used) < 20 {
		t.Errorf("only %d spares replay", len(used))
	}
}

func TestReplaysAreNotCrowdedOntoTheFewMachinesWithoutASeat(t *testing.T) {
	const seats, beside = 12, 12
	for name, c := range map[string]struct {
		alone, noisy, want int // the noisy are among those that are alone
	}{
		"enough are alone":   {alone: 3, want: 3},
		"one is alone":       {alone: 1, want: beside + 1},
		"those are too slow": {alone: 3, noisy: 3, want: beside},
	} {
		table := &Table{cells: new(draft), seated: map[int32]int{}, seatMachines: map[string]int{}}
		table.candidates = brokers(seats + beside + c.alone)
		for i := range table.candidates {
			b := &table.candidates[i]
			b.Host = fmt.Sprint("machine-", i%seats)
			switch alone := i - seats - beside; {
			case i < seats:
				table.seated[b.ID] = i
				table.seatMachines[b.Host]++
			case alone >= 0:
				b.Host = fmt.Sprint("machine-", i)
				if alone < c.noisy {
					table.cells.Noisy = append(table.cells.Noisy, b.ID)
				}
			}
		}
		table.spares = func() []Broker { return table.candidates[seats:] }
		if got := table.findReplayers(); len(got) != c.want {
			t.Errorf("when %s, %d spares replay, and not %d: %v", name, len(got), c.want, got)
		}
	}
}

func TestATopicOfOneLaneIsReplayedBySeveralSpares(t *testing.T) {
	topics, members := smallTopics(t, 16), brokers(30)
	table := newTable(&view{members: members, capacity: SeatEvents}, members, topics)
	used := map[int32]int{}
	for partition := range int32(16) {
		b, _ := table.Replayer(topics.All()[0], partition)
		used[b.ID]++
	}
	if len(used) < 3 || len(used) > 16/minReplayRun {
		t.Errorf("the spares have %v partitions", used)
	}
}

func TestSparesOnOneMachineShareANetworkUnlessItIsLoopback(t *testing.T) {
	topics := smallTopics(t, 120)
	for host, shared := range map[string]bool{"10.0.0.1": true, "127.0.0.1": false, "::1": false} {
		members := brokers(3)
		for i := range members {
			members[i].Host = host
		}
		table := newTable(&view{members: members, capacity: SeatEvents}, members, topics)
		if b, ok := table.Replayer(topics.All()[0], 0); !ok || table.BesideAWriter(b) != shared {
			t.Errorf("on %s the replayer is %+v (%v), and beside a writer: %v", host, b, ok, !shared)
		}
	}
}

func TestCoordinatorsAreSpreadOverTheZonesAwayFromSeatsAndStay(t *testing.T) {
	t.Parallel()
	everybody := fleetBrokers(200, threeZones)
	f := newFleetOf(t, everybody[:150], SeatEvents, threeZones...)
	first := f.table.Coordinators()
	inZone := map[string]int{}
	for _, b := range first {
		inZone[b.Zone]++
		if f.table.Writes(b.ID) || f.table.BesideAWriter(b) {
			t.Errorf("%v is on a seat's machine", b)
		}
	}
	if fmt.Sprint(inZone) != "map[a:4 b:4 c:4]" {
		t.Errorf("they are in %v", inZone)
	}

	f.setRunning(everybody)
	f.slow = machineOf(f.seat(0, "a"), f.seat(1, "b"))
	if f.run(fleetPeak, time.Minute); f.moves[moveSwap] != 2 || !slices.Equal(f.table.Coordinators(), first) {
		t.Errorf("after the cluster has grown, and %v, they are %v", f.moves, f.table.Coordinators())
	}
}

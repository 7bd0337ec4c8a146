package lane

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/test/golden"
)

func claimWithWriters() *BandEntry {
	var writers Writers
	_ = writers.Admit(otherLane, 3, Arrival{Audience: AudienceOf("eu-1a", 0)}, 1)
	_ = writers.Admit(rigLane, 4, Arrival{Audience: AudienceOf("eu-1a", 0)}, 1)
	_ = writers.Admit(rigLane, 0, Arrival{Audience: AudienceOf("", 9)}, 1)
	_ = writers.Admit(rigLane, 300, Arrival{Audience: AudienceOf("", 9), Seen: 1, Routed: true}, 2)
	return sampleBandEntries()[1].WithWriters(writers)
}

func TestTheStoredFormOfWritersHasNotChanged(t *testing.T) {
	e := claimWithWriters()
	golden.Equal(t, "band-entry-v3.golden", e.Encode())
	if back := must(DecodeBandEntry(e.Encode())); !reflect.DeepEqual(back.Writers, e.Writers) || len(e.Encode()) > e.Size() {
		t.Errorf("got %+v, want %+v", back.Writers, e.Writers)
	}
}

func TestEveryEntryNamesTheWritersUntilItsBandRests(t *testing.T) {
	claim := claimWithWriters()
	skipped := ID(rigLane).Hole(claim, [Slots]record.Offset{1: 100}, hole.LostCatalog, sampleMs)
	opener := rigBand.Opener(skipped, 8, 0)
	for _, e := range []*BandEntry{skipped, opener, must(opener.Claim(1, sampleSegment, sampleMs, nil))} {
		if got := must(DecodeBandEntry(e.Encode())).Writers; !reflect.DeepEqual(got, claim.Writers) {
			t.Errorf("entry %d has %+v, want %+v", e.Position, got, claim.Writers)
		}
	}
	if rested := rigBand.next(opener, KindRest, sampleMs+(48*time.Hour).Milliseconds()); rested.Writers != nil {
		t.Errorf("a band at rest has %+v", rested.Writers)
	}
}

func TestWhoMayWriteALane(t *testing.T) {
	// Broker 1 took the lane at 10, from one that last wrote at 7, and last wrote at 15.
	before := Writer{Lane: rigLane, Broker: 1, Since: 10, Last: 15, Others: 7}
	for name, c := range map[string]struct {
		broker  int32
		arrival Arrival
		stored  bool
		writer  int32
	}{
		"the writer, wherever the lane is routed":               {1, Arrival{Seen: 10}, true, 1},
		"the writer, just behind the batch that made it so":     {1, Arrival{Seen: 7, Routed: true}, true, 1},
		"the writer, with a batch from before another's":        {1, Arrival{Seen: 6, Routed: true}, false, 1},
		"the writer, with a batch that came to the wrong place": {1, Arrival{Seen: 9}, false, 1},
		"a broker to which the lane is not routed":              {2, Arrival{Seen: 15}, false, 1},
		"the next writer": {2, Arrival{Seen: 15, Routed: true}, true, 2},
		"the next writer, before the last had finished":  {2, Arrival{Seen: 14, Routed: true}, false, 2},
		"a broker that has not seen the writer begin":    {2, Arrival{Seen: 9, Routed: true}, false, 1},
		"the writer, over a connection of its last turn": {1, Arrival{Seen: 15, Previous: 6}, false, 1},
		"the writer, over a connection of this turn":     {1, Arrival{Seen: 15, Previous: 10}, true, 1},
		"another zone's broker":                          {2, Arrival{Audience: 1}, true, 1},
	} {
		writers := Writers{before}
		if stored := writers.Admit(rigLane, c.broker, c.arrival, 20) == nil; stored != c.stored || writers.Of(0, rigLane) != c.writer {
			t.Errorf("%s: stored is %v, and the writers are %+v", name, stored, writers)
		}
	}
}

func TestABatchForAZoneWithoutBrokersIsRefusedOnceAZoneMayHaveOvertakenIt(t *testing.T) {
	waiting, zone := AudienceOf(NoSuchZone, 0), AudienceOf("c", 0)
	for name, c := range map[string]struct {
		of     Audience
		other  Writer
		stored bool
	}{
		"a zone has begun since":     {waiting, Writer{Audience: zone, Lane: rigLane, Broker: 2, Since: 11, Last: 11}, false},
		"and has changed its writer": {waiting, Writer{Audience: zone, Lane: rigLane, Broker: 1, Since: 12, Others: 11}, false},
		"it had begun before":        {waiting, Writer{Audience: zone, Lane: rigLane, Broker: 2, Since: 10, Last: 15}, true},
		"it has the same broker":     {waiting, Writer{Audience: zone, Lane: rigLane, Broker: 1, Since: 11, Last: 11}, true},
		"it writes another lane":     {waiting, Writer{Audience: zone, Lane: otherLane, Broker: 2, Since: 11, Last: 11}, true},
		"it is of another group":     {waiting, Writer{Audience: AudienceOf("c", 1), Lane: rigLane, Broker: 2, Since: 11, Last: 11}, true},
		"the others name no zone":    {waiting, Writer{Audience: AudienceOf("", 0), Lane: rigLane, Broker: 2, Since: 11, Last: 11}, true},
		"the producer names no zone": {AudienceOf("", 0), Writer{Audience: zone, Lane: rigLane, Broker: 2, Since: 11, Last: 11}, true},
	} {
		writers := Writers{c.other}
		if err := writers.Admit(rigLane, 1, Arrival{Audience: c.of, Seen: 10}, 20); (err == nil) != c.stored {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// A producer sends to brokers at random. Each believes what it likes of the routing, knows
// the log up to any position that it has reached, and has its batches sequenced at any later time.
func TestNoRoutingAndNoDelayAfterArrivalReordersAProducer(t *testing.T) {
	type waiting struct {
		number int
		Arrival
	}
	takeovers := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var writers Writers
		var queues [3][]waiting
		var head Position
		var stored []int
		for number := range 60 {
			broker := random.IntN(len(queues))
			if random.IntN(2) == 0 {
				seen := head - min(head, Position(random.IntN(3)))
				queues[broker] = append(queues[broker], waiting{number, Arrival{Seen: seen, Routed: random.IntN(3) > 0}})
				continue
			}
			head++
			last := writers.Of(0, rigLane)
			n := random.IntN(len(queues[broker]) + 1)
			for _, b := range queues[broker][:n] {
				if writers.Admit(rigLane, int32(broker), b.Arrival, head) == nil {
					stored = append(stored, b.number)
				}
			}
			queues[broker] = queues[broker][n:]
			if last != Nobody && last != writers.Of(0, rigLane) {
				takeovers++
			}
		}
		if !slices.IsSorted(stored) {
			t.Fatalf("seed %d stored %v", seed, stored)
		}
	}
	if takeovers < 2000 {
		t.Errorf("the lane changed hands only %d times", takeovers)
	}
}

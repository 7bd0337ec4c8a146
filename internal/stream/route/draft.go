package route

// How stored cells are fitted to the brokers and topics of the moment. Every broker gets the same
// answer from the same catalog, so a new topic or a dead broker waits for no decision.

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

const (
	anyZone = ""

	// SeatEvents is the events a second that a seat with two cores should take. It can
	// then lose 40% of its CPU, and still be on time.
	SeatEvents = 40_000
	// seatPartitions is how many partitions are taken to bring that many, before any have been measured.
	seatPartitions = 512
	// keptSeats is how many of those stay without any load. Further ones are a guess, which leaves spares
	// to swap with: at most guessedShare of the brokers have a seat. The first steady traffic corrects it.
	keptSeats    = 39
	guessedShare = 0.6
	// fewestSeats is how many brokers write however quiet the cluster is. With two, no death stops every lane.
	fewestSeats = 2
)

// A draft is a seating that is being fitted to some brokers and lanes, or changed.
//
// Invariant: each cell has a lane in use, no broker has two seats, and a seat is vacant only if its zone has no spare.
type draft struct {
	seating
	brokers []Broker // by id; never empty
	byZone  map[string][]Broker
	lanes   []lane.ID // those in use, in order. A lane's place is its index here.
	// capacity is the events a second that a seat should take. Zero means that every broker has a seat.
	capacity int
	// absent counts the stored seats whose broker is away, and replaced those of them that a spare has taken.
	absent, replaced int
}

// A stretch is the places of lanes from first up to end, which is not among them.
type stretch struct{ first, end int }

func (s stretch) length() int { return s.end - s.first }

// fit returns the cells for some brokers and topics. It changes as little of s as it can, and s may be anything.
func (s seating) fit(brokers []Broker, topics *topic.Set, capacity int) *draft {
	d := &draft{seating: s.clone(), capacity: capacity}
	d.setBrokers(brokers)
	inUse := topics.LanesInUse()
	// First the lanes that the stored cells know of. Those of newer topics are placed at the end.
	known, _ := slices.BinarySearch(inUse, d.End)
	d.lanes = inUse[:known]
	d.dropEmptyCells()
	d.dropDoubleSeats()

	// Spares stand in for the seats whose brokers are away. decide goes by these counts to say when that is stored.
	seats, filled := d.countSeats()
	d.fillSeats()
	_, refilled := d.countSeats()
	d.absent = seats - filled
	d.replaced = min(refilled-filled, d.absent)

	d.reachFewestCells()
	// A topic's lanes are placed without a look at later ones, so a new topic moves no others.
	tenant := func(place int) *topic.Topic { return topics.Tenants(inUse[place])[0].Topic }
	for first := len(d.lanes); first < len(inUse); first = len(d.lanes) {
		end := first + 1
		for end < len(inUse) && tenant(end) == tenant(first) {
			end++
		}
		d.lanes = inUse[:end]
		d.grow(first)
	}
	d.End = max(d.End, topics.Lanes())
	return d
}

func (d *draft) setBrokers(brokers []Broker) {
	d.brokers = brokers
	d.byZone = map[string][]Broker{}
	for _, b := range brokers {
		d.byZone[b.Zone] = append(d.byZone[b.Zone], b)
	}
}

func (d *draft) clone() *draft {
	c := *d
	c.seating = d.seating.clone()
	return &c
}

// dropEmptyCells frees the seats of cells whose topics are deleted. It also orders the cells.
func (d *draft) dropEmptyCells() {
	slices.SortStableFunc(d.Cells, func(a, b cell) int { return cmp.Compare(a.First, b.First) })
	var kept []cell
	for i, c := range d.Cells {
		if d.lanesOf(i).length() > 0 {
			kept = append(kept, c)
		}
	}
	d.Cells = kept
	if len(kept) == 0 {
		d.lanes = nil
	}
}

// dropDoubleSeats repairs a damaged seating.
func (d *draft) dropDoubleSeats() {
	seated := map[Broker]bool{}
	for i, c := range d.Cells {
		for zone := range c.Seats {
			b, filled := d.seat(i, zone)
			if filled && seated[b] {
				delete(c.Seats, zone)
			}
			seated[b] = seated[b] || filled
		}
	}
}

// grow takes in the lanes from a place on, which are one topic's. They go to new
// cells if the cluster now has too few, and otherwise to the last.
func (d *draft) grow(first int) {
	missing := min(d.cellsGuessed()-len(d.Cells), len(d.lanes)-first)
	if d.Sized {
		missing = min(missing, d.cellsFor(len(d.lanes))-d.cellsFor(first)) // only the new lanes' load is unknown
	}
	if missing <= 0 {
		return
	}
	shared, pieces := stretch{first, len(d.lanes)}, missing
	if last := len(d.Cells) - 1; last >= 0 {
		// The last cell gets a share of the new lanes, if it has less than the new cells would.
		if before := d.lanesOf(last).first; (first-before)*missing < shared.length() {
			shared.first = before
			pieces++
		}
	}
	starts := d.cut(shared, d.byCount(), pieces)
	for _, start := range starts[pieces-missing:] {
		first = max(first, start)
		d.Cells = append(d.Cells, cell{First: d.lanes[first], Seats: map[string]int32{}})
		first++
	}
	d.fillSeats()
}

// reachFewestCells halves the widest cell until there are enough. That happens when brokers start one by one.
func (d *draft) reachFewestCells() {
	for len(d.Cells) > 0 && len(d.Cells) < min(d.fewestCells(), len(d.lanes)) {
		d.split(d.heaviest(d.byCount()), d.byCount(), 2)
	}
}

// zones counts those that have a broker or a seat. So the loss of one changes no cell.
func (d *draft) zones() int {
	zones := map[string]bool{}
	for zone := range d.byZone {
		zones[zone] = true
	}
	for _, c := range d.Cells {
		for zone := range c.Seats {
			zones[zone] = true
		}
	}
	return len(zones)
}

// mostCells is how many the largest zone has brokers for.
func (d *draft) mostCells() (most int) {
	for _, brokers := range d.byZone {
		most = max(most, len(brokers))
	}
	return min(most, len(d.lanes))
}

func (d *draft) fewestCells() int {
	if d.capacity == 0 {
		return d.mostCells()
	}
	return min((fewestSeats+d.zones()-1)/d.zones(), d.mostCells())
}

// cellsWanted is how many the partitions call for. Only measured load makes more, and nothing makes fewer.
func (d *draft) cellsWanted() int {
	if d.Sized {
		return d.cellsKept()
	}
	return d.cellsGuessed()
}

func (d *draft) cellsKept() int {
	wanted := min(d.cellsFor(len(d.lanes)), keptSeats/d.zones())
	return min(max(wanted, d.fewestCells()), d.mostCells())
}

func (d *draft) cellsGuessed() int {
	return max(d.cellsKept(), min(d.cellsFor(len(d.lanes)), int(guessedShare*float64(d.mostCells()))))
}

func (d *draft) cellsFor(lanes int) int { return int(math.Round(float64(lanes) / d.cellLanes())) }

// cellLanes is how many lanes a cell is meant for, before any has been measured.
func (d *draft) cellLanes() float64 { return float64(seatPartitions*d.zones()) / lane.Slots }

func (d *draft) seatEvents() float64 { return float64(cmp.Or(d.capacity, SeatEvents)) }

// lanesOf returns a cell's lanes. The first cell also has any before its First.
func (d *draft) lanesOf(cell int) stretch {
	lanes := stretch{end: len(d.lanes)}
	if cell > 0 {
		lanes.first, _ = slices.BinarySearch(d.lanes, d.Cells[cell].First)
	}
	if cell+1 < len(d.Cells) {
		lanes.end, _ = slices.BinarySearch(d.lanes, d.Cells[cell+1].First)
	}
	return lanes
}

// cellOf returns the cell of any lane, in use or not. There must be one.
func (d *draft) cellOf(id lane.ID) int {
	at, first := slices.BinarySearchFunc(d.Cells, id, func(c cell, id lane.ID) int { return cmp.Compare(c.First, id) })
	if first {
		return at
	}
	return max(at-1, 0)
}

// seat returns the broker in one of a cell's seats, unless that is vacant.
func (d *draft) seat(cell int, zone string) (_ Broker, filled bool) {
	id, listed := d.Cells[cell].Seats[zone]
	brokers := d.byZone[zone]
	at, present := slices.BinarySearchFunc(brokers, id, compareID)
	if !listed || !present {
		return Broker{}, false
	}
	return brokers[at], true
}

// seatsOf returns the brokers in a cell's seats, by zone.
func (d *draft) seatsOf(cell int) (seats []Broker) {
	for _, zone := range slices.Sorted(maps.Keys(d.Cells[cell].Seats)) {
		if b, filled := d.seat(cell, zone); filled {
			seats = append(seats, b)
		}
	}
	return seats
}

// seated returns the cell of each broker that has a seat.
func (d *draft) seated() map[int32]int {
	cells := map[int32]int{}
	for i := range d.Cells {
		for _, b := range d.seatsOf(i) {
			cells[b.ID] = i
		}
	}
	return cells
}

func (d *draft) countSeats() (seats, filled int) {
	for _, c := range d.Cells {
		seats += len(c.Seats)
	}
	return seats, len(d.seated())
}

// sequencer returns the seat that sequences a cell. If that is vacant a mate stands in, unless all are.
func (d *draft) sequencer(cell int) (_ Broker, ok bool) {
	if b, filled := d.seat(cell, d.Cells[cell].Sequencer); filled {
		return b, true
	}
	mates := d.seatsOf(cell)
	if len(mates) == 0 {
		return Broker{}, false
	}
	return mates[cell%len(mates)], true
}

func compareID(b Broker, id int32) int { return cmp.Compare(b.ID, id) }

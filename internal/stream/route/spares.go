package route

// Which spare gets a seat, and what the others are used for.

import (
	"cmp"
	"maps"
	"slices"
)

const (
	// MaxCoordinators is how many brokers have consumer groups. It divides evenly among up to four zones.
	// A busy coordinator costs the store and the catalog the same, however many groups it has.
	MaxCoordinators = 12
	// fewestApart is how many brokers must be on machines without a seat, for those to take all groups.
	fewestApart = 3
)

// fillSeats gives each vacant seat to a spare of its zone, while there is one, and each new cell a sequencer.
func (d *draft) fillSeats() {
	seated := d.seated()
	spares := map[string]int{}
	for _, b := range d.brokers {
		if _, has := seated[b.ID]; !has {
			spares[b.Zone]++
		}
	}
	zones := slices.Sorted(maps.Keys(spares))
	for i := range d.Cells {
		c := &d.Cells[i]
		for _, zone := range zones {
			if _, filled := d.seat(i, zone); !filled && spares[zone] > 0 {
				c.Seats[zone] = d.sparesIn(zone)[0].ID
				spares[zone]--
			}
		}
		if _, chosen := c.Seats[c.Sequencer]; !chosen {
			c.Sequencer = d.leastSequencing(i)
		}
	}
}

// leastSequencing returns the zone, of those in which a cell has a seat, that sequences the fewest other cells.
func (d *draft) leastSequencing(cell int) string {
	seats := d.seatsOf(cell)
	if len(seats) == 0 {
		return anyZone
	}
	duty := d.sequencedIn(cell)
	return slices.MinFunc(seats, func(a, b Broker) int { return cmp.Compare(duty[a.Zone], duty[b.Zone]) }).Zone
}

// sequencedIn counts the cells that each zone is to sequence, but for one.
func (d *draft) sequencedIn(except int) map[string]int {
	duty := map[string]int{}
	for i, c := range d.Cells {
		if _, chosen := c.Seats[c.Sequencer]; chosen && i != except {
			duty[c.Sequencer]++
		}
	}
	return duty
}

// A standing is how poor a place for a seat a spare is. Each field counts before the next.
type standing struct {
	noisy       int // 1 if its machine has a broker that is noisy or slow, and 2 if it is noisy itself
	struck      int // 1 if it has lately lost a seat for being slow
	seats       int // on its machine
	coordinates int // 1 if its machine has a coordinator, whose groups would have to move
	rank        int // of its machine, by how quiet that is
}

func (a standing) compare(b standing) int {
	return cmp.Or(
		cmp.Compare(a.noisy, b.noisy), cmp.Compare(a.struck, b.struck), cmp.Compare(a.seats, b.seats),
		cmp.Compare(a.coordinates, b.coordinates), cmp.Compare(a.rank, b.rank),
	)
}

// sparesIn returns a zone's spares, best first. Of equals the lowest id
// comes first, so a rolling restart by id hands seats to brokers that are done.
func (d *draft) sparesIn(zone string) []Broker {
	seated, machines := d.seated(), d.machines()
	standingOf := func(b Broker) standing {
		s := machines[b.machine()]
		if slices.Contains(d.Noisy, b.ID) {
			s.noisy++
		}
		if _, remembered := d.Slow[b.ID]; remembered {
			s.struck = 1
		}
		return s
	}
	spares := slices.DeleteFunc(slices.Clone(d.byZone[zone]), func(b Broker) bool {
		_, has := seated[b.ID]
		return has
	})
	slices.SortStableFunc(spares, func(a, b Broker) int { return standingOf(a).compare(standingOf(b)) })
	return spares
}

// quietSpares counts a zone's spares that are not known to be as slow as a slow seat.
func (d *draft) quietSpares(zone string) (quiet int) {
	seated := d.seated()
	for _, b := range d.byZone[zone] {
		if _, has := seated[b.ID]; !has && !slices.Contains(d.Noisy, b.ID) {
			quiet++
		}
	}
	return quiet
}

// freeMachines counts a zone's quiet machines that have no seat.
func (d *draft) freeMachines(zone string) int {
	machines, free := d.machines(), map[string]bool{}
	for _, b := range d.byZone[zone] {
		if s := machines[b.machine()]; s.seats == 0 && s.noisy == 0 {
			free[b.machine()] = true
		}
	}
	return len(free)
}

func onSeveralMachines(brokers []Broker) bool {
	return slices.ContainsFunc(brokers, func(b Broker) bool { return b.machine() != brokers[0].machine() })
}

// machines returns the part of a standing that each machine's spares share.
func (d *draft) machines() map[string]standing {
	ranks := make(map[int32]int, len(d.Quiet))
	for rank, id := range d.Quiet {
		ranks[id] = rank - len(d.Quiet) // before those that have none
	}
	seated, coordinators := d.seated(), d.coordinators()
	machines := map[string]standing{}
	for _, b := range d.brokers {
		s := machines[b.machine()]
		s.rank = min(s.rank, ranks[b.ID])
		if _, has := seated[b.ID]; has {
			s.seats++
		}
		if slices.Contains(d.Noisy, b.ID) {
			s.noisy = 1
		}
		if slices.Contains(coordinators, b) {
			s.coordinates = 1
		}
		machines[b.machine()] = s
	}
	for _, slow := range d.Slow {
		if s := machines[slow.Machine]; !slow.Back {
			s.noisy = 1
			machines[slow.Machine] = s
		}
	}
	return machines
}

// apart returns the brokers on machines that have no seat, by id.
func (d *draft) apart() []Broker {
	seated, busy := d.seated(), map[string]bool{}
	for _, b := range d.brokers {
		if _, has := seated[b.ID]; has {
			busy[b.machine()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(d.brokers), func(b Broker) bool { return busy[b.machine()] })
}

// coordinators takes from each zone in turn the broker with the lowest id, away from the seats if it
// can. Clusters grow and shrink at their highest ids, and seats avoid these machines, so groups seldom move.
func (d *draft) coordinators() []Broker {
	brokers := d.apart()
	if len(brokers) < fewestApart {
		brokers = slices.Clone(d.brokers)
	}
	rank := make(map[int32]int, len(brokers)) // within its zone
	inZone := map[string]int{}
	for _, b := range brokers {
		rank[b.ID] = inZone[b.Zone]
		inZone[b.Zone]++
	}
	slices.SortStableFunc(brokers, func(a, b Broker) int { return cmp.Compare(rank[a.ID], rank[b.ID]) })
	return brokers[:min(len(brokers), MaxCoordinators)]
}

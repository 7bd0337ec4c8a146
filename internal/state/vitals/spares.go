package vitals

import (
	"cmp"
	"slices"
)

// noisyGrades is how far above the usual grade of noise a spare is of no use.
const noisyGrades = 2

// rankSpares orders the brokers without a seat. Grades are coarse, so that the order seldom changes.
func rankSpares(reports []Report, slow map[int32]Finding) (spares []Spare) {
	type machine struct {
		troubled bool // one of its brokers is slow, or lately was
		seats    int
	}
	machines := map[string]*machine{}
	var grades []int
	for _, r := range reports {
		m := machines[r.Machine]
		if m == nil {
			m = new(machine)
			machines[r.Machine] = m
		}
		_, isSlow := slow[r.ID]
		m.troubled = m.troubled || isSlow || r.Avoided
		if r.Seat {
			m.seats++
		}
		grades = append(grades, r.Vitals.Noise)
	}
	if len(grades) == 0 {
		return nil
	}

	noisyFrom := lowerThird(grades) + noisyGrades
	seats := filter(reports, func(r Report) bool { return r.Seat && r.isPresent() })
	noisy := func(r Report) bool { return r.Vitals.Noise >= noisyFrom || r.Avoided && !hasRecovered(r, seats) }
	idle := filter(reports, func(r Report) bool { return !r.Seat })
	slices.SortFunc(idle, func(a, b Report) int {
		ma, mb := machines[a.Machine], machines[b.Machine]
		return cmp.Or(
			falseFirst(noisy(a), noisy(b)),
			falseFirst(a.Avoided, b.Avoided),
			falseFirst(ma.troubled, mb.troubled),
			cmp.Compare(ma.seats, mb.seats),
			cmp.Compare(a.Vitals.Noise, b.Vitals.Noise),
			cmp.Compare(a.ID, b.ID),
		)
	})
	for _, r := range idle {
		spares = append(spares, Spare{ID: r.ID, Noisy: noisy(r)})
	}
	return spares
}

// hasRecovered reports whether an avoided broker's last calls as a witness were about as quick as the seats'.
func hasRecovered(r Report, seats []Report) bool {
	for _, signal := range []Signal{Upload, Catalog} {
		own, measured := r.Vitals.Delays[signal]
		usual, known := usualPeak(seats, signal)
		if known && (signal == Upload && !measured || own.PeakMs > limits[signal].beside(usual)) {
			return false
		}
	}
	return true
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

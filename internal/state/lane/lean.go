package lane

// ForReading returns a copy of e that is smaller, but whose lanes cannot be applied if they got offsets.
func (e *BandEntry) ForReading() *BandEntry {
	lean := *e
	for _, id := range e.Band.Lanes() {
		if e.Filled(id) != 0 {
			lean.set(e.Lane(id).ForReading())
		}
	}
	return &lean
}

package record

// A Fingerprint is what is left of a batch once its events are gone. It is short because
// the catalog takes one for every batch, and a batch is often one event. Zero is none.
// It is part of the format of entries: see docs/formats/entry.md.
type Fingerprint uint16

// Fingerprint returns that of d's records, and never zero.
func (d Digest) Fingerprint() Fingerprint {
	return max(Fingerprint(d*digestFactor>>48), 1)
}

// ContentDigest is the Digest that b would have if all its timestamps were zero.
func (b *Batch) ContentDigest() (d Digest) {
	events := b.Events()
	for range b.Count {
		r := events.Next()
		r.Timestamp = 0
		d.Add(r)
	}
	return d
}

package record

import "github.com/zeebo/xxh3"

// A Fingerprint is what is left of a batch once its events are gone, and all that says whose
// they are. It is short because the catalog takes one for every batch, and a batch is often
// one event. Zero is none. It is part of the format of entries: see docs/internals/formats/entry.md.
type Fingerprint uint32

// An Author stands for the user who sent a batch. It is zero where there are no users.
type Author uint32

// AuthorOf returns a user's Author.
func AuthorOf(user string) Author { return Author(xxh3.HashString(user)) }

// Fingerprint returns that of d's records from one author, and never zero.
func (d Digest) Fingerprint(by Author) Fingerprint {
	return max(Fingerprint(d*digestFactor>>32)^Fingerprint(by), 1)
}

// ContentDigest is the Digest that b would have if all its timestamps were zero.
func (b *Batch) ContentDigest() (d Digest) {
	events := b.Events()
	for range b.Count {
		d.AddContent(events.Next())
	}
	return d
}

// AddContent appends a record as if its timestamp were zero.
func (d *Digest) AddContent(r *Record) {
	timeless := *r
	timeless.Timestamp = 0
	d.Add(&timeless)
}

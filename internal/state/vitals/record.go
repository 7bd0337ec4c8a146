package vitals

// Telling a link that has shrunk from a load that has grown. Either fills the link and holds producers back.
// But a grown load would do the same to a successor, and a spare cures a link that has shrunk. See journal/capped-links.md.

import "time"

const (
	// A load has grown if it is grownLoad times the proven one.
	grownLoad = 1.15
	// steadyLoadTime spans the gaps between the bursts that a full link lets through.
	steadyLoadTime = 2 * time.Second
	// recordLife is how long a seat may stay short of its record before that is forgotten. The store may have changed for good.
	recordLife = 2 * time.Minute
)

// Beside the proven time, uploads are as good as ever up to asEver, and worse beyond worseThanEver.
var (
	asEver        = limit{ratio: 1.2, floor: 10}
	worseThanEver = limit{ratio: 1.5, floor: 20}
)

// A record is what a broker has shown that it can carry in its present seat. A successor
// begins with none. So a load that is too much for any broker moves its seat only once.
type record struct {
	// load, in bytes a second, and uploadMs are the means of the recent looks in which it kept up.
	load, uploadMs float64
	provenFor      time.Duration
	missedFor      time.Duration // since the last such look

	steadyLoad float64 // of all recent looks
}

// note takes in one look of a working seat.
func (r *record) note(v Vitals, uploadMs int, load float64, span time.Duration) {
	r.steadyLoad = smooth(r.steadyLoad, load, span, steadyLoadTime)
	// Producers that have just come send what they had held back, which is no load that lasts.
	if v.Newcomer || v.UsualUploadMs == 0 {
		return
	}
	if v.Limited || r.provenFor > 0 && uploadMs > asEver.beside(int(r.uploadMs)) {
		r.missedFor += span
		if r.missedFor >= recordLife {
			*r = record{steadyLoad: r.steadyLoad}
		}
		return
	}
	r.missedFor = 0
	r.provenFor = min(r.provenFor+span, usualLoadTime)
	weight := min(float64(span)/float64(r.provenFor), 1)
	r.load += weight * (load - r.load)
	r.uploadMs += weight * (float64(v.UsualUploadMs) - r.uploadMs)
}

// hasDoneBetter reports whether the seat has carried its present load with much quicker uploads.
func (r *record) hasDoneBetter(uploadMs int) bool {
	return uploadMs > worseThanEver.beside(int(r.uploadMs)) && r.steadyLoad < grownLoad*r.load
}

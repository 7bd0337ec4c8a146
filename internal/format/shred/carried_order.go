package shred

import (
	"bytes"
	"cmp"
	"slices"
)

// Schemas that values carry have no versions, and a fold meets them by partition. Yet the newest one decides
// whether a name may be on a column of text. So the newest is that of the latest event, also if it is an old one that has come back.

// maxReturns is how often a schema may become the newest again. One that comes back more often is in use beside
// others, and then always counts as one of the newest. That bounds the versions of a layout.
const maxReturns = 4

// maxReorderingMs is how much later than another an event may be committed, and still be asked which came first.
const maxReorderingMs = 5 * 60_000

// A Moment is when an event was committed and sent, and where it lies in its database's order.
type Moment struct {
	CommitMs  int64 `json:"commit_ms,omitempty"`
	Timestamp int64 `json:"timestamp,omitempty"`
	Position  int64 `json:"position,omitempty"` // see positionIn
}

// Compare is cmp.Compare for moments. One producer's events reach their partitions in
// different requests, so of two that are close, the later is often committed first.
func (m Moment) Compare(other Moment) int {
	byCommit := cmp.Compare(m.CommitMs, other.CommitMs)
	if max(m.CommitMs-other.CommitMs, other.CommitMs-m.CommitMs) > maxReorderingMs {
		return byCommit
	}
	byPosition := 0
	if m.Position != 0 && other.Position != 0 {
		byPosition = cmp.Compare(m.Position, other.Position)
	}
	return cmp.Or(byPosition, cmp.Compare(m.Timestamp, other.Timestamp), byCommit)
}

// positionIn returns the LSN in Debezium's envelope, or else the connector's time, or 0.
// Those follow the rows, so only the value's end is searched.
func positionIn(value []byte) int64 {
	const searchedBytes = 1 << 10
	end := value[max(len(value)-searchedBytes, 0):]
	for _, name := range [...]string{`"lsn":`, `"ts_ns":`, `"ts_ms":`} {
		rest, found := end, false
		for i := bytes.Index(rest, []byte(name)); i >= 0; i = bytes.Index(rest, []byte(name)) {
			rest, found = rest[i+len(name):], true
		}
		var n number
		if found && n.scan(bytes.TrimLeft(rest, " ")) {
			position, _, _ := n.integer()
			return position
		}
	}
	return 0
}

// IsInUseBesideOthers reports whether p counts as one of the newest for good.
func (p Plan) IsInUseBesideOthers() bool { return p.Returns >= maxReturns }

// newestCarried returns the index of a plan, or -1. Of two that are as new, the later counts.
func newestCarried(plans []Plan) int {
	newest := -1
	for i, p := range plans {
		if p.Type == Connect && (newest < 0 || p.Seen.Compare(plans[newest].Seen) >= 0) {
			newest = i
		}
	}
	return newest
}

// WithCarriedOrder returns l with the moments at which some schemas were seen, if that dates one for the first time or
// makes another the newest. The result must go to Relate.
func (l Layout) WithCarriedOrder(sighted []*Sighted) Layout {
	plans := slices.Clone(l.Plans)
	datesOne := false
	for _, seen := range sighted {
		if seen.Carried == nil {
			continue
		}
		digest := DigestOf(seen.Carried)
		i := slices.IndexFunc(plans, func(p Plan) bool { return bytes.Equal(p.Digest, digest) })
		if i >= 0 && seen.last.Compare(plans[i].Seen) > 0 {
			datesOne = datesOne || plans[i].Seen == Moment{}
			plans[i].Seen = seen.last
		}
	}
	newest := newestCarried(plans)
	hasReturned := newest != newestCarried(l.Plans) && l.Plans[newest].Seen != Moment{} && !plans[newest].IsInUseBesideOthers()
	if !datesOne && !hasReturned {
		return l
	}
	if hasReturned {
		plans[newest].Returns++
	}
	l.Plans = plans
	l.Related = min(l.Related, len(plans)-1)
	return l
}

// noteMoment is for an event that carries seen's schema.
func (seen *Sighted) noteMoment(m Moment) {
	if m.Compare(seen.last) > 0 {
		seen.last = m
	}
}

// sightPlanned notes an event whose schema has a plan. It may be called on nil.
func (v *Survey) sightPlanned(schema carriedSchema, at Moment, isNewest bool) {
	if v == nil || v.OfOldRows {
		return
	}
	digest := schema.plan.Digest
	seen := v.plannedByDigest[string(digest)]
	if seen == nil {
		if v.plannedByDigest == nil {
			v.plannedByDigest = map[string]*Sighted{}
		}
		seen = &Sighted{Carried: schema.text}
		v.plannedByDigest[string(digest)] = seen
		v.planned = append(v.planned, seen)
	}
	seen.noteMoment(at)
	v.mayReorder = v.mayReorder || !isNewest || schema.plan.Seen == Moment{}
}

// reorderedSchemas returns the planned ones, unless all events had the newest.
func (v *Survey) reorderedSchemas() []*Sighted {
	if !v.mayReorder && len(v.carried) == 0 {
		return nil
	}
	return v.planned
}

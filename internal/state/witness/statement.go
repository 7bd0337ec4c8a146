// Package witness keeps what a broker knows of the catalog's last moments, and leaves that in the bucket
// for a restore when the broker outlives its catalog.
//
// The bucket alone cannot tell a segment that never arrived from one that was acknowledged and lost.
// A broker can, in both directions:
//
//   - An entry that it saw committed was committed, so its offsets are never given out again.
//   - Only a term's sequencer commits that term's claims, for as long as their era lasts. So those
//     that it never sent to the catalog were seen by nobody, and their offsets need no hole.
//
// See journal/witnesses.md, and docs/internals/formats/witness.md.
package witness

import (
	"encoding/binary"
	"math"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Statements lie among the checkpoints' objects, and are swept like those that nothing names.
const suffix = ".witness"

var statementFormat = envelope.Format{Tag: "WS", Version: 1}

// IsStatement reports whether an object is one.
func IsStatement(object string) bool {
	return strings.HasPrefix(object, lane.Folder) && strings.HasSuffix(object, suffix)
}

// A Statement is a broker's last word. It is stored only once that broker can commit nothing more.
type Statement struct {
	// Era is the newest that the broker knew of.
	Era cluster.Era
	// LogObject is the revision of the newest log object of keys that it knew to be stored, or zero.
	LogObject catalog.Revision
	// Committed has the newest claim of each band that it saw committed, after an earlier era's if that may have been lost.
	Committed []*lane.BandEntry
	// Terms has the newest term of each band in which it made a claim.
	Terms []Term
}

// A Term is how far its sequencer got with one.
type Term struct {
	Band lane.Band
	Era  cluster.Era
	// Opener and Base are the Term and the Base of its claims.
	Opener, Base lane.Position
	// Sent is the last position that was sent to the catalog, whatever came of that. It is at least Opener.
	Sent lane.Position
}

// LastSent returns a position after which no claim of this term, or of an earlier one, was committed during t's era.
func (t Term) LastSent() lane.Position {
	if t.Sent == t.Opener {
		return t.Base
	}
	return t.Sent
}

// Disproves reports whether a claim cannot have been committed during t's era.
func (t Term) Disproves(claim *lane.BandEntry) bool {
	if claim.Band != t.Band || cluster.Era(claim.Era) != t.Era {
		return false
	}
	unsent := claim.Term == t.Opener && claim.Position > t.Sent
	cut := claim.Term < t.Opener && claim.Position > t.Base
	return unsent || cut
}

// Encode returns the stored form.
func (s *Statement) Encode() []byte {
	b := statementFormat.Begin(nil)
	b = binary.AppendUvarint(b, uint64(s.Era))
	b = binary.AppendUvarint(b, uint64(s.LogObject))
	b = binary.AppendUvarint(b, uint64(len(s.Committed)))
	for _, claim := range s.Committed {
		b = envelope.AppendBytes(b, claim.Encode())
	}
	b = binary.AppendUvarint(b, uint64(len(s.Terms)))
	for _, t := range s.Terms {
		for _, n := range []uint64{uint64(t.Band), uint64(t.Era), uint64(t.Sent), uint64(t.Opener), uint64(t.Base)} {
			b = binary.AppendUvarint(b, n)
		}
	}
	return statementFormat.End(b, 0)
}

// Decode reverses Encode. The Statement aliases data.
func Decode(data []byte) (*Statement, error) {
	payload, err := statementFormat.Open(data)
	if err != nil {
		return nil, err
	}
	r := envelope.NewReader(payload)
	s := &Statement{Era: cluster.Era(r.Uvarint()), LogObject: catalog.Revision(r.AtMost(math.MaxInt64))}
	for range r.Count() {
		claim, err := lane.DecodeBandEntry(r.Bytes())
		if err != nil {
			return nil, err
		}
		s.Committed = append(s.Committed, claim)
	}
	for range r.Count() {
		t := Term{Band: lane.Band(r.AtMost(math.MaxUint32 / lane.BandLanes)), Era: cluster.Era(r.Uvarint())}
		t.Sent = lane.Position(r.AtMost(math.MaxInt64))
		t.Opener = lane.Position(r.AtMost(int64(t.Sent)))
		t.Base = lane.Position(r.AtMost(int64(t.Opener)))
		s.Terms = append(s.Terms, t)
	}
	return s, r.Close()
}

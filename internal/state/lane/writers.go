package lane

// Who writes each lane, for the batches that have no sequence numbers.
//
// Such a batch keeps its order only while its producer uses one broker. When the producer turns to another, its
// earlier batches may still be on their way, and nothing in them says so. Kafka's answer is one leader at a time.
// Here each entry names one writer for each lane and audience, and a batch is stored only through that writer, and
// only if no other has written since the batch arrived. See journal/one-writer-for-each-lane.md.

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"math"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

// The reasons for which Writers.Admit refuses a batch.
var (
	ErrNotWriter = errors.New("another broker writes the partition, or has since the batch arrived")
	// ErrOldConnection is for a lane that has left a broker and come back. The batch may have waited in its
	// socket all that time, and so may any behind it. Only a new connection is known to have none.
	ErrOldConnection = errors.New("another broker has written the partition since this connection did")
)

// An Audience is the clients that are shown the same leaders. A producer stays in one for life, unless it is of NoSuchZone.
type Audience uint64

// NoSuchZone stands for every zone that clients name, and that has had no broker yet.
// When one gets its first, its clients pass to its own audience. No client can name this.
const NoSuchZone = ","

// AudienceOf returns that of a zone, which is empty for clients that name none.
// group is zero, but for clients that are shown other leaders than the rest of their zone.
func AudienceOf(zone string, group uint8) Audience {
	return Audience(crc32.ChecksumIEEE([]byte(zone)))<<8 | Audience(group)
}

// A Writer is the broker through which an audience writes a lane.
//
// Invariant: Others < Since, and Last is zero or at least Since.
type Writer struct {
	Audience Audience
	Lane     ID
	Broker   int32

	Since  Position // the entry in which it became the writer
	Last   Position // its last entry with a batch, or zero
	Others Position // the last entry with a batch of any earlier writer, or zero
}

// Writers are those of one band, in the order of audiences and then of lanes.
// A lane that has had no batch without sequence numbers has none.
type Writers []Writer

// An Arrival is what a broker knew when a batch without sequence numbers reached it.
type Arrival struct {
	Audience Audience
	// Seen is a position that the band had reached by then. No entry up to it has a later batch of the producer.
	Seen Position
	// Routed says that the broker then read the routing, which sends the audience to it for this lane.
	Routed bool
	// Previous is the last entry with a batch of the same connection and lane, if the broker has
	// left that connection unread for a time since. Otherwise it is zero.
	Previous Position
}

func (ws Writers) search(audience Audience, id ID) (at int, found bool) {
	return slices.BinarySearchFunc(ws, Writer{Audience: audience, Lane: id}, compareWriters)
}

func compareWriters(a, b Writer) int {
	return cmp.Or(cmp.Compare(a.Audience, b.Audience), cmp.Compare(a.Lane, b.Lane))
}

// Of returns the broker through which an audience writes a lane, or Nobody.
func (ws Writers) Of(audience Audience, id ID) int32 {
	if at, found := ws.search(audience, id); found {
		return ws[at].Broker
	}
	return Nobody
}

// Take makes a broker a lane's writer from the entry at position p on, if it may be.
func (ws Writers) Take(id ID, broker int32, a Arrival, p Position) {
	at, found := ws.search(a.Audience, id)
	if !found {
		return
	}
	// A routing that was read before the present writer began may be the one that it replaced.
	if w := &ws[at]; w.Broker != broker && a.Routed && a.Seen >= w.Since {
		w.Broker = broker
		w.Since = p
		w.Others = max(w.Others, w.Last)
		w.Last = 0
	}
}

// Admit returns nil if a batch that a broker offers may be stored in the entry at position p, and
// changes ws to what that entry must say. A broker can become the writer by a batch that is refused.
func (ws *Writers) Admit(id ID, broker int32, a Arrival, p Position) error {
	ws.Take(id, broker, a, p)
	at, found := ws.search(a.Audience, id)
	if !found {
		// Nobody has written, so there is nothing to be overtaken by.
		*ws = slices.Insert(*ws, at, Writer{Audience: a.Audience, Lane: id, Broker: broker, Since: p})
	}
	w := &(*ws)[at]
	if w.Broker != broker {
		return ErrNotWriter
	}
	if a.Previous != 0 && w.Others > a.Previous {
		return ErrOldConnection
	}
	// A batch that came while the lane was another's is not let in by a later one that brings the lane here.
	cameToItsWriter := a.Seen >= w.Since || a.Routed || w.Others == 0
	mayBeOvertaken := w.Others > a.Seen
	if !cameToItsWriter || mayBeOvertaken || ws.mayHaveGotItsZone(id, broker, a) {
		return ErrNotWriter
	}
	w.Last = p
	return nil
}

// mayHaveGotItsZone reports whether a batch is of NoSuchZone, and some zone may have begun to write the lane
// through another broker since it arrived. Nothing tells whether that is the zone which its producer names.
func (ws Writers) mayHaveGotItsZone(id ID, broker int32, a Arrival) bool {
	group := uint8(a.Audience)
	if a.Audience != AudienceOf(NoSuchZone, group) {
		return false
	}
	return slices.ContainsFunc(ws, func(w Writer) bool {
		isOfAZone := uint8(w.Audience) == group && w.Audience != a.Audience && w.Audience != AudienceOf("", group)
		// The first writer's beginning is forgotten once another has taken over. It was no later than Others.
		beganSince := w.Others > a.Seen || w.Others == 0 && w.Since > a.Seen && w.Broker != broker
		return w.Lane == id && isOfAZone && beganSince
	})
}

// appendTo encodes the writers of the entry at position p.
func (ws Writers) appendTo(b []byte, p Position) []byte {
	for len(ws) > 0 {
		var lanes uint64
		n := 0
		for ; n < len(ws) && ws[n].Audience == ws[0].Audience; n++ {
			lanes |= 1 << ws[n].Lane.InBand()
		}
		b = binary.AppendUvarint(b, uint64(ws[0].Audience))
		b = binary.AppendUvarint(b, lanes)
		for _, w := range ws[:n] {
			b = binary.AppendUvarint(b, uint64(w.Broker))
			b = binary.AppendUvarint(b, uint64(p-w.Since))
			b = binary.AppendUvarint(b, uint64(p-w.Last))
			b = binary.AppendUvarint(b, uint64(w.Since-w.Others))
		}
		ws = ws[n:]
	}
	return b
}

// readWriters reverses appendTo.
func readWriters(r *envelope.Reader, band Band, p Position) (ws Writers) {
	for r.Len() > 0 {
		audience := Audience(r.Uvarint())
		lanes := r.AtMost(1<<BandLanes - 1)
		if lanes == 0 || len(ws) > 0 && audience <= ws[len(ws)-1].Audience {
			r.Fail()
			return nil
		}
		for i, id := range band.Lanes() {
			if lanes&(1<<i) == 0 {
				continue
			}
			w := Writer{Audience: audience, Lane: id, Broker: int32(r.AtMost(math.MaxInt32))}
			w.Since = p - Position(r.AtMost(int64(p)))
			w.Last = p - Position(r.AtMost(int64(p)))
			w.Others = w.Since - Position(r.AtMost(int64(w.Since)))
			ws = append(ws, w)
		}
	}
	return ws
}

package sequence

// This file is all that a writer and a sequencer know of each other. They exchange one-way
// messages, in order, over a Link. A broker reaches its own sequencer in the same way.
//
//	writer                          sequencer
//	  Join ───────────────────────►   opens a term, if need be
//	       ◄─────────────────────── Welcome
//	  Offer ──────────────────────►   sequences it on its tentative state
//	       ◄─────────────────────── Claim
//	  PUTs the segment, with the claim in its trailer
//	  Report{Stored} ─────────────►   commits, in order
//	       ◄─────────────────────── Result
//
// An offer is one band's blocks in one segment, and is known by that segment's name. It is
// unsettled until it has a Result, or the writer has given it up.
//
// # Late claims and cuts
//
// A writer PUTs each segment once, and never a claim alone. Whenever a claim is not in the
// writer's segment, the sequencer stores it. So a cut asks nothing of writers: the sequencer
// opens a term, claims their offers again, and sends each a new Claim, which replaces the last.
// The writer that caused the cut is Deferred, and is claimed only once it has stored. So is one that is starved.
//
// # Finding the sequencer
//
// For each band a writer keeps the Link and the Term of the Welcome with the highest Term
// (the latest, among equals). It sends offers only there, and only while no Redirect has come
// from there since and that Link has not closed. While a band has unsettled offers:
//
//   - With no sequencer known, it sends Join to the one that routing hints at.
//   - At a Redirect, it sends Join to the broker named, and passes Replace on.
//   - If the Link of its sequencer closes, it dials that broker again, and sends Join.
//   - If the Link of its last Join closes, or either is Silent, it
//     sends Join to its OWN sequencer, with that broker in Replace. That is only a request: a Link
//     that is still open stays in use until a Welcome with a higher Term comes.
//   - A Join is sent again, about every 100 ms, while its reason holds. The sequencer does the backing off.
//   - At every Welcome that it takes, it sends all unsettled offers again, in order, each followed by its Report.
//
// Sending again is safe anywhere and at any time, since the sequencer first looks for the segment
// in the entries since Offer.After. That one rule settles a lost reply, a dead sequencer and a
// commit whose outcome was unknown, so a writer need not search the catalog. To keep After recent,
// a writer that has had no Welcome or Result for a band in a second, and has nothing unsettled
// there, sends Join and waits for the Welcome before it offers.
//
// # Progress
//
// Those steps are quick, but each trusts some other broker. One rule does not: a writer whose stored offers
// have had no commit for longer than the load explains, for whatever reason, sends Insist to its own sequencer.
// That needs only the catalog to take the band. So a writer that reaches the catalog and the store gets on.
//
// # What a producer is told
//
//   - After a Result without Err: topic.ErrNotFound in its Vacated slots. Otherwise the Outcomes of
//     the Claim with the Result's Term, whichever Link brought it. If none did, the offsets in
//     the committed entry, if all batches have some. Otherwise "unknown".
//   - After a Result with Err: topic.ErrNotFound if that is it. "Not written" if it is Unclaimed and
//     the offer was sent just once. Otherwise "unknown".
//   - If the writer gives up (the PUT failed, or time is up), it reports Abandoned. "Not written" if
//     the offer was never sent. Otherwise "unknown": a restore may adopt a claim that never committed.
//
// # Order
//
// One writer's offers to a band are committed in the order in which it first sent them. One that
// has failed, or was abandoned, is never committed after a later one.
//
// A batch with no sequence number must not land behind its successor, which another broker may have written
// since the lane moved. Its offer says what was known at its arrival, and lane.Writers.Admit decides.
//
// While the last writer is busy, its claims would come between that arrival and the offer, and the batch would be refused.
// So the next writer sends Take as the batch arrives. That shuts the last one out, and Taken says how far it had got.
// If either is lost, the batch is judged without them.

import (
	"errors"
	"time"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Nobody is no broker's id.
const Nobody = lane.Nobody

// A Dialer connects a writer to the sequencer of a broker, which may be its own.
type Dialer interface {
	// Dial never blocks. A broker that cannot be reached gives a Link that closes.
	Dial(broker int32, to Receiver) Link
	// RoundTripTimeout is how long a round trip to another broker may take, at the present load. It never blocks.
	RoundTripTimeout() time.Duration
}

// A Link carries a writer's messages to one sequencer. They arrive in order and at most once, and
// after one that is lost none does. The same holds for replies. A Link never reconnects.
// Its methods never block, and may be called from any goroutine, also from the Receiver's.
type Link interface {
	// Send shares the messages with the sequencer: neither side may change them afterwards.
	Send(...Request)
	// Silent reports whether the sequencer has left pings unanswered for longer than the load explains.
	Silent() bool
	// Close may be called more than once.
	Close()
}

// A Receiver takes the replies of one Link. Its methods must not block. They are never called from
// within Dial or a method of the Link. One band's replies come in order, but two bands' may come at once.
type Receiver interface {
	Receive(Reply)
	// Closed is called once, whichever side has closed the Link.
	Closed()
}

// A Request is a *Join, an *Insist, an *Offer, a *Report or a *Take.
type Request interface{ band() lane.Band }

// A Reply is a *Welcome, a *Redirect, a *Stalled, a *Claim, a *Deferred, a *Result or a *Taken.
type Reply interface{ reply() }

// Join asks for a Welcome. A broker that is not the band's sequencer becomes it if the band has
// none, or if that is the one to Replace. Otherwise it answers with a Redirect. If it can do neither yet,
// it answers with Deferred. Joins of one Link that wait together get one answer, which is to the last.
type Join struct {
	Band lane.Band
	// Writer is the same in all Joins of one process, and in no other's.
	Writer string
	// Replace is a broker that has failed this writer or has resigned, or Nobody.
	Replace int32
}

// Insist is a Join that asks to replace whichever broker has the band. Only the writer's own sequencer takes one.
type Insist struct {
	Join
	// Waited is how long the writer has had no commit. The higher the load, the later it insists.
	Waited time.Duration
	// Began is the same in all Insists of one wait.
	Began time.Time
}

// Welcome says that the broker sequences the band, in a term whose opener is committed.
type Welcome struct {
	Band lane.Band
	Term lane.Position
	Head lane.Position // is committed
}

// Redirect says that the broker does not sequence the band, and has forgotten the writer's offers.
// Some may be committed all the same. A writer with nothing unsettled only takes note of To,
// unless the band is handed over soon after its last offer. Then it joins, so that the band gets its closing checkpoint.
type Redirect struct {
	Band    lane.Band
	To      int32 // may be the same broker
	Replace int32 // for the next Join
}

// Stalled says that the sequencer gets nothing through to the catalog or the store. It goes on trying,
// and says so again every so often. Another broker may fare better, so the writer insists until it has a commit.
type Stalled struct{ Band lane.Band }

// MaxOfferBatches bounds the batches of all of an Offer's blocks together, so that its entry fits a transaction.
const MaxOfferBatches = 16384

// An Offer asks for offsets. A segment has at most one for each band.
type Offer struct {
	Band    lane.Band
	Segment string // the name of copy 0
	Broker  int32  // the writer's
	Loss    Loss   // that broker's, as of this sending
	// Era is one that the writer knew before it began the PUT. It is the same each time that the offer is sent.
	Era    cluster.Era
	Blocks []Block // in the order of their lanes, one for each at most

	// Term is that of the Welcome. An offer is ignored if another broker has had the band since.
	Term lane.Position
	// Resent says that the offer has been sent before, on any Link. After is then the highest Head or
	// Position that the writer had from a Welcome or a Result of the band, when it first sent it.
	Resent bool
	After  lane.Position
}

// A Block is one lane's part of an Offer.
type Block struct {
	Lane       lane.ID
	lane.Offer // Block.Segment is the Offer's

	// Unsequenced are the batches that must keep their order without a sequence number.
	Unsequenced []Unsequenced
}

// Unsequenced is what a sequencer must know of one such batch.
type Unsequenced struct {
	Index int32 // among its block's batches
	lane.Arrival
	// Tip, if it is set, is from a Taken that came as the batch arrived. It counts as Seen while its term lasts.
	Tip Tip
}

// A Tip is a band's last entry, committed or not. Nothing up to it changes before a new term begins.
type Tip struct{ Term, Position lane.Position }

// Take asks that the band's next claim name a broker as the writer of some lanes, which are routed to it. It needs no Join.
type Take struct {
	Band   lane.Band
	ID     uint64 // for the Taken
	Broker int32
	Lanes  []lane.ID

	Audience lane.Audience
	Seen     lane.Position // was committed before the routing was read
}

// Taken answers a Take. A broker that is not the band's sequencer sends none.
type Taken struct {
	ID  uint64
	Tip Tip // zero while a term is being opened
}

// Landed tells a band's other writers that some blocks are stored, so that they can read them during the commit.
// It is a hint: the blocks may never be committed.
type Landed struct {
	Object string // the copy that is stored
	Blocks []LandedBlock
}

// A LandedBlock is where one lane's block lies, and its size once decoded.
type LandedBlock struct {
	Lane           lane.ID
	Offset, Length int64
	Bytes          int
}

// A Claim is an offer's place in a term. An offer has at most one in each term, which may be sent twice.
type Claim struct {
	Band    lane.Band
	Segment string
	Term    lane.Position
	// Encoded is what goes into the segment's trailer.
	Encoded []byte
	// Outcomes has one for each batch of each block, in order. They are tentative: no
	// producer may learn of one, not even of a refusal, until a Result names this Term.
	Outcomes []lane.Outcome
}

// Deferred says that no Claim will come soon, so the PUT should not wait: the band is loading, a
// producer is being recalled, a topic is new, or this writer has been slow.
// Without a Segment it answers a Join: the holder has yet to have its turn, or a call to the catalog has failed.
type Deferred struct {
	Band    lane.Band
	Segment string
}

// A Report is all that has become of an offer at its writer. It replaces the last, and is sent at each change.
// But while the segment Carries the newest Claim, there is no need for one until it is Stored.
type Report struct {
	Band    lane.Band
	Segment string

	// Sealed says that the PUT has begun. Carries is then the Term of the Claim in its trailer, or zero.
	Sealed  bool
	Carries lane.Position
	// Stored says that the PUT of Copy has succeeded within the lease, and that the blocks have been read back.
	Stored bool
	Copy   uint8
	// Trailer is where that lies in the segment. It is set with Stored.
	Trailer objstore.Range

	// Withdrawn are the indexes, as in Outcomes, of revoked batches that must not be written. It only grows.
	Withdrawn []int32
	// Rights is the revision of the users and ACLs that allow all the other batches. It is set with Stored, and only rises.
	Rights catalog.Revision

	// Abandoned says that the writer has given the offer up. No Result need follow.
	Abandoned bool
}

// A Result settles an offer.
type Result struct {
	Band    lane.Band
	Segment string

	// Unless Err is set, the catalog holds the offer's claim of this Term, at this Position, naming this Copy.
	Term, Position lane.Position
	Copy           uint8
	// Vacated is nil, or has for each block the slots whose topic is deleted. Nobody reads those.
	Vacated []lane.SlotSet
	// Took is the time of the transaction, or zero if the offer was found committed.
	Took time.Duration

	// Err is ErrOtherEra, ErrSwept, ErrForgotten, ErrUnavailable or topic.ErrNotFound.
	Err error
	// Unclaimed comes with Err if this sending of the offer has had no claim.
	Unclaimed bool
}

var (
	// ErrOtherEra ends an offer whose writer may have another bucket, or whose claims have been judged already.
	ErrOtherEra = errors.New("the catalog was recovered while the segment was being written")
	// ErrSwept ends an offer whose segment is below the horizon.
	ErrSwept = errors.New("the broker stalled for so long that its segment may have been swept")
	// ErrForgotten ends an offer that was sent again too late.
	ErrForgotten = errors.New("the band was trimmed before the commit was confirmed")
	// ErrUnavailable is the outcome of a batch whose producer's state cannot be read, or whose topic
	// the catalog log lacks. It also ends an offer that is malformed, or has waited for too long.
	ErrUnavailable = errors.New("the partition cannot be sequenced now")
	// ErrBehind is the outcome of a batch whose table is too far behind. Its writer should refuse
	// the slot's batches by itself for a second, and not upload them.
	ErrBehind = errors.New("the topic's table is too far behind; check the compactors")
)

// Errors are all that an Outcome or a Result can hold, unwrapped. The index of each is its code
// between brokers, so new ones go at the end.
var Errors = []error{
	nil, lane.ErrOutOfOrder, lane.ErrStaleEpoch, lane.ErrUnknownProducer, lane.ErrUsed, lane.ErrWithdrawn, lane.ErrCrowded, lane.ErrHeld,
	topic.ErrNotFound, ErrOtherEra, ErrSwept, ErrForgotten, ErrUnavailable, ErrBehind, lane.ErrNotWriter, lane.ErrOldConnection,
}

func (j *Join) band() lane.Band   { return j.Band }
func (o *Offer) band() lane.Band  { return o.Band }
func (r *Report) band() lane.Band { return r.Band }
func (t *Take) band() lane.Band   { return t.Band }

func (*Taken) reply()    {}
func (*Welcome) reply()  {}
func (*Redirect) reply() {}
func (*Stalled) reply()  {}
func (*Claim) reply()    {}
func (*Deferred) reply() {}
func (*Result) reply()   {}
func (*Landed) reply()   {}

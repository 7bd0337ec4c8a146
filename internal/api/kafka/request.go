package kafka

import (
	"fmt"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tarnhq/tarn/internal/api/kafka/admission"
	"github.com/tarnhq/tarn/internal/api/kafka/codec"
	"github.com/tarnhq/tarn/internal/stream/ingest"
	"github.com/tarnhq/tarn/internal/stream/intake"
)

// maxListed bounds the topics, partitions, groups and the like in one request, all
// together. An empty name is one byte, and answering it takes a hundred.
const maxListed = 200_000

// A request lives from the reading of its frame to the encoding of its reply.
type request struct {
	api         *api
	version     int16
	correlation int32
	who         *caller
	arrived     time.Time
	behind      bool       // an earlier one was unanswered when its first bytes were seen
	stale       *staleness // nil unless it is an admin's change

	body     []byte
	frame    *codec.Frame          // holds body, unless a handler may keep parts of that
	memory   admission.Reservation // for the frame
	working  admission.Reservation // for decoding and answering it
	changing admission.ChangeTurn
	window   int64 // its share of the connection's window
	held     int   // what it has added to the connection's held memory

	ticket intake.Ticket // of a Produce, until it is written
	stuck  bool          // see awaitIntake

	finished chan struct{} // if not nil, it is closed once the request is finished with

	nextQueued *request // see requestQueue

	busy           time.Duration // the work done for it, if its caller has quotas
	throttleMillis int32

	produce   *produceCall
	turn      *ingest.Turn              // in which a Produce was read, if any
	commit    *commitCall               // of an OffsetCommit that has been begun
	offsets   *kmsg.OffsetFetchResponse // of an OffsetFetch that was carried out ahead of its turn
	keptAhead int                       // what either keeps until its turn
}

var requests = sync.Pool{New: func() any {
	r := &request{produce: &produceCall{done: make(chan struct{}, 1)}}
	r.produce.Done = r.produced
	r.produce.Revoked = r.revoked
	// The intake's limit follows the time of commits. Retries that kept their place in it would shut all others out.
	r.produce.Comparing = r.ticket.Release
	return r
}}

func (r *request) flexible() bool { return r.version >= r.api.firstFlexible }

// parseHeader reads what comes before the body in a frame.
func (r *request) parseHeader(frame []byte, last *caller) error {
	in := codec.NewDecoder(frame[4:], false) // the key and version are known
	r.correlation = in.Int32()
	r.who = last
	if id := in.RawString(); string(id) != last.clientID {
		r.who = last.named(string(id))
	}
	in.Flexible = r.flexible() // the client id keeps its old form in all versions
	in.SkipTags()
	r.body = in.Src
	return in.Err()
}

func (r *request) decoder() codec.Decoder { return codec.NewDecoder(r.body, r.flexible()) }

func (r *request) decode() (kmsg.Request, error) {
	req := r.api.key.Request()
	req.SetVersion(r.version)
	if err := req.ReadFrom(r.body); err != nil {
		return nil, fmt.Errorf("%w: %s version %d: %v", dropMalformed, r.api.key.Name(), r.version, err)
	}
	return req, nil
}

// countThings returns how many things a request lists, at any depth.
func (r *request) countThings() (int, error) {
	in := r.decoder()
	things := r.api.outlines[r.version].Count(&in, maxListed)
	if things > maxListed {
		return 0, fmt.Errorf("%w: a %s lists more than %d things", dropOversized, r.api.key.Name(), maxListed)
	}
	return things, in.Err()
}

func (r *request) dropFrame() {
	if r.frame != nil {
		r.frame.Recycle()
	}
	r.frame = nil
	r.body = nil
}

func (r *request) recycle() {
	r.dropFrame()
	r.memory.Release()
	r.working.Release()
	r.changing.Release()
	if r.finished != nil {
		close(r.finished)
	}
	r.produce.reset()
	*r = request{produce: r.produce}
	requests.Put(r)
}

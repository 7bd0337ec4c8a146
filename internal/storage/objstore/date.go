package objstore

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"time"

	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// Dated runs call, and returns the time on the store's clock at which that was answered. It is the
// one clock that goes on while this machine is frozen. Like an HTTP Date, it counts whole seconds.
//
// Only a PUT that succeeds is dated, and a GET that finds no object. Of several the latest counts.
// The result is zero if the store tells no time, or may have dated a PUT by its start: see Store.ProveDates.
func Dated(ctx context.Context, call func(context.Context) error) (time.Time, error) {
	dates := new(replyDates)
	err := call(context.WithValue(ctx, replyDatesKey{}, dates))
	dates.mu.Lock()
	defer dates.mu.Unlock()
	if dates.lacking {
		return time.Time{}, err
	}
	return dates.latest, err
}

// replyDates travels in the context, so it passes through every Store that wraps another.
type replyDates struct {
	mu      sync.Mutex
	latest  time.Time
	lacking bool // some reply had none
}

type replyDatesKey struct{}

// noteDate takes the date of a reply, which is zero if that had none.
func noteDate(ctx context.Context, date time.Time) {
	dates, wanted := ctx.Value(replyDatesKey{}).(*replyDates)
	if !wanted {
		return
	}
	dates.mu.Lock()
	defer dates.mu.Unlock()
	dates.lacking = dates.lacking || date.IsZero()
	if date.After(dates.latest) {
		dates.latest = date.Truncate(time.Second)
	}
}

// noteReply is noteDate for the outcome of one request to S3.
func (s *S3) noteReply(ctx context.Context, output any, err error) {
	if put, isPut := output.(*s3.PutObjectOutput); isPut && err == nil {
		date, _ := awsmiddleware.GetServerTime(put.ResultMetadata)
		if !s.datesEnds.Load() && priorityOf(ctx) != probing {
			date = time.Time{}
		}
		noteDate(ctx, date)
	}
	reply, answered := errors.AsType[*smithyhttp.ResponseError](err)
	if answered && reply.HTTPStatusCode() == http.StatusNotFound {
		date, _ := http.ParseTime(reply.Response.Header.Get("Date"))
		noteDate(ctx, date)
	}
}

const (
	// trialStall is how long a trial's upload stops before its last byte. Dates count whole seconds.
	trialStall = 3 * time.Second
	// A trial that takes more than trialSlack beyond that may have mistaken a queue for the stall.
	trialSlack   = time.Second
	trialTimeout = time.Minute
	// Trials that settle nothing are repeated ever more rarely.
	minTrialGap = 100 * time.Millisecond
	maxTrialGap = time.Hour
)

// ProveDates implements Store.
func (s *S3) ProveDates(ctx context.Context) {
	for gap := minTrialGap; ; gap = min(4*gap, maxTrialGap) {
		began := time.Now()
		datesEnds, err := s.tryDates(ctx)
		if err != nil {
			gap = min(gap, trialStall) // an outage must not leave the node slow for long
		} else {
			s.datesEnds.Store(datesEnds)
		}
		proven := err == nil && datesEnds && time.Since(began) < trialStall+trialSlack
		if proven || sleep(ctx, gap) != nil {
			return
		}
	}
}

// tryDates reports whether the date of a PUT includes the time for which its upload has stalled.
func (s *S3) tryDates(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, trialTimeout)
	defer cancel()
	name := probeName() // one name, so that one server is likely to date both
	put := func(ctx context.Context) error { return s.Put(asProbe(ctx), name, probeBody[:]) }
	before, err := Dated(ctx, put)
	if err != nil || before.IsZero() {
		return false, err
	}
	after, err := Dated(context.WithValue(ctx, stallKey{}, trialStall), put)
	return after.Sub(before) >= trialStall, err
}

type stallKey struct{}

// bodyOf returns what a PUT of data sends.
func bodyOf(ctx context.Context, data []byte) io.Reader {
	stall, isTrial := ctx.Value(stallKey{}).(time.Duration)
	if !isTrial {
		return bytes.NewReader(data)
	}
	last := len(data) - 1
	wait := emptyReader(func() error { return sleep(ctx, stall) })
	return io.MultiReader(bytes.NewReader(data[:last]), wait, bytes.NewReader(data[last:]))
}

// An emptyReader ends once its function has returned.
type emptyReader func() error

func (r emptyReader) Read([]byte) (int, error) {
	if err := r(); err != nil {
		return 0, err
	}
	return 0, io.EOF
}

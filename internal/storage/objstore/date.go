package objstore

import (
	"context"
	"errors"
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
// The result is zero if the store tells no time.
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
func noteReply(ctx context.Context, output any, err error) {
	if put, isPut := output.(*s3.PutObjectOutput); isPut && err == nil {
		date, _ := awsmiddleware.GetServerTime(put.ResultMetadata)
		noteDate(ctx, date)
	}
	reply, answered := errors.AsType[*smithyhttp.ResponseError](err)
	if answered && reply.HTTPStatusCode() == http.StatusNotFound {
		date, _ := http.ParseTime(reply.Response.Header.Get("Date"))
		noteDate(ctx, date)
	}
}

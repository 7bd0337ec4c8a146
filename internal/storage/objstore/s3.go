package objstore

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// S3Config says where a bucket is.
type S3Config struct {
	// Endpoints are URLs that each serve the whole bucket, in path style.
	// None means the maker's own.
	Endpoints []string
	// Aliases are further names for Endpoints, which are never dialled. See Store.Addresses.
	Aliases []string
	// Bucket is the name of one in S3, or gs://NAME, or abfss://CONTAINER@ACCOUNT.dfs.core.windows.net.
	Bucket string
	Region string

	// LogBuckets are none or three, and Zone is this node's. Only Open looks at them.
	LogBuckets []LogBucketConfig
	Zone       string

	// Without keys, credentials come from the standard chain of the maker's SDK.
	AccessKey, SecretKey string
	// Renew, if set, is asked for temporary keys, and again before they expire.
	Renew func(context.Context) (Keys, error)
	// DialTLS, if set, makes the connections to https endpoints, as for a private CA.
	DialTLS func(ctx context.Context, network, address string) (net.Conn, error)

	Registerer prometheus.Registerer
}

// S3 is a Store on S3, or through another driver on its like at Google or Azure. Every call retries and hedges by itself, and
// fails only when its context ends, when the store refuses it for good, or after
// half a minute (more for a large object) without a success.
type S3 struct {
	addresses []string
	endpoints []*endpoint
	hedger    *hedger
	throttles throttles
	deletes   *deletePace
	unordered bool // it is a log bucket, whose LogStore sorts its listings

	callsSinceTrial atomic.Int64
}

// NewS3 returns a Store for the bucket. It sends no request.
func NewS3(ctx context.Context, cfg S3Config) (*S3, error) {
	endpoints, err := newEndpoints(ctx, cfg)
	if err != nil {
		return nil, err
	}
	s := &S3{addresses: cfg.addresses(), endpoints: endpoints, hedger: newHedger(defaultPolicy, newMetrics(cfg.Registerer))}
	s.deletes = newDeletePace()
	s.hedger.hasConnections = true
	s.reportState(cfg.Registerer)
	return s, nil
}

// Put implements Store. The server checks the body against a checksum.
func (s *S3) Put(ctx context.Context, name string, data []byte) error {
	checksum := s.endpoints[0].client.checksum(data)
	size := int64(len(data))
	choice := choiceOf(ctx, name)
	stored, err := requestAny(ctx, s, OpPut, choice, size, func(ctx context.Context, d driver, name string) (string, error) {
		return name, d.put(ctx, name, data, checksum)
	})
	if err != nil {
		return fmt.Errorf("put %s: %w", name, err)
	}
	choice.stored = stored
	s.hedger.metrics.bytes.WithLabelValues(string(OpPut)).Add(float64(size))
	return nil
}

// ErrUnordered means that the store does not list names in order. Garbage collection and
// the check that a catalog belongs to its bucket both rely on that order.
var ErrUnordered = errors.New("objstore: the listing is not in name order; such a bucket, as for example an S3 directory bucket, can only be one of the --log-buckets")

// checkOrder returns nil if each name of a page comes after the one before, beginning with last.
func checkOrder(last string, page []Object) error {
	for _, o := range page {
		name := o.Name
		if name <= last {
			return fmt.Errorf("%w: %q follows %q", ErrUnordered, name, last)
		}
		last = name
	}
	return nil
}

// List implements Store. It checks a whole page before it yields any of it, since
// a caller may stop at the first name.
func (s *S3) List(ctx context.Context, prefix string) iter.Seq2[Object, error] {
	fetch := func(token *string, last string) (page, error) {
		return request(ctx, s, OpList, prefix, 0, func(ctx context.Context, d driver) (page, error) {
			found, err := d.list(ctx, prefix, token)
			if err != nil {
				return page{}, err
			}
			if err := checkOrder(last, found.objects); err != nil && !s.unordered {
				return page{}, finalError{err}
			}
			return found, nil
		})
	}
	return func(yield func(Object, error) bool) {
		var token *string
		var last string
		for {
			found, err := fetch(token, last)
			if err != nil {
				yield(Object{}, fmt.Errorf("list %s: %w", prefix, err))
				return
			}
			for _, o := range found.objects {
				last = o.Name
				if !yield(o, nil) {
					return
				}
			}
			if found.next == "" {
				return
			}
			token = &found.next
		}
	}
}

// request races send over the endpoints.
func request[T any](ctx context.Context, s *S3, op Op, name string, size int64, send func(context.Context, driver) (T, error)) (T, error) {
	return requestAny(ctx, s, op, onlyName(name), size, func(ctx context.Context, d driver, _ string) (T, error) { return send(ctx, d) })
}

// requestAny is request for attempts that may each have another name.
func requestAny[T any](ctx context.Context, s *S3, op Op, choice *nameChoice, size int64, send func(context.Context, driver, string) (T, error)) (T, error) {
	var none T
	throttle := s.throttles.of(op, choice.names[0])
	ctx, err := throttle.admit(ctx)
	if err != nil {
		return none, err
	}
	s.callsSinceTrial.Add(1)
	contest := &contest{s: s}
	return race(ctx, s.hedger, op, size, func(ctx context.Context, a attempt) (T, error) {
		growStack(0)
		if a.number > 0 {
			if err := throttle.await(ctx); err != nil {
				return none, err
			}
		}
		name := choice.next(s.endpoints)
		if len(choice.names) > 1 {
			a.detours = 0 // the new name is its detour
		}
		entry := contest.enter(a, name)
		value, err := send(ctx, entry.endpoint.client, name)
		throttle.note(err)
		_, final := errors.AsType[finalError](err)
		switch {
		case a.why == whyProbe: // it has no rival
		case err == nil || final:
			contest.win(entry)
		default:
			contest.fail(entry)
		}
		return value, err
	})
}

// growStack gives a new goroutine the stack that the SDK needs, while there is
// next to nothing on it. Otherwise it is copied several times, a hundred frames deep.
//
//go:noinline
func growStack(i int) byte {
	var room [40 << 10]byte
	return room[i]
}

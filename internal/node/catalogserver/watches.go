package catalogserver

// etcd brings a watch that is behind up to date by reading every change since, to any key, while all
// commits wait. So one node with a slow link would stall the whole cluster. Such a watch is ended as if
// its history were compacted, and its node reads its own keys instead. See journal/late-watches.md.

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
)

const (
	// maxWatchLag is how many revisions a watch may be behind. The peak makes so many in a second.
	maxWatchLag = 1000
	// lagCheckPeriod keeps busy watches from contending with commits for the lock on the revision.
	lagCheckPeriod = 250 * time.Millisecond
)

var errWatchLate = errors.New("the watch is too far behind")

// endLateWatches is an interceptor of all streams. It leaves those alone that are not watches.
func (s *server) endLateWatches(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, serve grpc.StreamHandler) error {
	ctx, end := context.WithCancelCause(stream.Context())
	defer end(nil)
	err := serve(service, &punctualStream{ServerStream: stream, ctx: ctx, end: end, revision: s.KV().Rev})
	if errors.Is(context.Cause(ctx), errWatchLate) {
		return rpctypes.ErrGRPCCompacted
	}
	return err
}

// A punctualStream ends its context when a watch begins too far back, or falls so far behind.
type punctualStream struct {
	grpc.ServerStream
	ctx      context.Context
	end      context.CancelCauseFunc
	revision func() int64
	checked  time.Time // by SendMsg
}

func (p *punctualStream) Context() context.Context { return p.ctx }

func (p *punctualStream) RecvMsg(message any) error {
	if err := p.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	request, _ := message.(*pb.WatchRequest)
	return p.endIfLate(request.GetCreateRequest().GetStartRevision())
}

// SendMsg looks afterwards, since a slow link makes it wait.
func (p *punctualStream) SendMsg(message any) error {
	if err := p.ServerStream.SendMsg(message); err != nil {
		return err
	}
	if time.Since(p.checked) < lagCheckPeriod {
		return nil
	}
	p.checked = time.Now()
	response, _ := message.(*pb.WatchResponse)
	return p.endIfLate(response.GetHeader().GetRevision())
}

// endIfLate takes the revision that a watch has reached, or zero for a message that has none.
func (p *punctualStream) endIfLate(reached int64) error {
	if reached > 0 && p.revision()-reached > maxWatchLag {
		p.end(errWatchLate)
	}
	return p.ctx.Err()
}

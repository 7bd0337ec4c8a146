package kafka

// InitProducerId, versions 0 to 5.
//
//   - A producer that has an id already gets a new one, as in Kafka.
//   - A transactional id is refused, with the one error that every client takes as
//     final. This reply has no room for a message; FindCoordinator's has.

import (
	"context"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

func (s *Server) initProducerID(ctx context.Context, who *caller, req *kmsg.InitProducerIDRequest) *kmsg.InitProducerIDResponse {
	resp := &kmsg.InitProducerIDResponse{ProducerID: -1, ProducerEpoch: -1}
	if req.TransactionalID != nil && *req.TransactionalID != "" {
		resp.ErrorCode = errorCode(errTransactions)
		return resp
	}
	if err := who.toStartProducer(); err != nil {
		resp.ErrorCode = errorCode(err)
		return resp
	}
	ctx, cancel := context.WithTimeout(ctx, changeLimit)
	defer cancel()
	id, err := s.cfg.ProducerIDs.Next(ctx)
	if err != nil {
		resp.ErrorCode = kerr.CoordinatorLoadInProgress.Code
		return resp
	}
	resp.ProducerID, resp.ProducerEpoch = int64(id), 0
	return resp
}

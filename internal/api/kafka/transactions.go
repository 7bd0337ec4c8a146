package kafka

import (
	"errors"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/access"
	"github.com/tarnhq/tarn/internal/state/limit"
	"github.com/tarnhq/tarn/internal/state/txn"
)

// transactionVersion is the feature by which clients take a new epoch for each transaction (KIP-890).
const (
	transactionFeature = "transaction.version"
	transactionVersion = 2
)

func (who *caller) onTransactionalID(op access.Operation, name string) error {
	if !who.rights.Allows(op, access.TransactionalID(name)) {
		return kerr.TransactionalIDAuthorizationFailed
	}
	return nil
}

func producerOf(name string, id int64, epoch int16) txn.Caller {
	return txn.Caller{Name: name, Has: txn.Incarnation{ID: record.ProducerID(id), Epoch: epoch}}
}

// transactionCode returns the code of an error from the transaction coordinator. PRODUCER_FENCED came with KIP-588.
func transactionCode(err error, knowsFenced bool) int16 {
	switch {
	case errors.Is(err, kerr.ProducerFenced) && !knowsFenced:
		return kerr.InvalidProducerEpoch.Code
	case errors.Is(err, limit.ErrExceeded) && !errors.Is(err, kerr.InvalidCommitOffsetSize):
		return errorCode(err)
	}
	return groupCode(err)
}

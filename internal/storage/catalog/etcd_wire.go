package catalog

import (
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A keyPrefix translates between Tarn's keys and requests and etcd's.
type keyPrefix string

func (p keyPrefix) key(key string) []byte {
	return append(append(make([]byte, 0, len(p)+len(key)), p...), key...)
}

func (p keyPrefix) bounds(r Range) (key, end []byte) {
	if r.End == "" {
		return p.key(r.Start), nil
	}
	return p.key(r.Start), p.key(r.End)
}

func (p keyPrefix) item(kv *mvccpb.KeyValue) Item {
	return Item{Key: string(kv.Key[len(p):]), Value: kv.Value, Revision: Revision(kv.ModRevision)}
}

func (p keyPrefix) appendItems(items []Item, kvs []*mvccpb.KeyValue) []Item {
	for _, kv := range kvs {
		items = append(items, p.item(kv))
	}
	return items
}

func (p keyPrefix) read(r Range, at Revision) *pb.RequestOp {
	req := &pb.RangeRequest{Revision: int64(at), Limit: int64(r.Limit), KeysOnly: r.KeysOnly}
	req.Key, req.RangeEnd = p.bounds(r)
	if r.Reverse {
		req.SortOrder = pb.RangeRequest_DESCEND
	}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: req}}
}

func (p keyPrefix) compares(conds []Cond) []*pb.Compare {
	out := make([]*pb.Compare, len(conds))
	for i, c := range conds {
		cmp := &pb.Compare{Result: pb.Compare_EQUAL}
		cmp.Key, cmp.RangeEnd = p.bounds(c.keys)
		switch c.kind {
		case condUnchanged, condEmpty:
			// Every key of a range must pass, and only absence has revision zero.
			cmp.Target, cmp.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: int64(c.revision)}
		case condWrittenSince:
			cmp.Target, cmp.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: int64(c.revision) - 1}
		case condUnwrittenAfter:
			cmp.Target, cmp.TargetUnion = pb.Compare_MOD, &pb.Compare_ModRevision{ModRevision: int64(c.revision) + 1}
		case condEqual, condBelow, condAbove:
			cmp.Target, cmp.TargetUnion = pb.Compare_VALUE, &pb.Compare_Value{Value: c.value}
		}
		switch c.kind {
		case condBelow, condUnwrittenAfter:
			cmp.Result = pb.Compare_LESS
		case condAbove, condWrittenSince:
			cmp.Result = pb.Compare_GREATER
		}
		out[i] = cmp
	}
	return out
}

func (p keyPrefix) writes(ops []Op) []*pb.RequestOp {
	out := make([]*pb.RequestOp, len(ops))
	for i, op := range ops {
		key, end := p.bounds(op.keys)
		if op.delete {
			out[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: end}}}
		} else {
			out[i] = &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: op.value}}}
		}
	}
	return out
}

// txn makes each Part a nested transaction, after the writes of Then.
func (p keyPrefix) txn(txn Txn) *pb.TxnRequest {
	req := &pb.TxnRequest{Compare: p.compares(txn.If), Success: p.writes(txn.Then)}
	for _, part := range txn.Parts {
		nested := &pb.TxnRequest{Compare: p.compares(part.If), Success: p.writes(part.Then)}
		if part.Else != (Range{}) {
			nested.Failure = []*pb.RequestOp{p.read(part.Else, Latest)}
		}
		req.Success = append(req.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: nested}})
	}
	return p.linearizable(req)
}

// linearizable gives a request without operations a read to do. etcd would
// otherwise check its conditions against one member's possibly stale state.
func (p keyPrefix) linearizable(req *pb.TxnRequest) *pb.TxnRequest {
	if len(req.Success) == 0 {
		req.Failure = []*pb.RequestOp{p.read(Range{KeysOnly: true}, Latest)}
	}
	return req
}

func (p keyPrefix) result(txn Txn, resp *pb.TxnResponse) Result {
	result := Result{Revision: Revision(resp.Header.Revision), Parts: make([]PartResult, len(txn.Parts))}
	for i, op := range resp.Responses[len(txn.Then):] {
		nested := op.GetResponseTxn()
		result.Parts[i].Applied = nested.Succeeded
		if !nested.Succeeded && len(nested.Responses) > 0 {
			result.Parts[i].Else = p.appendItems(nil, nested.Responses[0].GetResponseRange().Kvs)
		}
	}
	return result
}

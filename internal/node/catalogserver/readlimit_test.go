package catalogserver

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	store "github.com/tarnhq/tarn/internal/storage/catalog"
)

// A reply's count tells how many keys the member has walked over.
func TestAReadWalksNoFurtherThanItsLimit(t *testing.T) {
	const limit = 5
	c := startCluster(t, 1)
	var txn store.Txn
	for n := range 100 {
		txn.Then = append(txn.Then, store.Put(fmt.Sprintf("key/%03d", n), []byte("v")))
	}
	c.commit(txn)
	conn := must(grpc.NewClient(c.members[0].Config.Listen, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	kv := pb.NewKVClient(conn)

	for _, keysOnly := range []bool{false, true} {
		read := &pb.RangeRequest{Key: []byte(store.DefaultPrefix + "key/"), RangeEnd: []byte(store.DefaultPrefix + "key0"), Limit: limit, KeysOnly: keysOnly}
		plain := must(kv.Range(t.Context(), read))
		reply := must(kv.Txn(t.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}))
		page := reply.Responses[0].GetResponseRange()
		if len(page.Kvs) != limit || !page.More || page.Count != limit+1 {
			t.Errorf("keys only %v: got %d keys after walking over %d, more %v; want %d after one more", keysOnly, len(page.Kvs), page.Count, page.More, limit)
		}
		got, want := reply.Header, plain.Header
		if got.ClusterId != want.ClusterId || got.MemberId != want.MemberId || got.RaftTerm != want.RaftTerm || got.Revision != want.Revision {
			t.Errorf("the header is %v; etcd's own is %v", got, want)
		}
	}
}

func TestAMalformedReadIsRefusedAndStopsNoMember(t *testing.T) {
	c := startCluster(t, 1)
	conn := must(grpc.NewClient(c.members[0].Config.Listen, grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()
	for name, read := range map[string]*pb.RangeRequest{
		"no key":                 {},
		"an unknown sort order":  {Key: []byte("key"), SortOrder: 99},
		"an unknown sort target": {Key: []byte("key"), SortTarget: 99},
	} {
		ops := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}
		for _, txn := range []*pb.TxnRequest{{Success: ops}, {Failure: ops}} {
			if _, err := pb.NewKVClient(conn).Txn(t.Context(), txn); status.Code(err) != codes.InvalidArgument {
				t.Errorf("a read with %s got %v", name, err)
			}
		}
	}
}

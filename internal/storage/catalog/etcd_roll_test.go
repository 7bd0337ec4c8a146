package catalog

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestALoneAnswerIsTrustedOnlyIfNothingSpeaksAgainstIt(t *testing.T) {
	const silent, ours, theirs = 0, 1, 2
	for _, c := range []struct {
		lastHeard []uint64 // only the first address answers now
		trusted   bool
	}{
		{[]uint64{ours, silent, silent}, true},
		{[]uint64{ours, ours, theirs}, true},
		{[]uint64{theirs, ours, ours}, false},
		{[]uint64{theirs, ours, silent}, false},
		{[]uint64{theirs, ours, ours, silent}, false},
	} {
		r := roll{}
		for _, id := range c.lastHeard {
			r[new(etcdMember)] = id
		}
		answer := probeAnswer{status: &pb.StatusResponse{Header: &pb.ResponseHeader{ClusterId: c.lastHeard[0]}}}
		if got := len(r.trusted([]probeAnswer{answer})) > 0; got != c.trusted {
			t.Errorf("with %v: trusted is %v", c.lastHeard, got)
		}
	}
}

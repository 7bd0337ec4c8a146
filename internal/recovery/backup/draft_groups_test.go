package backup

import (
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/groupstore"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestAnImageHasAllOfAGroupsNewChunksHoweverMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScene(t)
		n := s.node(false)
		send := func(write groupstore.Write) (catalog.Revision, error) {
			result, err := n.member.Commit(s.ctx, cluster.NoObjects, catalog.Txn{Parts: []catalog.Part{write.Part}})
			return result.Revision, err
		}
		topics := must(topic.Open(s.ctx, s.catalog, s.member, quiet)).Current()
		group, written := must(groupstore.Read(s.ctx, s.catalog, "g")), 0
		for _, commits := range []int{0, 1, 1, 1, 1, 2, 3, 4, 9, 1} {
			for range commits {
				written++
				must(0, group.Offsets.Set(groupstore.Partition{Topic: topics.ByName("t").ID}, groupstore.Offset{At: int64(written)}))
				must(group.Save(topics, 1, send))
			}
			must(0, n.Record(s.ctx))
			if got := len(s.find().Root.In(groupstore.LogKeys)); got != written {
				t.Fatalf("a restore would have %d chunks of %d", got, written)
			}
		}
	})
}

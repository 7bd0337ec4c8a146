package upgrade

import (
	"errors"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// The announcements are spelled out, so that this also pins their formats.
func TestAnUpgradeWaitsForEveryOlderNode(t *testing.T) {
	broker := envelope.Format{Tag: "BR", Version: 1}.Seal
	compactor := envelope.Format{Tag: "CO", Version: 1}.Seal
	for name, try := range map[string]struct {
		key   string
		value []byte
		want  error
	}{
		"an old broker":         {"routes/broker/0000000007", broker([]byte(`{"ID":7,"Host":"h","Port":1}`)), ErrOlderNodes},
		"an old compactor":      {"compactors/c", nil, ErrOlderNodes},
		"an unreadable broker":  {"routes/broker/0000000007", []byte("damaged"), ErrOlderNodes},
		"a broker of level 255": {"routes/broker/0000000007", broker([]byte(`{"ID":7,"MaxLevel":255}`)), nil},
		"such a compactor":      {"compactors/c", compactor([]byte(`{"max_level":255}`)), nil},
	} {
		ctx, cat := t.Context(), catalog.NewMemory()
		member, err := cluster.JoinAt(ctx, cat, objstore.NewMemory(), level.Oldest)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := cat.Commit(ctx, catalog.Txn{Then: []catalog.Op{catalog.Put(try.key, try.value)}}); err != nil {
			t.Fatal(err)
		}
		err = Run(ctx, member)
		raised := member.Level() == level.Newest
		if !errors.Is(err, try.want) || raised != (try.want == nil) {
			t.Errorf("with %s: level %d, and %v", name, member.Level(), err)
		}
	}
}

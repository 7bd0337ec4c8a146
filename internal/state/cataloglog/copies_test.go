package cataloglog

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestAChangeIsConfirmedThoughOneCopyOfItsLogObjectHangs(t *testing.T) {
	for _, second := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := newScene(t)
			n := s.node(false)
			must(0, n.Record(s.Ctx))
			s.Change(n.member)
			n.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
				if strings.HasSuffix(call.Name, catalogLogKind) && strings.Contains(call.Name, copyTag) == second {
					<-ctx.Done()
					return ctx.Err()
				}
				return do()
			})
			if err := n.Record(timeout(t, 2*time.Second)); err != nil {
				t.Error(err)
			}
		})
	}
}

package restore

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tarnhq/tarn/internal/format/level"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

func TestTheAccountOfAnEarlierReleaseSaysThatAnyLastCommitMayBeLost(t *testing.T) {
	for from, want := range map[level.Level]bool{4: true, 5: false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.record()
			makeLogObjectsOfLevel(w.ctx, w.Store, from)
			account := must(Run(w.ctx, w.config(catalog.NewMemory())))
			if strings.Contains(account, "ANY CLIENT'S LAST COMMITS") != want || strings.Contains(account, "no confirmed commit") == want {
				t.Errorf("from level %d:\n%s", from, account)
			}
		})
	}
}

func TestTheAccountNamesTheCommitsThatItsReleaseConfirmedEarly(t *testing.T) {
	for from, want := range map[level.Level]string{5: "KafkaJS's seeks", 6: "commit.durability=catalog"} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t)
			w.record()
			makeLogObjectsOfLevel(w.ctx, w.Store, from)
			if account := must(Run(w.ctx, w.config(catalog.NewMemory()))); !strings.Contains(account, want) {
				t.Errorf("the account from level %d says nothing of %s:\n%s", from, want, account)
			}
		})
	}
}

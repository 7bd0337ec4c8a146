package sim

// What readers and writers are owed around a restore, and around a new era.

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// loseAndRestoreCatalog leaves no node running.
func (w *world) loseAndRestoreCatalog() {
	w.end()
	fresh := catalog.NewMemory()
	must(0, w.restoreInto(fresh))
	w.catalog = fresh
	w.link = fresh
}

// snapshot returns the current one of the committed table, as an engine gets it.
func (l *ledger) snapshot() int64 {
	transport := &http.Transport{DialContext: l.dial}
	defer transport.CloseIdleConnections()
	url := "http://" + anyBroker + ":" + httpPort + "/v1/namespaces/tables/tables/" + ledgerTopic
	response, err := transport.RoundTrip(must(http.NewRequestWithContext(l.t.Context(), http.MethodGet, url, http.NoBody)))
	must(0, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		l.t.Fatalf("loading the table: %s", response.Status)
	}
	var table struct {
		Metadata struct {
			Current int64 `json:"current-snapshot-id"`
		} `json:"metadata"`
	}
	must(0, json.NewDecoder(response.Body).Decode(&table))
	return table.Metadata.Current
}

// delayLogObjects has each PUT of the catalog log take some time.
func (w *world) delayLogObjects(by time.Duration) {
	for _, n := range w.nodes {
		p := n.process()
		p.store.SetHook(func(ctx context.Context, c objstore.Call, do func() error) error {
			isLogObject := c.Op == objstore.OpPut && strings.HasPrefix(c.Name, cataloglog.Folder)
			if isLogObject && !sleep(ctx, by) || p.dead.Load() {
				return errDead
			}
			return do()
		})
	}
}

// showAndLoseACommit loads the table as soon as it has had a commit, loses the catalog, and loads it again.
func (l *ledger) showAndLoseACommit(logObjectsTake time.Duration) error {
	l.write("a=1")
	time.Sleep(30 * time.Second)
	first, before := l.snapshot(), l.root().Commits
	l.delayLogObjects(logObjectsTake)
	l.write("b=1")
	for l.root().Commits == before {
		time.Sleep(time.Millisecond)
	}
	shown := l.snapshot()
	if shown == first {
		l.t.Error("the commit was not shown")
	}

	l.loseAndRestoreCatalog()
	l.restartAll(l.brokers())
	time.Sleep(rejoinTime)
	if restored := l.snapshot(); restored != shown {
		return fmt.Errorf("the table went from snapshot %d to %d", shown, restored)
	}
	return nil
}

func TestARestoreTakesBackNoSnapshotThatWasShown(t *testing.T) {
	withLedger(t, time.Minute, topic.Config{topic.CleanupPolicy: "delete"}, func(l *ledger) {
		if err := l.showAndLoseACommit(2 * time.Second); err != nil {
			l.t.Error(err)
		}
	})
}

// A compactor has the turn to copy entries, and no event gets a claim until a log object of those has the era.
func TestProducersDoNotWaitForACompactorThatDiedAsTheClusterStarted(t *testing.T) {
	for name, stop := range map[string]func(*world){"stopped": (*world).end, "restored": (*world).loseAndRestoreCatalog} {
		t.Run(name, func(t *testing.T) {
			withLedger(t, time.Minute, nil, func(l *ledger) {
				l.write("a=1")
				stop(l.world)
				// Each start that is cut short may leave the turn with a node that has stored nothing.
				for life := time.Second / 2; life < 6*time.Second; life += time.Second / 2 {
					l.restartAll(l.nodes)
					time.Sleep(life)
					l.end()
					l.restartAll(l.brokers())
					l.requireAllListed()
					began := time.Now()
					l.write("a=2")
					if took := time.Since(began); took > 3*time.Second { // in simulated time
						l.t.Errorf("after a life of %v, the first event took %v", life, took)
					}
					l.end()
				}
			})
		})
	}
}

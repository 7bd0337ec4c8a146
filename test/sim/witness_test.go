package sim

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/state/cataloglog"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// withLivingBroker has one that exits when it learns of a restore, and no compactor. The ledger has one event.
func withLivingBroker(t *testing.T, test func(l *ledger, broker *process)) {
	withLedger(t, time.Minute, topic.Config{topic.CleanupPolicy: "delete"}, func(l *ledger) {
		n := l.brokers()[0]
		run := n.run
		n.run = func(ctx context.Context, n *node, p *process) error {
			err := run(ctx, n, p)
			<-ctx.Done()
			return err
		}
		l.end()
		l.restartAll(l.brokers())
		time.Sleep(rejoinTime)
		l.write("a=1")
		time.Sleep(time.Minute)
		test(l, n.process())
	})
}

func (p *process) loseCatalog() {
	p.catalog.SetHook(func(context.Context, catalog.Txn, func() (catalog.Result, error)) (catalog.Result, error) {
		return catalog.Result{}, catalog.ErrUnknown
	})
}

// restoreBesideTheBroker returns once new nodes run on the restored catalog.
func (l *ledger) restoreBesideTheBroker() {
	restored := catalog.NewMemory()
	must(0, l.restoreInto(restored))
	l.end()
	l.catalog = restored
	l.link = restored
	l.restartAll(l.nodes)
	time.Sleep(rejoinTime)
}

func TestALivingBrokerSparesARestoreTheHoleForASegmentThatNeverArrived(t *testing.T) {
	withLivingBroker(t, func(l *ledger, broker *process) {
		clients := []*kgo.Client{l.newClient(), l.newClient()}
		for _, client := range clients {
			must(0, client.ProduceSync(l.t.Context(), &kgo.Record{Topic: ledgerTopic, Key: []byte("b"), Value: []byte("1")}).FirstErr())
		}
		broker.loseCatalog()
		var first atomic.Pointer[string]
		var overtaken atomic.Bool
		broker.store.SetHook(func(ctx context.Context, call objstore.Call, do func() error) error {
			if call.Op != objstore.OpPut || !strings.HasPrefix(call.Name, segment.Folder) {
				return do()
			}
			name, _, _ := segment.ParseName(call.Name)
			if first.CompareAndSwap(nil, &name); *first.Load() == name {
				<-ctx.Done()
				return ctx.Err()
			}
			overtaken.Store(true)
			return do()
		})
		for _, client := range clients {
			client.Produce(l.t.Context(), &kgo.Record{Topic: ledgerTopic, Value: []byte("never acknowledged")}, nil)
			time.Sleep(time.Second)
		}
		for _, client := range clients {
			client.Close()
		}
		if !overtaken.Load() {
			l.t.Fatal("the second segment is not stored")
		}

		l.restoreBesideTheBroker()
		l.write("c=1")
		l.expect(0, "0:a=1 1:b=1 2:b=1 3:c=1")
	})
}

func TestALivingBrokerKeepsTheOffsetsOfALostNewestSegmentFromBeingGivenOutAgain(t *testing.T) {
	t.Run("it is left running", func(t *testing.T) { loseTheNewestSegment(t, false) })
	t.Run("it is stopped first", func(t *testing.T) { loseTheNewestSegment(t, true) })
}

func loseTheNewestSegment(t *testing.T, stopsFirst bool) {
	withLivingBroker(t, func(l *ledger, broker *process) {
		broker.store.SetHook(func(_ context.Context, call objstore.Call, do func() error) error {
			if call.Op == objstore.OpPut && strings.HasPrefix(call.Name, cataloglog.Folder) {
				return objstore.ErrInjected
			}
			return do()
		})
		l.write("b=1")
		broker.loseCatalog()
		must(0, l.store.Memory.Delete(l.t.Context(), segment.CopyNames(l.newestEntry().Segment)...))
		if stopsFirst {
			broker.catalog.SetFaults(catalog.Faults{FailBefore: 1})
			broker.stop()
			<-broker.ended
		}

		l.restoreBesideTheBroker()
		l.write("c=1")
		l.expect(0, "0:a=1 2:c=1")
	})
}

func TestALivingBrokerTellsARestoreOfTheLogObjectsThatAreLost(t *testing.T) {
	withLivingBroker(t, func(l *ledger, broker *process) {
		earlier := l.store.Objects(cataloglog.Folder)
		l.alter(topic.RetentionMs, "-1")
		broker.loseCatalog()
		time.Sleep(10 * time.Second) // for the log objects that are on their way
		for _, logObject := range l.store.Objects(cataloglog.Folder) {
			if !slices.Contains(earlier, logObject) {
				must(0, l.store.Memory.Delete(l.t.Context(), logObject.Name))
			}
		}

		l.restoreBesideTheBroker()
		l.end()
		if !strings.Contains(strings.Join(l.diary, ""), "CONFIRMED CHANGES MAY BE UNDONE") {
			l.t.Error("the account does not tell of it")
		}
	})
}

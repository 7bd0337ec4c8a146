package compactor

import (
	"bytes"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/table/live"
)

// An analyst makes union reads, and cuts every tail into many parts.
type analyst struct {
	*scene
	loader *live.Loader
}

func (s *scene) analyst() *analyst {
	a := &analyst{scene: s}
	var following sync.WaitGroup
	following.Go(func() { _ = s.member.Run(s.t.Context()) }) // as a broker follows the generations
	s.t.Cleanup(following.Wait)
	a.loader = live.New(live.Config{
		Catalog: s.catalog, Store: s.store, Bucket: "tarn", Cluster: s.member, Topics: s.topics,
		MemoryBytes: 64 << 20, DelegateBytes: 1, Logger: slog.Default(),
	})
	return a
}

// ask sends events to every band, and fails unless a union read then has as many as were sent.
func (a *analyst) ask(t *topic.Topic) {
	a.t.Helper()
	for range 10 {
		a.send(t)
	}
	table, err := a.loader.Union(a.t.Context(), t.ID)
	a.must(err)
	metadata, err := iceberg.DecodeMetadata(table.Metadata)
	a.must(err)
	var sent int64
	for _, times := range a.sent[t.ID] {
		sent += int64(len(times))
	}
	if rows := metadata.Current().Summary.Rows; rows != sent {
		a.t.Fatalf("a union read has %d rows of %d", rows, sent)
	}
}

func TestLongLagIsCutShortWhenTheTailOutgrowsAUnionRead(t *testing.T) {
	play(t, 1, func(s *scene) {
		slow := s.create("slow", 3, topic.Config{topic.TableLagMs: "900000"})
		s.start("x")
		s.flow(30*time.Second, slow)
		if s.lag(slow) < 25*time.Second {
			s.t.Fatal("a short tail was folded early")
		}
		large := bytes.Repeat([]byte("x"), 900_000)
		s.valueOf = func(*topic.Topic, int32, record.Offset) []byte { return large }
		for range 60 {
			s.send(slow)
		}
		time.Sleep(20 * time.Second)
		table, err := index.ReadTable(s.t.Context(), s.catalog, slow.ID)
		s.must(err)
		if table.Frontier().Folded(slow.Shares()[0].Lane) == 0 {
			s.t.Error("160 MB are left for union reads to fold")
		}
	})
}

func TestUnionReadsStayWholeWhileCompactorsFail(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			play(t, seed, func(s *scene) {
				s.grace = 5 * time.Second
				wide, a := s.create("wide", 700, nil), s.analyst()
				nodes := []*node{s.startFlaky("c0"), s.startFlaky("c1")}
				for range 15 {
					i, long := s.random.IntN(len(nodes)), time.Duration(s.random.IntN(10))*time.Second
					switch n := nodes[i]; s.random.IntN(3) {
					case 0:
						n.stop()
						nodes[i] = s.startFlaky(fmt.Sprint("c", i))
					case 1:
						n.catalog.CutOff(true)
						time.AfterFunc(long, func() { n.catalog.CutOff(false) })
					default:
						n.stall(long)
					}
					for range 3 {
						a.ask(wide)
						s.flow(time.Second, wide)
					}
				}
				s.caughtUp(2*time.Minute, wide)
			})
		})
	}
}

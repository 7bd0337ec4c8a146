package backup

import (
	"errors"
	"reflect"
	"testing"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

var sampleForks = []Fork{
	{Generation: 130, Ends: map[topic.ID]index.Offsets{{1}: {7, 0}}},
	{Generation: 400, Ends: map[topic.ID]index.Offsets{{1}: {9, 1 << 60, 2}, {2}: {3}}},
}

func TestStoredForksStayReadable(t *testing.T) {
	if got := must(DecodeForks(golden.File(t, "forks.golden", EncodeForks(sampleForks)))); !reflect.DeepEqual(got, sampleForks) {
		t.Errorf("got %+v", got)
	}
}

func TestAStoredForkThatMadePartitionsAgainStaysReadable(t *testing.T) {
	forks := []Fork{{Generation: 130, Ends: sampleForks[0].Ends, Revived: true, RevivedFrom: map[topic.ID]int32{{1}: 1}}}
	if got := must(DecodeForks(golden.File(t, "forks-revived.golden", EncodeForks(forks)))); !reflect.DeepEqual(got, forks) {
		t.Errorf("got %+v", got)
	}
}

func TestForksComeBackFromTheCatalogHoweverLarge(t *testing.T) {
	small := []Fork{{Objects: []string{"tables/a", "tables/b"}}, {Generation: 400, Ends: sampleForks[0].Ends, Holes: map[topic.ID][]Hole{{1}: {{Partition: 1, First: 2, End: 5}}}}}
	stored := golden.File(t, "fork-piece.golden", ForkItems(small)[0].Value)
	if got := must(joinForks([]catalog.Item{{Value: stored}})); !reflect.DeepEqual(got, small) {
		t.Errorf("got %+v", got)
	}

	large := []Fork{{Ends: map[topic.ID]index.Offsets{{1}: make(index.Offsets, 2*forkPieceBytes)}}}
	items := ForkItems(large)
	if got := must(joinForks(items)); len(items) < 2 || !reflect.DeepEqual(got, large) {
		t.Errorf("%d pieces give other forks", len(items))
	}
	if _, err := joinForks(items[:len(items)-1]); !errors.Is(err, envelope.ErrCorrupt) {
		t.Errorf("without the last piece: %v", err)
	}
}

func FuzzDecodeForks(f *testing.F) {
	f.Add(envelope.JSON(sampleForks))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, err := DecodeForks(forksFormat.Seal(payload)); err != nil && !errors.Is(err, envelope.ErrCorrupt) {
			t.Fatal(err)
		}
		if _, err := joinForks([]catalog.Item{{Value: forkPieceFormat.Seal(payload)}}); err != nil && !errors.Is(err, envelope.ErrCorrupt) && !errors.Is(err, envelope.ErrVersion) {
			t.Fatal(err)
		}
	})
}

package damage

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
	"github.com/tarnhq/tarn/internal/dev/s3/s3test"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newVandal has a topic t, and a repair that always says the same.
func newVandal(t *testing.T, repairSays string) (_ *Vandal, broken *[]verify.Promise) {
	cat, store := catalog.NewMemory(), objstore.NewMemory()
	topics := must(topic.Open(t.Context(), cat, must(cluster.Join(t.Context(), cat, store)), slog.New(slog.DiscardHandler)))
	must(topics.Create(t.Context(), topic.Spec{Name: "t", Partitions: 1}))
	broken = new([]verify.Promise)
	return must(New(Config{
		Store: store, Catalog: cat, Every: time.Second, AcceptLoss: true,
		Repair:  func(context.Context, bool) ([]byte, error) { return []byte(repairSays), nil },
		Violate: func(promise verify.Promise, _ string, _ ...any) { *broken = append(*broken, promise) },
		Note:    func(string, ...any) {},
	})), broken
}

// The run has destroyed a segment with the offsets 10 and 11.
func TestHolesMustBeExactlyWhatWasNamedAndDestroyed(t *testing.T) {
	for name, c := range map[string]struct {
		object       string
		first, end   int64
		holes        []int64
		wantViolated bool
	}{
		"all agree":               {"log/a", 10, 12, []int64{10, 11}, false},
		"a hole is not named":     {"log/a", 10, 11, []int64{10, 11}, true},
		"a loss is no hole":       {"log/a", 10, 12, []int64{10}, true},
		"more is given up":        {"log/a", 10, 13, []int64{10, 11, 12}, true},
		"a sound object is named": {"log/b", 10, 12, []int64{10, 11}, true},
	} {
		v, broken := newVandal(t, fmt.Sprintf(`{"lost":[{"topic":"t","first":%d,"end":%d,"object":%q,"accepted":true}]}`, c.first, c.end, c.object))
		v.objects["log/a"] = &victim{kind: Segment, forGood: true, damaged: true}
		entry := &lane.Entry{Block: segment.Ref{Segment: "log/a"}, Runs: [lane.Slots]lane.Run{{First: 10, End: 12}}}
		v.losses.entries["log/a"] = map[string]*lane.Entry{"": entry}
		must(v.repair(t.Context(), true))
		for _, offset := range c.holes {
			v.MayBeHole("t", 0, offset)
		}
		must(v.Conclude(t.Context()))
		if slices.Contains(*broken, ExactLoss) != c.wantViolated {
			t.Errorf("%s: broken are %v", name, *broken)
		}
	}
}

func TestProducersMayBeLostWithASavedTrailerOnlyOnceItsSegmentIsSwept(t *testing.T) {
	const name, saved = "log/8/g00000002-6dc05619b674122d-4.0", "checkpoints/g00000002-6dc05619b674122d-4.0.claims"
	for _, c := range []struct{ swept, damaged, wantViolated bool }{{true, true, false}, {true, false, true}, {false, true, true}} {
		v, broken := newVandal(t, fmt.Sprintf(`{"lost_producers":[{"object":%q}]}`, name))
		if !c.swept {
			must(0, v.config.Store.Put(t.Context(), name, []byte("sound")))
		}
		if c.damaged {
			v.objects[saved] = &victim{kind: Checkpoint, damaged: true, original: []byte("claims")}
		}
		must(v.repair(t.Context(), false))
		if slices.Contains(*broken, ExactLoss) != c.wantViolated {
			t.Errorf("%+v: broken are %v", c, *broken)
		}
	}
}

func TestAnEventWasInAHoleOnlyIfTheDestroyedBytesSaySo(t *testing.T) {
	stored, other := larkfield.ID{Producer: 1, N: 35}, larkfield.ID{Producer: 1, N: 36}
	header := new(larkfield.Source).Make(larkfield.NewFeed(larkfield.Topics(1)[2], 1, 1), stored, 1).Headers[0]
	var event record.Record
	event.Headers.Add(header.Key, header.Value)
	batches := record.NewBuilder(nil, 0)
	batches.Add(&event)
	data := batches.Finish()
	original := segment.Append(nil, &segment.Block{Data: data, Ends: slices.Repeat([]int{len(data)}, lane.Slots)}, segment.Plain)

	v, _ := newVandal(t, "")
	v.objects["log/a"] = &victim{kind: Segment, forGood: true, damaged: true, original: original}
	block := segment.Ref{Segment: "log/a", Length: int64(len(original))}
	v.losses.entries["log/a"] = map[string]*lane.Entry{"": {Block: block, Runs: [lane.Slots]lane.Run{{First: 3, End: 4}}}}
	if v.WasInHole("t", 0, 8, stored) {
		t.Error("it is excused though no reader met a hole")
	}
	v.MayBeHole("t", 0, 3)
	if !v.WasInHole("t", 0, 8, stored) {
		t.Error("it is not found")
	}
	if v.WasInHole("t", 0, 8, other) || v.WasInHole("t", 1, 8, stored) || v.WasInHole("t", 0, 3, stored) {
		t.Error("another event, another partition or an earlier offset is excused")
	}
}

func TestARepairThatNeverFinishesTheJobIsAViolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		v, broken := newVandal(t, `{"violations":1,"unmended":[{"in":"topic t","what":"a manifest"}]}`)
		traffic, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		v.Run(t.Context(), traffic, traffic.Done())
		if !slices.Equal(*broken, []verify.Promise{Repairable}) {
			t.Errorf("broken are %v", *broken)
		}
	})
}

func TestEachHarmReachesAReaderThroughTheProxyAndOnlyOnce(t *testing.T) {
	v, _ := newVandal(t, "")
	address := strings.TrimPrefix(s3test.Start(t, 1).URLs[0], "http://")
	proxy := httptest.NewServer(Proxy(address, func() *Vandal { return v }))
	defer proxy.Close()
	config := objstore.S3Config{
		Endpoints: []string{proxy.URL}, Bucket: s3test.Bucket, Region: "us-east-1", AccessKey: s3test.AccessKey, SecretKey: s3test.SecretKey,
	}
	store, want := must(objstore.NewS3(t.Context(), config)), bytes.Repeat([]byte("event"), 100)
	must(0, store.Put(t.Context(), "log/a", want))
	for _, harm := range harms {
		// A hedged read may be answered by a sound copy.
		for try, harmed := 0, false; !harmed; try++ {
			if try == 10 {
				t.Fatalf("%s does nothing", harm)
			}
			v.mu.Lock()
			v.armed[Segment] = harm
			v.mu.Unlock()
			got, err := store.Get(t.Context(), "log/a", objstore.Whole)
			harmed = err != nil || !bytes.Equal(got, want)
		}
		if got := must(store.Get(t.Context(), "log/a", objstore.Whole)); !bytes.Equal(got, want) {
			t.Errorf("%s has lasted", harm)
		}
	}
}

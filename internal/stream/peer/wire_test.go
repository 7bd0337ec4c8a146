package peer

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/stream/sequence"
	"github.com/tarnhq/tarn/test/golden"
)

// fill sets every field, so that one which a message gains later cannot be left out of its encoding.
func fill(random *rand.Rand, v reflect.Value) {
	bits := random.Uint64() >> random.IntN(64)
	switch {
	case v.CanInt():
		v.SetInt(int64(bits))
	case v.CanUint():
		v.SetUint(bits)
	case v.Kind() == reflect.Bool:
		v.SetBool(bits%2 == 0)
	case v.Kind() == reflect.String:
		v.SetString("log/segment")
	case v.Kind() == reflect.Interface:
		v.Set(reflect.ValueOf(sequence.Errors).Index(random.IntN(len(sequence.Errors))))
	case v.Kind() == reflect.Slice:
		for range random.IntN(4) {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			fill(random, v.Index(v.Len()-1))
		}
	default:
		for i := range v.NumField() {
			fill(random, v.Field(i))
		}
	}
}

func oneOfEach(seed uint64) (messages []any) {
	random := rand.New(rand.NewPCG(seed, 1))
	for _, kind := range kinds {
		m := reflect.New(kind)
		fill(random, m.Elem())
		messages = append(messages, m.Interface())
	}
	return messages
}

func wantRoundTrip(t *testing.T, sent any) {
	t.Helper()
	got, err := decode(appendFrame(nil, sent)[sizeBytes:])
	if err != nil || !reflect.DeepEqual(got, sent) {
		t.Fatalf("sent %+v\ngot %+v: %v", sent, got, err)
	}
}

func TestEveryFieldOfEveryMessageArrives(t *testing.T) {
	for seed := range uint64(300) {
		for _, m := range oneOfEach(seed) {
			wantRoundTrip(t, m)
		}
	}
}

func TestTheEncodingHasNotChanged(t *testing.T) {
	var frames []byte
	for _, m := range slices.Concat(oneOfEach(1), oneOfEach(2)) {
		frames = appendFrame(frames, m)
	}
	golden.Equal(t, "frames-2.golden", frames)
}

func TestAChangedBitIsNoticed(t *testing.T) {
	for _, m := range oneOfEach(1) {
		frame := appendFrame(nil, m)[sizeBytes:]
		for bit := range 8 * len(frame) {
			damaged := slices.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			if _, err := decode(damaged); !errors.Is(err, errMalformed) {
				t.Fatalf("a %T with bit %d changed: %v", m, bit, err)
			}
		}
	}
}

func TestAnErrorNeverArrivesAsSuccess(t *testing.T) {
	for sent, want := range map[error]error{
		fmt.Errorf("slot 3: %w", lane.ErrOutOfOrder): lane.ErrOutOfOrder,
		errors.New("something new"):                  sequence.ErrUnavailable,
	} {
		got, err := decode(appendFrame(nil, &sequence.Result{Err: sent})[sizeBytes:])
		if err != nil || !errors.Is(got.(*sequence.Result).Err, want) {
			t.Errorf("%q arrived as %+v: %v", sent, got, err)
		}
	}
}

func TestTheLargestOfferFitsAndALargerOneIsRefused(t *testing.T) {
	offer := &sequence.Offer{Blocks: make([]sequence.Block, lane.BandLanes)}
	for i := range sequence.MaxOfferBatches {
		far := int64(i%2) * math.MaxInt64
		b := &offer.Blocks[i%lane.BandLanes]
		b.Batches = append(b.Batches, lane.Batch{Producer: record.ProducerID(far), MaxTimestamp: far, Sequence: -1, Count: -1, Epoch: -1})
		b.Unsequenced = append(b.Unsequenced, sequence.Unsequenced{Index: -1, Arrival: lane.Arrival{Audience: math.MaxUint64, Seen: math.MaxUint64, Previous: math.MaxUint64}, Tip: sequence.Tip{Term: math.MaxUint64, Position: math.MaxUint64}})
	}
	wantRoundTrip(t, offer)
	if size := len(appendFrame(nil, offer)); size > maxRequestBytes {
		t.Errorf("it takes %d bytes", size)
	}
	offer.Blocks[0].Batches = append(offer.Blocks[0].Batches, lane.Batch{})
	if _, err := decode(appendFrame(nil, offer)[sizeBytes:]); !errors.Is(err, errMalformed) {
		t.Errorf("with one more batch: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range oneOfEach(3) {
		payload, _ := frameFormat.Open(appendFrame(nil, m)[sizeBytes:])
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if m, err := decode(frameFormat.Seal(payload)); err == nil {
			wantRoundTrip(t, m)
		}
	})
}

// BenchmarkOffer codes and decodes what 600 producers, with one event in a batch, send to a band in one flush.
func BenchmarkOffer(b *testing.B) {
	const batches = 800
	random := rand.New(rand.NewPCG(1, 1))
	offer := &sequence.Offer{Segment: "log/segment", Blocks: make([]sequence.Block, lane.BandLanes)}
	for i := range batches {
		block := &offer.Blocks[i%lane.BandLanes]
		block.Batches = append(block.Batches, lane.Batch{
			Producer: record.ProducerID(random.IntN(600) * 300), MaxTimestamp: 1.8e12 + random.Int64N(100), Sequence: random.Int32N(10_000),
			Count: 1, Fingerprint: record.Fingerprint(random.Uint32()), Slot: lane.Slot(random.IntN(lane.Slots)),
		})
	}
	var frame []byte
	for b.Loop() {
		frame = appendFrame(frame[:0], offer)
		if _, err := decode(frame[sizeBytes:]); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(len(frame))/batches, "B/event")
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batches), "ns/event")
}

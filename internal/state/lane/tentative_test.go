package lane

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/tarnhq/tarn/internal/format/record"
)

func describe(s *State) string {
	return fmt.Sprint(s.Head, s.Clock, s.Ends, s.Producers(), s.encodeHot())
}

// drawOffer has few producers and numbers, so that they start, go on, repeat, resume and change epochs.
func drawOffer(t *rapid.T) *Offer {
	batches := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Batch {
		b := Batch{
			Producer: record.ProducerID(rapid.IntRange(-1, 3).Draw(t, "producer")),
			Epoch:    int16(rapid.IntRange(0, 1).Draw(t, "epoch")),
			Sequence: int32(rapid.IntRange(0, 2).Draw(t, "sequence")),
			Slot:     Slot(rapid.IntRange(0, 2).Draw(t, "slot")),
			Count:    1,
		}
		b.Resumes = b.Producer != record.NoProducer && rapid.Bool().Draw(t, "resumes")
		return b
	}), 0, 12).Draw(t, "batches")
	slices.SortStableFunc(batches, func(a, b Batch) int { return cmp.Compare(a.Slot, b.Slot) })
	return &Offer{Batches: batches}
}

func TestUndoingTentativeEntriesGivesBackTheVeryState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, nowMs := NewState(1), int64(1_700_000_000_000)
		var open []*Tentative
		var before []string
		t.Repeat(map[string]func(*rapid.T){
			"claim": func(t *rapid.T) {
				nowMs += rapid.SampledFrom([]int64{0, 100, 2 * ForgetAfter.Milliseconds()}).Draw(t, "pause")
				before = append(before, describe(s))
				tentative, offer := NewTentative(), drawOffer(t)
				_, want := s.Sequence([]Offer{*offer}, nil, nowMs)
				got := make([]Outcome, len(offer.Batches))
				err := tentative.Apply(s, tentative.Sequence(s, offer, nil, nowMs, got))
				if err != nil || !slices.Equal(got, want) {
					t.Fatalf("got %v and %v, want %v", got, err, want)
				}
				open = append(open, tentative)
			},
			"keep": func(t *rapid.T) {
				if len(open) == 0 {
					t.Skip()
				}
				open[0].Keep()
				open = open[1:]
				before = before[1:]
			},
			"undo": func(t *rapid.T) {
				last := len(open) - 1
				if last < 0 {
					t.Skip()
				}
				open[last].Undo()
				if got := describe(s); got != before[last] {
					t.Fatalf("got %s, want %s", got, before[last])
				}
				open = open[:last]
				before = before[:last]
			},
		})
	})
}

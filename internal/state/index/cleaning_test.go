package index

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/format/hole"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

func TestACompactionIsStaleOnceItsTermsDoNotHold(t *testing.T) {
	for name, c := range map[string]struct {
		setting, value string
		repaired       bool
		want           error
	}{
		"nothing has changed":           {setting: topic.CleanupPolicy, value: "compact,delete"},
		"the topic is not compacted":    {setting: topic.CleanupPolicy, value: "delete", want: ErrStale},
		"the least lag has been raised": {setting: topic.MinCompactionLagMs, value: "1", want: ErrStale},
		"tombstones are kept longer":    {setting: topic.DeleteRetentionMs, value: "86400001", want: ErrStale},
		"the chain has been repaired":   {setting: topic.CleanupPolicy, value: "compact", repaired: true, want: ErrStale},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, reader, names := t.Context(), NewReader(objstore.NewMemory(), 1<<20), 0
			newName := func() string {
				names++
				return fmt.Sprint(names)
			}
			of := &topic.Topic{Partitions: 1, Spans: []topic.Span{{Count: 1}}, Config: topic.Config{topic.CleanupPolicy: "compact"}}
			run := tablefile.Run{End: 9}
			folded := &Proposal{Object: "f", Moves: []Move{{To: 1, Events: 9}}, Info: tablefile.Info{Size: 1, Runs: []tablefile.Run{run}}}
			edit := reader.Edit(of, new(Root), newName)
			must(t, edit.Append(ctx, folded))
			root, err := edit.Write(ctx)
			must(t, err)

			terms := TermsOf(of.Config, Cleaning{})
			of.Config[c.setting] = c.value
			var plan RepairPlan
			if c.repaired {
				plan.Chains = map[Band]RepairedChain{0: {Files: []*Node{folded.file()}, Ends: map[int32]record.Offset{0: 9}}}
			}
			edit, err = reader.Repair(ctx, of, root, newName, plan)
			must(t, err)

			emptied := &Proposal{Object: "g", Replaces: []string{"f"}, Terms: &terms, Dropped: hole.Count(hole.Compacted, 9)}
			emptied.Info.Runs = []tablefile.Run{run.Emptied(hole.Compacted)}
			if _, err := edit.Replace(ctx, emptied); !errors.Is(err, c.want) {
				t.Errorf("a file of a pass: got %v, want %v", err, c.want)
			}
			last := "f"
			if c.want == nil {
				last = "g"
			}
			cleaning := &Cleaning{Clean: Boundary{Offsets: Offsets{9}}}
			if _, err := edit.Rewrite(ctx, &Proposal{Replaces: []string{last}, Rewrite: Cleaned, Terms: &terms, Cleaning: cleaning}); !errors.Is(err, c.want) {
				t.Errorf("the end of a pass: got %v, want %v", err, c.want)
			}
		})
	}
}

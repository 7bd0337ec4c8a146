package damage

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/lab/verify"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// Repairable is broken if something stays damaged, or is called lost, although
	// it can be derived or has been put back.
	Repairable verify.Promise = "repairable"
	// ExactLoss is broken unless the holes are just the offsets that a repair named,
	// and the run has destroyed every one of those.
	ExactLoss verify.Promise = "exact-loss"

	// Once all faults have ended, so many rounds of repair must do, in so much time.
	finalRounds = 8
	timeout     = 8 * time.Minute
)

// underivable finds the names of spills and of starts.
var underivable = regexp.MustCompile(`checkpoints/[\w-]+|tables/[\w/-]+\.starts`)

// An outcome is what the run needs of a repair's line of JSON. See docs/operate/repair.md.
type outcome struct {
	Violations int               `json:"violations"`
	Repaired   []json.RawMessage `json:"mended"`
	Unrepaired []struct {
		In   string `json:"in"`
		What string `json:"what"`
	} `json:"unmended"`
	Lost          []loss `json:"lost"`
	LostProducers []struct {
		Topics   []string `json:"topics"`
		Object   string   `json:"object"`
		Accepted bool     `json:"accepted"`
	} `json:"lost_producers"`
}

// repairForGood returns nil once a repair leaves nothing wrong, and otherwise what
// the last one said.
func (v *Vandal) repairForGood(ctx context.Context) error {
	trouble := v.repairOnce(ctx)
	for round := 1; trouble != nil && round < finalRounds && sleep(ctx, repairPause); round++ {
		if err := v.repairOnce(ctx); err == nil || ctx.Err() == nil {
			trouble = err
		}
	}
	return trouble
}

// repairOnce runs a plain repair, which must do no harm whatever it meets. It then puts
// back or gives up what that could not derive, and returns what is still wrong.
func (v *Vandal) repairOnce(ctx context.Context) error {
	found, err := v.repair(ctx, false)
	if err != nil {
		return err
	}
	needed, hopeless := v.sortOut(found)
	for _, name := range needed {
		if err := v.putBack(ctx, name); err != nil {
			return err
		}
	}
	if hopeless {
		if found, err = v.accept(ctx); err != nil {
			return err
		}
	}
	if len(found.Lost) == 0 || hopeless {
		v.mu.Lock()
		v.doomed = 0
		v.mu.Unlock()
	}
	if found.Violations > 0 {
		return fmt.Errorf("tarn repair leaves %.2000s", fmt.Sprintf("%+v %+v %+v", found.Unrepaired, found.Lost, found.LostProducers))
	}
	return nil
}

func (v *Vandal) repair(ctx context.Context, acceptLoss bool) (*outcome, error) {
	began := time.Now()
	v.setRepairing(began)
	line, err := v.config.Repair(ctx, acceptLoss)
	v.setRepairing(time.Time{})
	v.config.Note("repair: accepting loss: %v, took %v, error: %v, report: %s", acceptLoss, time.Since(began).Round(time.Millisecond), err, line)
	if err != nil {
		return nil, err
	}
	found := new(outcome)
	if err := json.Unmarshal(line, found); err != nil {
		return nil, err
	}
	for _, l := range found.LostProducers {
		if !v.hasDamagedProducersOf(ctx, l.Object) {
			v.config.Violate(ExactLoss, "a repair calls the producers in %s lost, which the run did not damage", l.Object)
		}
	}

	v.mu.Lock()
	defer v.mu.Unlock()
	v.report.Repairs++
	v.report.Repaired += len(found.Repaired)
	for _, l := range found.Lost {
		if l.Accepted && !acceptLoss {
			v.config.Violate(ExactLoss, "a plain repair gave up %+v", l)
		}
		if l.Accepted {
			v.losses.accepted = append(v.losses.accepted, l)
		}
	}
	return found, nil
}

// hasDamagedProducersOf reports whether the run has damaged an object, or all that is left of it.
// Of a segment that has been swept, that is the trailer which the sweep has saved. A repair still names the segment.
func (v *Vandal) hasDamagedProducersOf(ctx context.Context, name string) bool {
	if v.hasDamaged(name) {
		return true
	}
	pointer := lane.Pointer{Trailer: lane.Extent{Object: name}}
	if KindOf(name) != Segment || !v.hasDamaged(pointer.Saved()) {
		return false
	}
	// Other faults may have stopped the store, and only an answer tells.
	for {
		asking, cancel := context.WithTimeout(ctx, callTimeout)
		_, err := v.config.Store.Get(asking, name, objstore.Range{Length: 1})
		cancel()
		if swept := errors.Is(err, objstore.ErrNotFound); swept || err == nil || !sleep(ctx, retryPause) {
			return swept
		}
	}
}

func (v *Vandal) hasDamaged(name string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	target := v.objects[name]
	return target != nil && target.original != nil
}

func (v *Vandal) setRepairing(since time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.repairing = since
}

// sortOut returns the objects that a repair has asked for, and can have back.
// hopeless says that it has also named a loss that can only be accepted.
func (v *Vandal) sortOut(found *outcome) (needed []string, hopeless bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, l := range found.Lost {
		switch target := v.objects[l.Object]; {
		case target == nil || target.original == nil:
		case len(v.destroyedBehind(l.Object)) > 0:
			hopeless = true
		// Damage can land late, so even one that has been put back is put back again.
		case target.kind.holdsEvents() || target.kind == Checkpoint:
			needed = append(needed, l.Object)
		}
	}
	for _, l := range found.LostProducers {
		// Once a repair has gone on without a checkpoint, having it back is no help.
		if target := v.objects[l.Object]; target != nil && target.damaged {
			needed = append(needed, l.Object)
		} else {
			hopeless = true
		}
	}
	// A spill can be derived only while a backup has its entries, and starts while their spare is sound.
	for _, problem := range found.Unrepaired {
		for _, name := range underivable.FindAllString(problem.What, -1) {
			if target := v.objects[name]; target != nil && target.original != nil {
				needed = append(needed, name)
			}
		}
	}
	slices.Sort(needed)
	return slices.Compact(needed), hopeless
}

// accept gives up what was damaged for good. As a prudent operator would, it first
// puts back all that it can, and looks at what would be lost.
func (v *Vandal) accept(ctx context.Context) (*outcome, error) {
	defer v.spare(ctx)()
	for _, name := range v.unrestored() {
		if err := v.putBack(ctx, name); err != nil {
			return nil, err
		}
	}
	announced, err := v.repair(ctx, false)
	if err != nil {
		return nil, err
	}
	needed, hopeless := v.sortOut(announced)
	if len(needed) > 0 || !hopeless {
		return announced, nil
	}

	v.mu.Lock()
	for _, l := range announced.LostProducers {
		v.report.LostProducers++
		for _, topic := range l.Topics {
			v.losses.forgotten[topic] = true
		}
	}
	v.mu.Unlock()

	found, err := v.repair(ctx, true)
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil {
		// It may have made holes before it failed, and said nothing.
		v.losses.unconfirmed = append(v.losses.unconfirmed, announced.Lost...)
	}
	return found, err
}

// spare returns once no more events can get out of reach, until resume is called.
func (v *Vandal) spare(ctx context.Context) (resume func()) {
	v.mu.Lock()
	v.sparing = true
	v.mu.Unlock()
	sleep(ctx, callTimeout) // for the damage that is under way
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		v.sparing = false
	}
}

// unrestored returns the segments and table files that wait to be put back.
func (v *Vandal) unrestored() (names []string) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for name, target := range v.objects {
		if target.damaged && target.kind.holdsEvents() && !target.forGood {
			names = append(names, name)
		}
	}
	return names
}

package damage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A loss is some offsets of a partition that a repair has named.
type loss struct {
	Topic     string `json:"topic"`
	Partition int32  `json:"partition"`
	First     int64  `json:"first"`
	End       int64  `json:"end"`
	Object    string `json:"object"`
	Accepted  bool   `json:"accepted"`
}

// A place is one offset.
type place struct {
	topic     string
	partition int32
	offset    int64
}

type places map[place]bool

func (p places) add(topic string, partition int32, first, end int64) {
	for offset := first; offset < end; offset++ {
		p[place{topic, partition, offset}] = true
	}
}

func placesOf(losses ...loss) places {
	all := places{}
	for _, l := range losses {
		all.add(l.Topic, l.Partition, l.First, l.End)
	}
	return all
}

// outside describes the places of p that are not in q, or returns "".
func (p places) outside(q places) string {
	extra := slices.DeleteFunc(slices.Collect(maps.Keys(p)), func(at place) bool { return q[at] })
	if len(extra) == 0 {
		return ""
	}
	return fmt.Sprintf("%d offsets, such as %d of %s/%d", len(extra), extra[0].offset, extra[0].topic, extra[0].partition)
}

// losses is the evidence about holes.
type losses struct {
	accepted    []loss
	unconfirmed []loss          // announced before a repair that accepted losses and then failed
	missed      places          // what readers and snapshots lacked
	forgotten   map[string]bool // the topics whose producers' state was given up
	// A segment has no offsets, so they are noted as its blocks are committed.
	entries map[string]map[string]*lane.Entry // by segment and catalog key
}

func newLosses() losses {
	return losses{missed: places{}, forgotten: map[string]bool{}, entries: map[string]map[string]*lane.Entry{}}
}

// MayBeHole is for verify.Config. A hole shows before the repair that makes it
// has reported, so it is only noted here, and judged by Conclude.
func (v *Vandal) MayBeHole(topic string, partition int32, offset int64) bool {
	if !v.config.AcceptLoss {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.losses.missed[place{topic, partition, offset}] = true
	return true
}

// MayForget is for verify.Config.
func (v *Vandal) MayForget(topic string) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.losses.forgotten[topic]
}

// followEntries notes every entry until ctx ends.
func (v *Vandal) followEntries(ctx context.Context) {
	note := func(item catalog.Item) {
		entry, err := lane.DecodeBandEntry(item.Value)
		if err != nil || entry.Kind != lane.KindClaim {
			return
		}
		v.mu.Lock()
		defer v.mu.Unlock()
		segment := entry.Object()
		if v.losses.entries[segment] == nil {
			v.losses.entries[segment] = map[string]*lane.Entry{}
		}
		for _, id := range entry.Band.Lanes() {
			if entry.Filled(id) != 0 {
				v.losses.entries[segment][fmt.Sprint(item.Key, "/", id)] = entry.Lane(id).ForReading()
			}
		}
	}
	// Entries stay in the catalog for longer than it takes to repair a broken watch.
	for first := true; first || sleep(ctx, retryPause/10); first = false {
		keys := catalog.Prefix(lane.BandPrefix)
		view, err := v.config.Catalog.Read(ctx, catalog.Latest, keys)
		if err != nil {
			continue
		}
		for _, item := range view.Ranges[0] {
			note(item)
		}
		_ = v.config.Catalog.Watch(ctx, keys, view.Revision, func(changes []catalog.Change) {
			for _, change := range changes {
				note(change.Item)
			}
		})
	}
}

// Conclude judges the holes, once every partition has been read to its end.
func (v *Vandal) Conclude(ctx context.Context) (Report, error) {
	view, err := v.config.Catalog.Read(ctx, catalog.Latest, topic.Keys)
	if err != nil {
		return Report{}, err
	}
	topics, err := topic.NewSet(view.Ranges[0])
	if err != nil {
		return Report{}, err
	}
	v.mu.Lock()
	defer v.mu.Unlock()

	accepted := placesOf(v.losses.accepted...)
	v.report.LostEvents = int64(len(accepted))
	if extra := v.losses.missed.outside(placesOf(slices.Concat(v.losses.accepted, v.losses.unconfirmed)...)); extra != "" {
		v.config.Violate(ExactLoss, "no repair named the hole at %s", extra)
	}
	if extra := accepted.outside(v.losses.missed); extra != "" {
		v.config.Violate(ExactLoss, "a repair gave up %s, and no reader found a hole there", extra)
	}
	byObject := map[string][]loss{}
	for _, l := range slices.Concat(v.losses.accepted, v.losses.unconfirmed) {
		byObject[l.Object] = append(byObject[l.Object], l)
	}
	for name, given := range byObject {
		held := places{}
		for _, destroyed := range v.destroyedBehind(name) {
			// A segment that was folded first left no hole. One that did has been named for it.
			if destroyed != name && v.objects[destroyed].kind == Segment {
				maps.Copy(held, placesOf(byObject[destroyed]...))
				continue
			}
			if err := v.addOffsets(held, destroyed, topics); err != nil {
				return Report{}, fmt.Errorf("%s, as it was before the damage: %w", destroyed, err)
			}
		}
		if extra := placesOf(given...).outside(held); extra != "" {
			v.config.Violate(ExactLoss, "a repair gave up %s, which the run did not destroy in %s", extra, name)
		}
	}
	return v.report, nil
}

// destroyedBehind returns the objects, damaged for good, that a repair may mean by
// the one that it names. That is the object itself. But if a damaged part of an index
// was all that knew a file, or the hole that a segment left, a repair can only name that part.
func (v *Vandal) destroyedBehind(named string) (objects []string) {
	switch target := v.objects[named]; {
	case target == nil || !target.damaged:
	case target.forGood:
		objects = append(objects, named)
	case target.kind == IndexHead || target.kind == IndexPage:
		table, _, _ := strings.Cut(named, "/index/")
		for name, other := range v.objects {
			related := other.kind == Segment || strings.HasPrefix(name, table+"/")
			if other.forGood && other.damaged && related {
				objects = append(objects, name)
			}
		}
	}
	return objects
}

// addOffsets adds those that a segment or a table file held.
func (v *Vandal) addOffsets(held places, name string, topics *topic.Set) error {
	for _, entry := range v.losses.entries[name] {
		for _, tenant := range topics.Tenants(entry.Lane) {
			for partition, slot := range tenant.Partitions() {
				held.add(tenant.Topic.Name, partition, int64(entry.Runs[slot].First), int64(entry.Runs[slot].End))
			}
		}
	}
	for _, t := range topics.All() {
		if !strings.HasPrefix(name, "tables/"+t.ID.String()+"/") {
			continue
		}
		original := v.objects[name].original
		info, err := tablefile.Describe(original, int64(len(original)))
		if err != nil {
			return err
		}
		for _, run := range info.Runs {
			held.add(t.Name, run.Partition, int64(run.First), int64(run.End))
		}
	}
	return nil
}

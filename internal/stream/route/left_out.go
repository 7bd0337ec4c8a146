package route

// Brokers that run, and are left out of the routing as if they had stopped, so that
// lanes, groups and requests for Metadata all leave them: the drained and the slow.

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tarnhq/tarn/internal/state/vitals"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// SetDrained says which brokers an operator has drained.
func (r *Router) SetDrained(drained func(broker int32) bool) {
	r.observing.Lock()
	defer r.observing.Unlock()
	r.drained = drained
	r.observe(r.items)
}

// Slow returns the brokers that have lost a seat for being slow and are not spares again yet, by id.
func (r *Router) Slow() map[int32]vitals.Finding {
	v := r.view.Load()
	slow := v.seating.leftOut()
	maps.DeleteFunc(slow, func(id int32, _ vitals.Finding) bool { return !v.avoids(id) })
	return slow
}

// ReadSlow is Router.Slow for a program that has none.
func ReadSlow(ctx context.Context, cat catalog.Reader) (map[int32]vitals.Finding, error) {
	found, err := cat.Read(ctx, catalog.Latest, catalog.Key(seatingKey))
	if err != nil {
		return nil, fmt.Errorf("reading the cells: %w", err)
	}
	item, _ := decodeItem(found.First(0)) // brokers take damaged cells for none too
	return item.seating.leftOut(), nil
}

// follow is the mirror's OnChange.
func (r *Router) follow(items []catalog.Item) {
	r.observing.Lock()
	defer r.observing.Unlock()
	r.items = r.decode(items)
	r.observe(r.items)
}

// mostSlow is how many of the running brokers may be left out for being slow.
func mostSlow(running int) int { return max(running/brokersPerSlow, 1) }

// leaveOut takes the drained and the slow brokers out of v. If that is all of them, the slow stay, and then the drained too.
func (v *view) leaveOut(drained func(int32) bool) {
	v.avoided = map[int32]bool{}
	findings := v.seating.leftOut()
	slow := slices.DeleteFunc(slices.Clone(v.members), func(b Broker) bool {
		_, found := findings[b.ID]
		return !found
	})
	// When healthy brokers die, the least slow are needed again.
	// So only the slowest stay out, as many as mostSlow allows of those that run now.
	slices.SortStableFunc(slow, func(a, b Broker) int { return cmp.Compare(findings[b.ID].DelayMs, findings[a.ID].DelayMs) })
	slow = slow[:min(len(slow), mostSlow(len(v.members)))]
	isSlow := func(id int32) bool { return slices.ContainsFunc(slow, func(b Broker) bool { return b.ID == id }) }
	for _, isOut := range []func(int32) bool{drained, isSlow} {
		if !slices.ContainsFunc(v.members, func(b Broker) bool { return !isOut(b.ID) }) {
			continue
		}
		for _, b := range v.members {
			if isOut(b.ID) {
				v.avoided[b.ID] = true
			}
		}
		v.members = slices.DeleteFunc(v.members, func(b Broker) bool { return v.avoided[b.ID] })
	}
}

func (v *view) avoids(broker int32) bool { return v.avoided[broker] }

// Avoided reports whether this broker runs, but is left out of the routing.
func (r *Router) Avoided() bool { return r.view.Load().avoids(r.cfg.Self.ID) }

// Find returns the broker with an id, if it runs. It may be avoided, or on its way out.
func (r *Router) Find(id int32) (_ Broker, running bool) {
	latest := r.news.Load()
	for _, b := range slices.Concat(latest.running, latest.leaving) {
		if b.ID == id {
			return b, true
		}
	}
	return Broker{}, false
}

// Running returns the brokers that the catalog lists, avoided ones too, by id. The caller must not change the slice.
func (r *Router) Running() []Broker {
	return r.news.Load().running
}

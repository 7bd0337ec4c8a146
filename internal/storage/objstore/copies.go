package objstore

import (
	"context"
	"slices"
	"sync"
)

// PutAny stores data under any of several names, and returns the index of one that has it.
// Others may get it too, now or later, so the caller must have those removed.
//
// An object's name decides which part of the store holds it. If that part hangs, so
// does every attempt under that name. Here each hedge and retry takes another.
// A Store that makes only one attempt uses the first name.
func PutAny(ctx context.Context, s Store, names []string, data []byte) (int, error) {
	choice := &nameChoice{names: names, stored: names[0]}
	err := s.Put(context.WithValue(ctx, nameChoiceKey{}, choice), names[0], data)
	return slices.Index(names, choice.stored), err
}

// A nameChoice travels in the context, so it passes through every Store that wraps another.
type nameChoice struct {
	names  []string
	stored string // set when the call has succeeded
	// standIn, if set, is the name for the first hedge of a GET.
	standIn string

	mu    sync.Mutex
	taken int
	homes []int // of the names that have been tried
}

type nameChoiceKey struct{}

// choiceOf returns the names that a PUT may use.
func choiceOf(ctx context.Context, name string) *nameChoice {
	choice, _ := ctx.Value(nameChoiceKey{}).(*nameChoice)
	if choice == nil || choice.names[0] != name {
		return onlyName(name)
	}
	return choice
}

func onlyName(name string) *nameChoice { return &nameChoice{names: []string{name}} }

// next returns the name for one more attempt. If it can, it passes over those
// whose endpoint is avoided, or has been tried.
func (c *nameChoice) next(endpoints []*endpoint) string {
	if len(c.names) == 1 {
		return c.names[0]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for skipped := range c.names {
		at := home(c.names[(c.taken+skipped)%len(c.names)], len(endpoints))
		if !endpoints[at].avoided() && !slices.Contains(c.homes, at) {
			c.homes = append(c.homes, at)
			c.taken += skipped
			break
		}
	}
	name := c.names[c.taken%len(c.names)]
	c.taken++
	return name
}

// OrCopies lets a GET that is late turn to another copy that PutAny may have left. A part of the store that stalls
// now and then is never avoided, and would hold up every attempt under the one name. others returns the
// names in the order of PutAny. The caller must check what it gets, since such a name may hold anything.
func OrCopies(ctx context.Context, others func(name string) []string) context.Context {
	return context.WithValue(ctx, othersKey{}, others)
}

type othersKey struct{}

// withStandIn is onlyName for a GET. Its stand-in is the name that the PUT's eager hedge has most likely taken.
func withStandIn(ctx context.Context, name string, endpoints int) *nameChoice {
	choice := onlyName(name)
	others, _ := ctx.Value(othersKey{}).(func(string) []string)
	if others == nil {
		return choice
	}
	own := home(name, endpoints)
	for _, other := range others(name) {
		if endpoints == 1 || home(other, endpoints) != own {
			choice.standIn = other
			break
		}
	}
	return choice
}

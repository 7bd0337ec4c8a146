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
// does every attempt under that name. Here each twin, hedge and retry takes another.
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

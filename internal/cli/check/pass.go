package check

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/tarnhq/tarn/internal/recovery/inspect"
	"github.com/tarnhq/tarn/internal/state/topic"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// maxPasses bounds how often a part of the audit is overtaken by the cluster.
const maxPasses = 8

// A finding is a Violation, with the topic that it is about, if any.
type finding struct {
	Violation
	topic topic.ID
}

// names reports whether f is about a catalog key, and not about one that begins the same.
func (f finding) names(key string) bool {
	return strings.Contains(f.What, key+":") || strings.Contains(f.What, strconv.Quote(key))
}

// A pass is one attempt at a part of the audit. It reads the catalog afresh.
type pass struct {
	*audit

	own      sync.Mutex
	expected inspect.Expectations
	namedBy  map[string]subject
	suspects map[string]subject // objects that the store did not have
	blocked  bool               // by a suspect, which names others
	tally    Report
}

// settle repeats a part of the audit until its suspects are convicted or cleared.
func (a *audit) settle(ctx context.Context, s subject, part func(context.Context, *pass) error) error {
	var suspects map[string]subject
	thorough := false // an earlier pass saw all that was named in its time
	for range maxPasses {
		p := &pass{audit: a, expected: inspect.Expectations{}, namedBy: map[string]subject{}, suspects: map[string]subject{}}
		err := p.judge(s, part(ctx, p))
		if errors.Is(err, catalog.ErrCompacted) {
			continue
		} else if err != nil {
			return fmt.Errorf("%s: %w", s.name, err)
		}
		unsettled := false
		for object, by := range p.suspects {
			if _, again := suspects[object]; again {
				a.violate(by, "%s is named, but is not in the bucket", object)
			} else {
				unsettled = true
			}
		}
		if !unsettled || thorough && !p.blocked {
			a.mu.Lock()
			defer a.mu.Unlock()
			for object := range p.expected {
				a.named[object] = true
			}
			a.report.add(&p.tally)
			return nil
		}
		suspects, thorough = p.suspects, !p.blocked
	}
	return fmt.Errorf("%s changed too fast to be read, %d times; try again", s.name, maxPasses)
}

func (a *audit) violate(s subject, format string, args ...any) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.findings[finding{Violation{s.name, fmt.Sprintf(format, args...)}, s.topic}] = true
}

// judge takes the error that ended some reading of metadata. It returns only
// those that say nothing about the cluster's data.
func (p *pass) judge(s subject, err error) error {
	if _, missing := errors.AsType[inspect.MissingError](err); missing {
		p.own.Lock()
		p.blocked = true
		p.own.Unlock()
	}
	return p.judgeLeaf(s, err)
}

// judgeLeaf is judge for an object that names no others.
func (p *pass) judgeLeaf(s subject, err error) error {
	if missing, ok := errors.AsType[inspect.MissingError](err); ok {
		p.own.Lock()
		defer p.own.Unlock()
		p.suspects[missing.Object] = s
	} else if inspect.Unreachable(err) {
		return err
	} else if err != nil {
		p.violate(s, "%v", err)
	}
	return nil
}

func (p *pass) expect(by subject, object string, c inspect.Expectation) {
	p.own.Lock()
	defer p.own.Unlock()
	p.expected.Add(object, c)
	p.namedBy[object] = by
}

// witness reports what a verifier sees under a subject.
func (p *pass) witness(s subject) inspect.Witness {
	return inspect.Witness{
		Named: func(object string, c inspect.Expectation) { p.expect(s, object, c) },
		Wrong: func(format string, args ...any) { p.violate(s, format, args...) },
	}
}

func (p *pass) count(more Report) {
	p.own.Lock()
	defer p.own.Unlock()
	p.tally.add(&more)
}

// holdAgainstListing checks the expected objects against a listing of their folders.
func (p *pass) holdAgainstListing(ctx context.Context, folders ...string) error {
	faults, err := p.expected.Against(ctx, p.Store, folders...)
	for object, fault := range faults {
		err = errors.Join(err, p.judgeLeaf(p.namedBy[object], fault))
	}
	return err
}

// confirmed returns what read does, with steady reads if it takes those.
func confirmed[T any](ctx context.Context, read func(context.Context) (T, error)) (result T, _ error) {
	err := inspect.Confirm(ctx, func(ctx context.Context) (err error) {
		result, err = read(ctx)
		return err
	})
	return result, err
}

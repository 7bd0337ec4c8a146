package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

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

// A pass is one attempt at a part of the audit. It reads the catalog afresh.
type pass struct {
	*audit

	own      sync.Mutex
	claims   map[string]claim
	suspects map[string]subject // objects that the store did not have
	blocked  bool               // by a suspect, which names others
	tally    Report
}

// A claim says that an object exists, with at least or exactly a size.
type claim struct {
	by    subject
	size  int64
	exact bool
}

// settle repeats a part of the audit until its suspects are convicted or cleared.
func (a *audit) settle(ctx context.Context, s subject, part func(context.Context, *pass) error) error {
	var suspects map[string]subject
	thorough := false // an earlier pass saw all that was named in its time
	for range maxPasses {
		p := &pass{audit: a, claims: map[string]claim{}, suspects: map[string]subject{}}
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
			for object := range p.claims {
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
	if _, missing := errors.AsType[missingError](err); missing {
		p.own.Lock()
		p.blocked = true
		p.own.Unlock()
	}
	return p.judgeLeaf(s, err)
}

// judgeLeaf is judge for an object that names no others.
func (p *pass) judgeLeaf(s subject, err error) error {
	if missing, ok := errors.AsType[missingError](err); ok {
		p.own.Lock()
		defer p.own.Unlock()
		p.suspects[missing.object] = s
	} else if unreachable(err) {
		return err
	} else if err != nil {
		p.violate(s, "%v", err)
	}
	return nil
}

func (p *pass) claim(object string, c claim) {
	p.own.Lock()
	defer p.own.Unlock()
	if old, ok := p.claims[object]; !ok || !old.exact && (c.exact || c.size > old.size) {
		p.claims[object] = c
	}
}

func (p *pass) count(more Report) {
	p.own.Lock()
	defer p.own.Unlock()
	p.tally.add(&more)
}

// inspect holds the claims against a listing of the folders that they are in.
func (p *pass) inspect(ctx context.Context, folders ...string) error {
	open := maps.Clone(p.claims)
	for _, folder := range folders {
		for object, err := range p.Store.List(ctx, folder) {
			if err != nil {
				return err
			}
			if c := open[object.Name]; object.Size < c.size || c.exact && object.Size != c.size {
				p.violate(c.by, "%s has %d bytes, but is named with %d", object.Name, object.Size, c.size)
			}
			delete(open, object.Name)
		}
	}
	for object, c := range open {
		p.suspects[object] = c.by
	}
	return nil
}

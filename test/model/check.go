package model

import (
	"errors"
	"fmt"
)

func (l *log) events() (all events) {
	for _, e := range l.all() {
		for lane, added := range e.adds {
			if added != noBatch {
				all[lane][e.starts[lane]] = added
			}
		}
	}
	return all
}

// check returns the promise that s breaks, if any.
func (m Model) check(s *state) error {
	if s.restore.listed {
		if err := s.checkShown(s.restore.found); err != nil {
			return fmt.Errorf("the restore beside the cluster %w", err)
		}
	}
	if !s.eras.unverified {
		if err := s.checkLog(&s.catalog.log); err != nil {
			return fmt.Errorf("the catalog %w", err)
		}
	}
	if s.eras.sealed && !s.eras.rolledBack {
		return errors.New("a catalog that has lost nothing is sealed")
	}

	rebuilt := m.rebuild(s)
	for _, e := range rebuilt.all()[s.logObject.head:] {
		if e.kind == claimed && s.segments[e.of].old && s.logObject.horizon {
			return errors.New("a restore names a segment that the sweep may delete")
		}
	}
	if err := s.checkLog(&rebuilt); err != nil {
		return fmt.Errorf("a restore %w", err)
	}
	return nil
}

func (s *state) checkShown(has events) error {
	for lane := range lanes {
		for offset, shown := range s.shown[lane] {
			if shown != noBatch && has[lane][offset] != shown {
				return fmt.Errorf("has %v at offset %d of lane %d, where %v was shown", has[lane][offset], offset, lane, shown)
			}
		}
	}
	return nil
}

func (s *state) checkLog(l *log) error {
	var before band
	for _, e := range l.all() {
		switch {
		case e.kind != claimed:
		case e.starts != before.ends:
			return errors.New("has offsets that do not follow on")
		case e.adds[0] != noBatch && e.adds[0] != before.newest+1:
			return errors.New("has an idempotent batch twice, or out of order")
		case e.adds[1] == plain && before.ends[1] > 0:
			return errors.New("has a batch twice that was sent once")
		case e.adds[1] == plain && s.refused:
			return errors.New("has a batch whose producer was told that it was not written")
		case !s.segments[e.of].copies[e.copy].landed:
			return errors.New("names an object that is not in the bucket")
		}
		before.apply(e)
	}
	return s.checkShown(l.events())
}

package sequence

// A restore could not tell whose events a claim has, unless the catalog log has their topic. So a new slot gets no claim until then.

import (
	"context"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/state/lane"
	"github.com/tarnhq/tarn/internal/state/topic"
)

// prepareTopics reports whether each of some slots is recorded or vacated, and otherwise sees to it that it will be.
func (t *tenure) prepareTopics(l *laneState, slots lane.SlotSet) bool {
	if slots&^l.recorded == 0 {
		return true
	}
	topics, catalogLog := t.s.cfg.Topics.Current(), t.s.cfg.CatalogLog
	for _, tenant := range topics.Tenants(l.id) {
		if catalogLog == nil || catalogLog.HasTopic(lastChange(topics, tenant)) {
			l.recorded |= tenant.Slots()
		}
	}
	if slots&^(l.recorded|topics.Unclaimed(l.id)) == 0 {
		l.unrecordedSince = time.Time{}
		return true
	}
	if l.unrecordedSince.IsZero() {
		l.unrecordedSince = time.Now()
	}
	if l.awaitingTopics {
		return false
	}
	l.awaitingTopics = true
	t.spawn(func(ctx context.Context) func() {
		recorded, err := t.s.awaitTopics(ctx, l.id)
		if ctx.Err() == nil && t.s.topicFailures.Persists(err) {
			t.s.warn("the catalog log lacks a new topic; refusing its batches", "lane", l.id, "error", err)
		}
		if slots&^recorded != 0 {
			_ = backoff.Sleep(ctx, maxRetry)
		}
		return func() {
			l.awaitingTopics = false
			l.recorded |= recorded
			if err == nil {
				l.unrecordedSince = time.Time{}
			}
		}
	})
	return false
}

// awaitTopics returns the slots of a lane whose topics the catalog log has.
func (s *Sequencer) awaitTopics(ctx context.Context, id lane.ID) (recorded lane.SlotSet, _ error) {
	ctx, cancel := context.WithTimeout(ctx, s.storeTimeout())
	defer cancel()
	// The writer may know of a topic that this broker does not.
	if err := s.cfg.Topics.Sync(ctx); err != nil {
		return 0, err
	}
	topics := s.cfg.Topics.Current()
	for _, tenant := range topics.Tenants(id) {
		if s.cfg.CatalogLog != nil {
			if err := s.cfg.CatalogLog.AwaitTopic(ctx, lastChange(topics, tenant)); err != nil {
				return recorded, err
			}
		}
		recorded |= tenant.Slots()
	}
	return recorded, nil
}

// isDead reports whether a band has no topic, and can never get one.
func isDead(topics *topic.Set, band lane.Band) bool {
	for _, id := range band.Lanes() {
		if !topics.Dead(id) {
			return false
		}
	}
	return true
}

func lastChange(topics *topic.Set, tenant topic.Tenant) topic.Change {
	return topic.Change{Name: tenant.Topic.Name, Revision: topics.Revision(tenant.Topic)}
}

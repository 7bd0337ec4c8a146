package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"
)

// consoleGroups begin the names that Kafka's console consumer makes up. The guide leaves those groups behind.
const consoleGroups = "console-consumer-"

func (c *comparison) compareGroups(ctx context.Context) error {
	groups, err := c.old.admin.ListGroups(ctx)
	if err != nil {
		return fmt.Errorf("the old cluster's groups: %w", err)
	}
	c.groups = len(groups)
	if c.old.mayMissGroups(ctx) {
		c.differ("this user needs Describe on the old cluster, which otherwise leaves groups out of its list")
	}
	// MirrorMaker leaves on Tarn the offsets of a group that the old cluster has deleted.
	onTarn, err := c.tarn.admin.ListGroups(ctx)
	if err != nil {
		return fmt.Errorf("the groups on Tarn: %w", err)
	}
	if c.tarn.mayMissGroups(ctx) {
		c.differ("this user needs Describe on Tarn's cluster, which otherwise leaves groups out of its list")
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(comparedAtOnce)
	names := slices.Concat(groups.Groups(), onTarn.Groups())
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if strings.HasPrefix(name, consoleGroups) || c.ignores(name) {
			continue
		}
		// A broker before Kafka 2.6 tells no state.
		if state := groups[name].State; state != "" && state != "Empty" && state != "Dead" {
			c.differ("group %s still has members on the old cluster", name)
			continue
		}
		all.Go(func() error {
			if err := c.compareGroup(ctx, name); err != nil {
				return fmt.Errorf("group %s: %w", name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// mayMissGroups reports whether the cluster says that this user may not describe it. Before Kafka 2.8 it cannot be asked.
func (s *side) mayMissGroups(ctx context.Context) bool {
	req := kmsg.NewPtrDescribeClusterRequest()
	req.IncludeClusterAuthorizedOperations = true
	resp, err := req.RequestWith(ctx, s.client)
	return err == nil && resp.ClusterAuthorizedOperations&(1<<kmsg.ACLOperationDescribe) == 0
}

// committed returns a group's offsets. One that does not exist has none.
func (s *side) committed(ctx context.Context, group string) (kadm.OffsetResponses, error) {
	offsets, err := s.admin.FetchOffsets(ctx, group)
	if errors.Is(err, kerr.GroupIDNotFound) {
		return nil, nil
	}
	return offsets, errors.Join(err, offsets.Error())
}

func (c *comparison) compareGroup(ctx context.Context, group string) error {
	had, hadErr := c.old.committed(ctx, group)
	has, hasErr := c.tarn.committed(ctx, group)
	if err := errors.Join(hadErr, hasErr); err != nil {
		return err
	}
	for _, copied := range has.Sorted() {
		p := place{copied.Topic, copied.Partition}
		old, found := had.Lookup(p.topic, p.partition)
		onlyOnTarn := !found || old.At < 0
		if onlyOnTarn && c.old.has(p) && copied.At > c.tarn.start(p) {
			c.differ("group %s has an offset only on Tarn in %v, and would skip events; delete it there, or --ignore the group", group, p)
		}
	}
	var added kadm.Offsets
	for _, old := range had.Sorted() {
		p := place{old.Topic, old.Partition}
		if old.At < 0 || !c.old.has(p) || !c.tarn.has(p) {
			continue // compareTopics tells of a partition that is missing
		}
		copied, found := has.Lookup(p.topic, p.partition)
		if !found || copied.At < 0 {
			if !c.AddOffsets {
				c.differ("group %s has no offset on Tarn in %v, and would skip events; --add-offsets gives it one", group, p)
				continue
			}
			// Any later offset could skip an event, if a producer has switched already.
			copied.At = c.tarn.start(p)
			added.AddOffset(p.topic, p.partition, copied.At, -1)
			c.note("group %s now starts at offset %d in %v", group, copied.At, p)
		}
		if err := c.comparePosition(ctx, group, p, old.At, copied.At); err != nil {
			return err
		}
	}
	if len(added) == 0 {
		return nil
	}
	return c.tarn.admin.CommitAllOffsets(ctx, group, added)
}

// comparePosition compares what a group has left to read of a partition, on each side.
func (c *comparison) comparePosition(ctx context.Context, group string, p place, oldAt, at int64) error {
	unread, err := c.old.first(ctx, p, oldAt)
	if err != nil {
		return err
	}
	var mostLeft int64
	if unread != nil {
		mostLeft = c.old.end(p) - unread.Offset
	}
	left := c.tarn.end(p) - max(at, c.tarn.start(p))
	if at > c.tarn.start(p) {
		skipped, count, err := c.firstMissing(ctx, c.old.read(p, oldAt), c.tarn.read(p, at))
		if err != nil {
			return err
		}
		// Even an event that compaction may remove has had an offset on Tarn.
		if skipped != nil || count > left {
			c.differ("group %s is further on Tarn in %v, and would skip events", group, p)
			return nil
		}
		if !c.old.hasPolicy(p.topic, "compact") {
			mostLeft = count
		}
	} else if unread != nil {
		// From Tarn's log start the group gets every event. compareEvents tells whether those are all that have not expired.
		skipped, err := c.firstMissingExpired(ctx, p, unread.Offset)
		if err != nil {
			return err
		}
		if skipped != nil {
			c.differ("group %s would skip events of %v that are past their retention; let it finish on the old cluster, or --ignore the group", group, p)
			return nil
		}
	}
	tell := c.differ
	if c.AcceptRepeats {
		tell = c.note
	}
	if left > mostLeft {
		tell("group %s would read at least %d events of %v again; --accept-repeats allows that", group, left-mostLeft, p)
	}
	return nil
}

// firstMissingExpired looks on Tarn for the events from an offset on that the old cluster still serves past their retention.
func (c *comparison) firstMissingExpired(ctx context.Context, p place, from int64) (*kgo.Record, error) {
	oldest, err := c.old.oldestUnexpired(ctx, p)
	if err != nil || oldest != nil && oldest.Offset <= from {
		return nil, err
	}
	expired := c.old.read(p, from)
	if oldest != nil {
		expired.end = oldest.Offset
	}
	missing, _, err := c.firstMissing(ctx, expired, c.tarn.read(p, 0))
	return missing, err
}

package client

// Whether a move from Kafka is complete. See docs/use/migrating.md.
//
// A mirror that has died, or has yet to find a topic, looks from Tarn just like one that has finished.
// So everything here starts from what the old cluster has, and asks where that is on Tarn.

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/sync/errgroup"
)

// comparedAtOnce bounds the partitions or groups that are being looked at.
const comparedAtOnce = 32

// A Move is a copy that MirrorMaker 2 makes of another cluster.
type Move struct {
	Old    []kgo.Opt      // how to reach that cluster
	Alias  string         // its name in MirrorMaker's settings
	Ignore *regexp.Regexp // the topics and groups that stay behind, if any

	// AddOffsets gives a group the log start wherever it has an offset only on the old cluster.
	AddOffsets bool
	// AcceptRepeats passes groups that would read some events again.
	AcceptRepeats bool
}

func (m Move) ignores(name string) bool { return m.Ignore != nil && m.Ignore.MatchString(name) }

type comparison struct {
	Move
	old, tarn *side
	groups    int // on the old cluster

	mu          sync.Mutex
	differences []string
	notes       []string
}

func (c *comparison) differ(format string, args ...any) { c.add(&c.differences, format, args) }
func (c *comparison) note(format string, args ...any)   { c.add(&c.notes, format, args) }

func (c *comparison) add(lines *[]string, format string, args []any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*lines = append(*lines, fmt.Sprintf(format, args...))
}

// Compare prints what the old cluster has and this one lacks, and fails unless that is nothing. It only reads the old cluster.
func (b Brokers) Compare(ctx context.Context, out io.Writer, move Move) error {
	tarn, err := b.connect(ctx, kgo.MetadataMinAge(leaderPause))
	if err != nil {
		return err
	}
	defer tarn.Close()
	old, err := kgo.NewClient(append(slices.Clip(move.Old), kgo.ClientID("tarn"), kgo.MetadataMinAge(leaderPause))...)
	if err != nil {
		return err
	}
	defer old.Close()

	c := &comparison{Move: move}
	// The old cluster comes first, so that whatever has been copied by then is seen on Tarn.
	c.old, err = survey(ctx, old, c.isCopied)
	if err != nil {
		return fmt.Errorf("the old cluster: %w", err)
	}
	c.tarn, err = survey(ctx, tarn, func(topic string) bool { return c.old.topics.Has(topic) || topic == c.progressTopic() })
	if err != nil {
		return err
	}
	// The command is run again and again until it passes, so it reads everything only once nothing else differs.
	for _, step := range []func(context.Context) error{c.compareOutlines, c.compareEvents, c.compareWithSurvey} {
		if err := step(ctx); err != nil {
			return err
		}
		if len(c.differences) > 0 {
			break
		}
	}
	return c.report(out)
}

// compareOutlines finds the differences that take little reading.
func (c *comparison) compareOutlines(ctx context.Context) error {
	c.compareSettings()
	return errors.Join(c.compareTopics(ctx), c.compareGroups(ctx))
}

// compareWithSurvey finds producers and consumers that have used the old cluster while its events were read.
func (c *comparison) compareWithSurvey(ctx context.Context) error {
	now, err := survey(ctx, c.old.client, c.isCopied)
	if err != nil {
		return fmt.Errorf("the old cluster: %w", err)
	}
	for _, p := range now.places() {
		if !c.old.has(p) || now.end(p) != c.old.end(p) {
			c.differ("%v has changed on the old cluster during the comparison; stop its producers", p)
		}
	}
	return c.compareGroups(ctx)
}

func (c *comparison) isCopied(topic string) bool {
	if c.ignores(topic) {
		return false
	}
	if strings.HasPrefix(topic, "__") {
		c.note("topic %s stays behind, since MirrorMaker takes such a name for an internal one", topic)
		return false
	}
	return true
}

func (c *comparison) report(out io.Writer) error {
	slices.Sort(c.notes)
	slices.Sort(c.differences)
	for _, line := range slices.Concat(slices.Compact(c.notes), c.differences) {
		fmt.Fprintln(out, line)
	}
	if len(c.differences) > 0 {
		return fmt.Errorf("the copy is not complete, so do not switch; differences: %d", len(c.differences))
	}
	_, err := fmt.Fprintf(out, "the copy is complete, for the %d topics and %d groups that this user sees on the old cluster\n", len(c.old.topics), c.groups)
	return err
}

// progressTopic is where MirrorMaker stores how far it has got.
func (c *comparison) progressTopic() string { return "mm2-offsets." + c.Alias + ".internal" }

// readProgress returns the old cluster's offset, for each partition, up to which Tarn has acknowledged every event.
func (c *comparison) readProgress(ctx context.Context) (map[place]int64, error) {
	lastCopied := map[place]int64{}
	visit := func(event *kgo.Record) {
		var connector string
		var source struct {
			Topic     string
			Partition int32
		}
		if json.Unmarshal(event.Key, &[]any{&connector, &source}) != nil || connector != "MirrorSourceConnector" {
			return
		}
		p := place{source.Topic, source.Partition}
		var reached struct{ Offset *int64 }
		if json.Unmarshal(event.Value, &reached) != nil || reached.Offset == nil {
			delete(lastCopied, p) // its progress was reset
			return
		}
		lastCopied[p] = *reached.Offset
	}
	for partition := range c.tarn.topics[c.progressTopic()].Partitions {
		if err := c.tarn.scan(ctx, place{c.progressTopic(), partition}, 0, visit); err != nil {
			return nil, err
		}
	}
	return lastCopied, nil
}

func (c *comparison) compareTopics(ctx context.Context) error {
	if len(c.old.topics) == 0 {
		c.differ("the old cluster shows this user no topics")
	}
	if !c.tarn.topics.Has(c.progressTopic()) {
		c.differ("Tarn has no topic %s: MirrorMaker has not started, or --alias is not its name for the old cluster", c.progressTopic())
	}
	lastCopied, err := c.readProgress(ctx)
	if err != nil {
		return err
	}
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(comparedAtOnce)
	for name, topic := range c.old.topics {
		switch copied, found := c.tarn.topics[name]; {
		case !found:
			c.differ("topic %s is not on Tarn", name)
		case len(copied.Partitions) != len(topic.Partitions):
			c.differ("topic %s has %d partitions, and %d on Tarn", name, len(topic.Partitions), len(copied.Partitions))
		default:
			for partition := range topic.Partitions {
				all.Go(func() error {
					return c.comparePartition(ctx, place{name, partition}, lastCopied)
				})
			}
		}
	}
	return all.Wait()
}

// comparePartition looks at both ends of a partition.
func (c *comparison) comparePartition(ctx context.Context, p place, lastCopied map[place]int64) error {
	last, found := lastCopied[p]
	if !found {
		last = -1
	}
	if last >= c.old.end(p) {
		c.differ("%v: MirrorMaker has copied up to offset %d, which is past its end; it may have been made anew", p, last)
		return nil
	}
	missing, err := c.old.first(ctx, p, last+1)
	if missing != nil {
		c.differ("%v: the events from offset %d to its end, %d, are not known to be on Tarn", p, missing.Offset, c.old.end(p))
	}
	if missing != nil || err != nil || !found {
		return err
	}

	// MirrorMaker's progress outlives a topic that is deleted on either side, so look at the last event too.
	oldest, oldestErr := c.old.oldestUnexpired(ctx, p)
	original, err := c.old.first(ctx, p, last)
	if oldest == nil || original == nil {
		return errors.Join(oldestErr, err) // it has expired
	}
	copied, err := c.tarn.first(ctx, p, c.tarn.end(p)-1)
	if copied == nil || !isCopy(copied, original) {
		c.differ("%v does not end with the same event on Tarn", p)
		return err
	}
	if c.old.hasPolicy(p.topic, "compact") {
		return nil // only all its events tell whether Tarn needs the oldest
	}
	return c.compareOldest(ctx, p, 1)
}

// compareSettings finds the topics that would lose events sooner on Tarn. MirrorMaker makes one with defaults if a setting is refused.
func (c *comparison) compareSettings() {
	for topic, old := range c.old.settings {
		copied, found := c.tarn.settings[topic]
		if !found {
			continue
		}
		keys := []string{"cleanup.policy", "retention.ms", "retention.bytes"}
		if c.tarn.hasPolicy(topic, "compact") {
			keys = append(keys, "min.compaction.lag.ms", "delete.retention.ms")
		}
		for _, key := range keys {
			if keepsLess(key, copied[key], old[key]) {
				c.differ("topic %s has %s=%s, and %s on Tarn", topic, key, old[key], copied[key])
			}
		}
	}
}

// keepsLess reports whether a setting's value removes events that an old value keeps.
func keepsLess(key, value, old string) bool {
	if key == "cleanup.policy" {
		return slices.ContainsFunc([]string{"delete", "compact"}, func(policy string) bool {
			return strings.Contains(value, policy) && !strings.Contains(old, policy)
		})
	}
	limit := func(text string) int64 {
		if n, err := strconv.ParseInt(text, 10, 64); err == nil && n >= 0 {
			return n
		}
		return math.MaxInt64
	}
	return limit(value) < limit(old)
}

package verify

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

// history is a planted run on a topic of one partition.
type history struct {
	inReplies bool // readers use a Reply
	*Checker
	partition *Partition
	producer  *Producer
	sentMs    map[uint32]int64
}

func newHistory(retention time.Duration) *history {
	topic := larkfield.Topics(1)[2]
	c := New(Config{Feeds: []*larkfield.Feed{larkfield.NewFeed(topic, 1, 1)}, Retention: retention})
	return &history{Checker: c, partition: c.Topics[0].Partitions[0], producer: c.NewProducer(false), sentMs: map[uint32]int64{}}
}

func (h *history) id(n uint32) larkfield.ID { return larkfield.ID{Producer: h.producer.ID, N: n} }

func (h *history) event(n uint32) *larkfield.Event {
	if h.sentMs[n] == 0 {
		h.sentMs[n] = time.Now().UnixMilli()
	}
	return new(larkfield.Source).Make(h.Topics[0].Feed, h.id(n), h.sentMs[n])
}

// ack acknowledges events at consecutive offsets.
func (h *history) ack(offset int64, events ...uint32) {
	for i, n := range events {
		h.partition.Acked(offset+int64(i), h.id(n), h.event(n).TimestampMs)
	}
}

// read has a new reader find the events from offset 0 on.
func (h *history) read(events ...uint32) *Cursor {
	cursor := &Cursor{Partition: h.partition, Reader: "a reader"}
	var reply Reply
	for _, n := range events {
		if h.inReplies {
			reply.Add(cursor, cursor.Next, h.event(n))
		} else {
			cursor.Read(cursor.Next, h.event(n))
		}
	}
	reply.Judge()
	return cursor
}

func (h *history) requireBroken(t *testing.T, want ...Promise) {
	t.Helper()
	verdict := h.Verdict()
	slices.Sort(want)
	if got := slices.Sorted(maps.Keys(verdict.ByPromise)); !slices.Equal(got, want) {
		t.Errorf("broken promises: %v, want %v\n%v", got, want, verdict.Examples)
	}
}

func TestCheckerJudgesPlantedStreams(t *testing.T) {
	for name, test := range map[string]struct {
		plant func(h *history)
		want  []Promise
	}{
		"all is well":                        {plant: func(h *history) { h.ack(0, 0, 1, 2); h.read(0, 1, 2); h.read(0, 1) }},
		"read before it is acknowledged":     {plant: func(h *history) { h.read(0, 1); h.ack(1, 1); h.ack(0, 0) }},
		"written but never acknowledged":     {plant: func(h *history) { h.ack(1, 1); h.read(0, 1) }},
		"neither written nor acknowledged":   {plant: func(h *history) { h.ack(0, 0, 2); h.read(0, 2) }},
		"a retry gets its original offset":   {plant: func(h *history) { h.ack(0, 0); h.ack(0, 0); h.read(0) }},
		"acknowledged and lost":              {func(h *history) { h.ack(0, 0, 1); h.read(0) }, []Promise{Saved}},
		"lost, and its offset used again":    {func(h *history) { h.ack(0, 0, 1); h.read(0, 2) }, []Promise{OneValue}},
		"two events acknowledged in a place": {func(h *history) { h.ack(0, 0); h.ack(0, 1); h.read(0) }, []Promise{OneValue}},
		"acknowledged at the wrong offset":   {func(h *history) { h.read(0, 1); h.ack(0, 1) }, []Promise{OneValue}},
		"acknowledged at offset -1":          {func(h *history) { h.ack(-1, 0) }, []Promise{OneValue}},
		"acknowledged at an absurd offset":   {func(h *history) { h.ack(1<<60, 0) }, []Promise{OneValue}},
		"consumers disagree":                 {func(h *history) { h.read(0, 1); h.read(0, 2) }, []Promise{OneValue}},
		"a retry adds a copy":                {func(h *history) { h.ack(2, 0); h.read(0, 1, 0) }, []Promise{Once}},
		"out of order":                       {func(h *history) { h.read(0, 2, 1) }, []Promise{Ordered}},
		"refused and then read":              {func(h *history) { h.Refused(h.id(1)); h.read(0, 1) }, []Promise{Refusal}},
		"read and then refused":              {func(h *history) { h.read(0, 1); h.Refused(h.id(1)) }, []Promise{Refusal}},
		"an error with offset 0":             {func(h *history) { h.partition.Failed(7, 0) }, []Promise{ErrorOffset}},
		"a fetch skips an offset":            {func(h *history) { h.read(0, 1, 2); h.read(0).Read(2, h.event(2)) }, []Promise{Dense}},
		"a fetch repeats an offset":          {func(h *history) { h.read(0, 1).Read(1, h.event(1)) }, []Promise{Dense}},
		"a hole in the log": {
			func(h *history) { h.ack(0, 0); h.ack(2, 1); h.read(0).Read(2, h.event(1)) }, []Promise{Dense, Saved}},
		"a changed byte": {func(h *history) {
			e := h.event(0)
			e.Value[20]++
			h.read().Read(0, e)
		}, []Promise{SameBytes}},
		"the end goes back": {func(h *history) {
			h.read(0, 1)
			h.partition.Ended("a broker", h.partition.KnownEnd(), 1)
		}, []Promise{EndOffset}},
		"the end is beyond the log": {func(h *history) { h.read(0); h.partition.Ended("a broker", 1, 2) }, []Promise{EndOffset}},
		"expiry without retention":  {func(h *history) { h.read(0, 1); h.partition.Started(1) }, []Promise{Saved}},
	} {
		t.Run(name, func(t *testing.T) {
			for _, inReplies := range []bool{false, true} {
				h := newHistory(0)
				h.inReplies = inReplies
				test.plant(h)
				h.RequireAllRead()
				h.requireBroken(t, test.want...)
			}
		})
	}
}

func TestAFaultIsFoundWhereverItLiesInALongReply(t *testing.T) {
	for at := range 2*marksPerPage + 3 {
		if at > 2*judgedAtOnce+2 && (at+2)%marksPerPage > 4 {
			continue
		}
		h := newHistory(0)
		h.inReplies = true
		events := make([]uint32, 2*marksPerPage+4)
		for i := range events {
			events[i] = uint32(i)
		}
		h.ack(0, events...)
		events[at], events[at+1] = events[at+1], events[at]
		h.read(events...)
		if got := h.Verdict().ByPromise; got[OneValue] != 2 || got[Ordered] != 1 || len(got) != 2 {
			t.Errorf("swapping offset %d with the next gave %v", at, got)
		}
	}
}

func TestOnlyOldEventsMayExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(10 * time.Second)
		for n := range uint32(20) {
			h.ack(int64(n), n)
			time.Sleep(time.Second)
		}
		h.partition.Started(10)
		h.requireBroken(t)
		h.partition.Started(14)
		h.requireBroken(t, Saved)
	})
}

func TestCheckerJudgesCommittedOffsets(t *testing.T) {
	commit := func(c *Commits, generation int32, offset int64) {
		c.Sending(generation, offset)
		c.Confirmed(generation, offset)
	}
	for name, test := range map[string]struct {
		plant func(*Commits)
		told  int64
		want  []Promise
	}{
		"nothing yet":                {func(*Commits) {}, NoOffset, nil},
		"0 for nothing":              {func(*Commits) {}, 0, []Promise{GroupOffset}},
		"the latest":                 {func(c *Commits) { commit(c, 1, 5); commit(c, 1, 9) }, 9, nil},
		"an unconfirmed one":         {func(c *Commits) { commit(c, 1, 5); c.Sending(1, 9) }, 9, nil},
		"a lost commit":              {func(c *Commits) { commit(c, 1, 5); commit(c, 1, 9) }, 5, []Promise{GroupOffset}},
		"one that nobody sent":       {func(c *Commits) { commit(c, 1, 5) }, 6, []Promise{GroupOffset}},
		"an old generation's, later": {func(c *Commits) { c.Sending(1, 5); commit(c, 2, 9) }, 5, []Promise{GroupOffset}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(0)
			commits := h.partition.Commits("fraud")
			test.plant(commits)
			commits.Fetched(commits.Possible(), test.told)
			h.requireBroken(t, test.want...)
		})
	}
}

func TestOnlyEventsThatHaveExpiredNeedNoReader(t *testing.T) {
	for name, test := range map[string]struct {
		wait  time.Duration
		start int64
		want  []Promise
	}{
		"all expired": {time.Minute, 3, nil},
		"one is left": {time.Minute, 2, []Promise{Saved}},
		"too early":   {time.Second, 3, []Promise{Saved}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newHistory(10 * time.Second)
				h.ack(0, 0, 1, 2)
				time.Sleep(test.wait)
				h.partition.Skipped(test.start)
				h.RequireAllRead()
				h.requireBroken(t, test.want...)
			})
		})
	}
}

func TestAnEarliestOffsetBeyondTheEndIsNotExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHistory(10 * time.Second)
		h.ack(0, 0, 1, 2)
		time.Sleep(time.Minute)
		h.partition.Skipped(10)
		h.ack(3, 3, 4) // nobody will read these
		h.partition.Ended("a broker", h.partition.KnownEnd(), 5)
		h.RequireAllRead()
		h.requireBroken(t, EndOffset)
	})
}

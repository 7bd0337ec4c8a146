package intake

import (
	"testing"
	"time"
)

func TestOnlyConsumersThatAShortBrokerLeavesBehindHoldProducersBack(t *testing.T) {
	const late = 3 * time.Second
	for name, c := range map[string]struct {
		reply     Reply
		replaying bool
		after     time.Duration
		holds     bool
	}{
		"starved":                   {reply: Reply{Waited: late, Incomplete: true, ShortOfCPU: true}, after: time.Second, holds: true},
		"for longer than it helps":  {reply: Reply{Waited: late, Incomplete: true, ShortOfCPU: true}, after: followerPatience + calmTime},
		"replaying":                 {reply: Reply{Waited: late, Incomplete: true, ShortOfCPU: true}, after: time.Second, replaying: true},
		"slow to ask":               {reply: Reply{Waited: late, ShortOfCPU: true}, after: time.Second},
		"far from a broker at ease": {reply: Reply{Waited: late, Took: time.Second}, after: time.Second},
	} {
		var tether tether
		began := time.Unix(1e9, 0)
		for at := time.Duration(0); at <= c.after; at += lagPeriod {
			for source := range 4 {
				r := c.reply
				if at == 0 && !c.replaying {
					r = Reply{}
				}
				r.Source = source
				tether.hear(began.Add(at), r)
			}
		}
		if holds := tether.holds(began.Add(c.after)); holds != c.holds {
			t.Errorf("%s: the tether holds: %v", name, holds)
		}
	}
}

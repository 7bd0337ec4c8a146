package route

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// Brokers stop, start, are drained and return, and each sees that up to a second late.
func TestTheBrokerThatHasBeenListedLongestAloneCountsAsOldest(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		now, revision := time.Now(), catalog.Revision(0)
		announced, views := map[Broker]catalog.Revision{}, map[Broker]ageRank{}
		var listed []Broker // longest first
		for step := range 50 {
			b := Broker{ID: random.Int32N(4)}
			switch at := slices.Index(listed, b); {
			case at >= 0:
				listed = slices.Delete(listed, at, at+1)
				if stops := random.IntN(2) == 0; stops {
					delete(announced, b)
					delete(views, b)
				}
			case announced[b] == 0:
				revision++
				announced[b] = revision
				fallthrough
			default:
				listed = append(listed, b)
			}

			now = now.Add(2 * surelySeen)
			for self := range announced {
				late := time.Duration(random.Int64N(int64(time.Second)))
				views[self] = views[self].next(self, listed, announced, now.Add(late))
				if want := len(listed) > 0 && self == listed[0]; views[self].oldest != want {
					t.Fatalf("seed %d, step %d: of %v, broker %d is the oldest: %v", seed, step, listed, self.ID, !want)
				}
			}
		}
	}
}

func TestAnOldestBrokerThatLeavesAnswersUntilItsSuccessorSurelyDoes(t *testing.T) {
	first, second := Broker{ID: 1}, Broker{ID: 2}
	announced := map[Broker]catalog.Revision{first: 1, second: 2}
	for since, want := range map[time.Duration]bool{0: true, oldestHandover: false} {
		left := time.Now().Add(-since)
		s := ageRank{}.next(first, []Broker{first, second}, announced, left.Add(-time.Hour))
		r := new(Router)
		r.news.Store(&news{ageRank: s.next(first, []Broker{second}, announced, left)})
		if r.IsOldest() != want {
			t.Errorf("%v after it has left, it answers: %v", since, !want)
		}
	}
}

func TestAnOldestBrokerWhosePortIsClosedToBrokersHoldsUpOneListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers, _ := startPeers(t, 2, 0, func(peers []*peer) {
			for _, p := range peers {
				p.closePort(syscall.ECONNREFUSED)
			}
		})
		newer := peers[slices.IndexFunc(peers, func(p *peer) bool { return !p.IsOldest() })]
		for _, want := range []time.Duration{olderTimeout, 0} {
			began := time.Now()
			err := newer.ConfirmOldest(t.Context())
			if took := time.Since(began); err != nil || took != want || newer.IsOldest() {
				t.Errorf("after %v, and not %v, it has %v, and is the oldest: %v", took, want, err, newer.IsOldest())
			}
		}
	})
}

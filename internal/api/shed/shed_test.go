package shed

import (
	"slices"
	"testing"
)

func TestTheOwnerWithTheMostLosesItsLargest(t *testing.T) {
	p := Pool[string]{Bytes: 60}
	var closed []string
	open := func(owner, name string, bytes int) *Conn[string] {
		return p.Open(owner, bytes, func() { closed = append(closed, name) })
	}
	good := open("good", "good", 15)
	open("bad", "small", 10)
	large := open("bad", "large", 20)
	open("bad", "newer", 10)
	good.Hold(10) // the largest connection, but not the largest owner's
	good.Hold(10)
	good.Free(20)
	open("bad", "newest", 10)
	open("bad", "one too many", 10)
	open("other", "other", 10)
	if want := []string{"large", "one too many"}; !slices.Equal(closed, want) {
		t.Errorf("closed %q, want %q", closed, want)
	}
	large.Free(20)
	large.Leave()
	if p.Held() != 55 {
		t.Errorf("%d bytes are held, want 55", p.Held())
	}
}

func TestACrowdMakesWayForAnotherOwner(t *testing.T) {
	p := Pool[string]{Bytes: 1 << 20, Conns: 10}
	closed := map[string]int{}
	for _, owner := range append(slices.Repeat([]string{"bad"}, 12), "good") {
		p.Open(owner, 1, func() { closed[owner]++ })
	}
	if closed["bad"] != 3 || closed["good"] != 0 {
		t.Errorf("closed %v", closed)
	}
}

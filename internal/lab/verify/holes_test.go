package verify

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/dev/larkfield"
)

// allowHoles lets offsets 3, 4 and 9 be holes.
func (h *history) allowHoles() {
	h.config.MayBeHole = func(_ string, _ int32, offset int64) bool { return offset == 3 || offset == 4 || offset == 9 }
}

func TestCheckerJudgesPlantedHolesInStreams(t *testing.T) {
	for name, test := range map[string]struct {
		offsets []uint32
		passTo  int64
		want    []Promise
	}{
		"holes that were asked for":  {[]uint32{0, 1, 2, 5, 6, 7, 8}, 10, nil},
		"events that are still kept": {[]uint32{0, 1, 2, 3, 5, 6, 7, 8, 9}, 10, nil},
		"a hole that is too long":    {[]uint32{0, 1, 2, 6, 7, 8}, 10, []Promise{Dense, Saved}},
		"a marker beyond an event":   {[]uint32{0, 1, 2, 5, 6, 7}, 10, []Promise{Dense, Saved}},
		"stuck before the last hole": {[]uint32{0, 1, 2, 5, 6, 7, 8}, 9, []Promise{Saved}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(0)
			h.allowHoles()
			h.ack(0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9)
			cursor := h.read()
			for _, n := range test.offsets {
				cursor.Read(int64(n), h.event(n))
			}
			cursor.Pass(test.passTo)
			h.RequireAllRead()
			h.requireBroken(t, test.want...)
		})
	}
}

func TestAnEventIsExcusedForBeingLateOnlyAsAnAcceptedSecondCopy(t *testing.T) {
	for name, test := range map[string]struct {
		forgotten bool
		inHole    uint32
		want      []Promise
	}{
		"its first copy is in the hole": {true, 3, nil},
		"the hole held another event":   {true, 4, []Promise{Ordered}},
		"no producer was given up":      {false, 3, []Promise{Ordered}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(0)
			h.allowHoles()
			h.config.MayForget = func(string) bool { return test.forgotten }
			h.config.WasInHole = func(_ string, _ int32, _ int64, id larkfield.ID) bool { return id == h.id(test.inHole) }
			cursor := h.read(0, 1, 2)
			cursor.Read(5, h.event(5))
			cursor.Read(6, h.event(3))
			h.requireBroken(t, test.want...)
		})
	}
}

// record makes the next snapshots say that they cover offsets 0 to end, with so many holes.
func (l *lake) record(end, holes int) {
	var data bytes.Buffer
	w := gzip.NewWriter(&data)
	fmt.Fprintf(w, `{"version": 1, "partitions": [{"partition": 0, "first": 0, "end": %d, "holes": {"lost_object": %d}}]}`, end, holes)
	l.must(w.Close())
	l.objects["ranges"] = data.Bytes()
	l.summary = `"tarn.ranges": "ranges"`
}

func TestCheckerJudgesPlantedHolesInSnapshots(t *testing.T) {
	for name, test := range map[string]struct {
		plant func(l *lake)
		want  []Promise
	}{
		"recorded holes":         {func(l *lake) { l.record(10, 3); l.publish(l.rows(0, 3), l.rows(5, 9)) }, nil},
		"holes with no cause":    {func(l *lake) { l.publish(l.rows(0, 3), l.rows(5, 10)) }, []Promise{ExactTable}},
		"a hole with no cause":   {func(l *lake) { l.record(10, 2); l.publish(l.rows(0, 3), l.rows(5, 9)) }, []Promise{ExactTable}},
		"a cause with no hole":   {func(l *lake) { l.record(10, 4); l.publish(l.rows(0, 3), l.rows(5, 9)) }, []Promise{ExactTable}},
		"a hole nobody wanted":   {func(l *lake) { l.record(10, 1); l.publish(l.rows(0, 6), l.rows(7, 10)) }, []Promise{ExactTable}},
		"rows beyond the range":  {func(l *lake) { l.record(8, 2); l.publish(l.rows(0, 3), l.rows(5, 10)) }, []Promise{ExactTable}},
		"a range that ends soon": {func(l *lake) { l.record(9, 2); l.publish(l.rows(0, 3), l.rows(5, 9)) }, []Promise{UnionRead}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLake(t, 0)
			l.allowHoles()
			test.plant(l)
			l.check(Live)
			l.requireBroken(t, test.want...)
		})
	}
}

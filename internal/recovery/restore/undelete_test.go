package restore

import (
	"strings"
	"testing"
)

func TestADeletedTopicCanBeUndeletedAfterARestore(t *testing.T) {
	w := newWorld(t)
	doomed := w.Create("doomed", 25)
	w.Produce(doomed)
	w.fold(doomed)
	w.Produce(doomed) // this stays in its tail
	w.Must(w.Topics.Delete(w.ctx, doomed.ID))
	usurper := w.Create("doomed", 1)
	w.record()
	w.Produce(usurper)

	if account := w.restore(); w.Topics.Current().ByID(doomed.ID) != nil || !strings.Contains(account, "undelete") {
		t.Fatalf("it is not restored as deleted:\n%s", account)
	}
	w.wantEvents(usurper, 1)
	w.Must(w.Topics.Undelete(w.ctx, doomed.ID, true))
	w.Produce(doomed)
	w.wantEvents(doomed, 3)
}

package clean

import (
	"errors"
	"testing"
	"time"

	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/state/index"
	"github.com/tarnhq/tarn/test/knownbug"
)

func fileOf(rows, rowBytes int64) *index.Node {
	return &index.Node{Size: rows * rowBytes, Runs: []index.Run{{End: record.Offset(rows)}}}
}

func isDueAfterAnHour(dirty *index.Node, clean ...*index.Node) bool {
	due, _ := Policy{Now: time.UnixMilli(0).Add(time.Hour)}.isDue(clean, []*index.Node{dirty})
	return due
}

func TestACompactedTopicShrinksWhenMostKeysAreDeleted(t *testing.T) {
	clean := fileOf(1000, 20_000)
	if !isDueAfterAnHour(fileOf(600, 10), clean) {
		t.Error("no pass is due, though 600 of 1,000 keys may be deleted")
	}
	if !isDueAfterAnHour(fileOf(820, 22_000), clean) {
		t.Error("no pass is due, though the new rows may be 800 tombstones and 20 large values of one key")
	}
	if isDueAfterAnHour(fileOf(400, 10), clean) || isDueAfterAnHour(fileOf(300, 20_000), clean) {
		t.Error("a pass is due, though it cannot free half of the bytes")
	}
}

func TestACompactedTopicShrinksWhenItsFewLargeValuesAreDeleted(t *testing.T) {
	if !isDueAfterAnHour(fileOf(10, 10), fileOf(10, 1<<20), fileOf(10_000, 10)) {
		t.Error("no pass is due, though ten tombstones may delete 99% of the bytes")
	}
}

func TestLargeValuesAmongSmallOnesAreDeletedWithinADay(t *testing.T) {
	isDue := func(clean *index.Node) bool {
		due, _ := Policy{Now: time.UnixMilli(0).Add(24 * time.Hour)}.isDue([]*index.Node{clean}, []*index.Node{fileOf(10, 10)})
		return due
	}
	if !isDue(fileOf(10_000, 1<<10)) {
		t.Error("no pass is due, though ten tombstones may delete nearly all of 10 MB")
	}
	if isDue(fileOf(100_000, 1<<10)) {
		t.Error("a pass is due, though ten tombstones can delete only a tenth of 100 MB")
	}
}

func TestLargeValuesAmongSmallOnesAreDeletedSoon(t *testing.T) {
	var verdict error
	if !isDueAfterAnHour(fileOf(10, 10), fileOf(10_000, 1<<10)) {
		verdict = errors.New("no pass is due, though ten tombstones may delete 99% of the bytes")
	}
	knownbug.Shows(t, verdict)
}

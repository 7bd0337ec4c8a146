package read

import (
	"testing"

	"github.com/tarnhq/tarn/internal/format/record"
)

// wantOf returns a want that has collected one record of the given size.
func wantOf(recordBytes, maxBytes int) PartitionFetch {
	builder := record.NewBuilder(nil, 0)
	builder.Add(&record.Record{Value: make([]byte, recordBytes)})
	return PartitionFetch{MaxBytes: maxBytes, Batches: []Shifted{{Built: builder.Finish()}}}
}

// besideBusyPartitions shares a reply among the given wants and a hundred with small records.
func besideBusyPartitions(maxBytes int, wants ...PartitionFetch) ([]PartitionFetch, int) {
	for range 100 {
		wants = append(wants, wantOf(100, 1000))
	}
	return wants, share(wants, maxBytes)
}

func TestOneLargeRecordIsSentInEveryReplyThatHasRoom(t *testing.T) {
	for range 100 {
		wants, _ := besideBusyPartitions(1<<20, wantOf(2000, 1000), wantOf(2000, 1000))
		if sent := len(wants[0].Batches) + len(wants[1].Batches); sent != 1 {
			t.Fatalf("%d records passed their partitions' limits, want one", sent)
		}
	}
}

func TestRecordThatIsLargerThanTheReplyTakesTurnsWithTheOthers(t *testing.T) {
	const fetches = 1000
	sent := 0
	for range fetches {
		wants, total := besideBusyPartitions(15_000, wantOf(17_000, 1000))
		sent += len(wants[0].Batches)
		if len(wants[0].Batches) == 0 && total > 15_000 {
			t.Fatalf("the reply has %d bytes", total)
		}
	}
	if sent < fetches/4 || sent > fetches*3/4 {
		t.Fatalf("it was in %d of %d replies, and is half of the bytes", sent, fetches)
	}
}

func TestLargeRecordDoesNotStarveBehindItsNeighbours(t *testing.T) {
	const fetches = 1000
	sent := 0
	for range fetches {
		wants, _ := besideBusyPartitions(1<<20, wantOf(2000, 1000), wantOf(2000, 1000))
		sent += len(wants[1].Batches)
	}
	if sent < fetches/3 || sent > fetches*2/3 {
		t.Fatalf("the second of two was in %d of %d replies", sent, fetches)
	}
}

func TestEachPartitionWithTheDefaultLimitGetsALargeRecordWhileTheReplyHasRoom(t *testing.T) {
	const large, partitions = DefaultPartitionBytes + 1000, 10
	for _, room := range []int{partitions, 3} {
		var wants []PartitionFetch
		for range partitions {
			wants = append(wants, wantOf(large, DefaultPartitionBytes))
		}
		if _, total := besideBusyPartitions(room*large+large/2, wants...); total/large != room {
			t.Errorf("a reply with room for %d has %d bytes", room, total)
		}
	}
}

// KafkaJS passes a batch's records as the arguments of one call, and dies of 125,000.
func TestAJoinedBatchHasNoMoreRecordsThanClientsCanTake(t *testing.T) {
	for _, valueBytes := range []int{1, 30} {
		builder := record.NewBuilder(nil, 0)
		for range 200_000 {
			builder.Add(&record.Record{Value: make([]byte, valueBytes)})
		}
		var w PartitionFetch
		for rest := builder.Finish(); len(rest) > 0; {
			built, after, err := record.Cut(rest)
			if err != nil {
				t.Fatal(err)
			}
			w.Batches, rest = append(w.Batches, Shifted{Built: built}), after
		}

		w.Join(DefaultPartitionBytes)
		var next record.Offset
		for _, b := range w.Batches {
			first := next
			err := record.Scan(b.Built, func(offset record.Offset, _ *record.Record) error {
				if offset+b.Shift != next {
					t.Fatalf("offset %d comes in the place of %d", offset+b.Shift, next)
				}
				next++
				return nil
			})
			if err != nil || next-first > 65_536 {
				t.Errorf("values of %d bytes: a batch has %d records, and the error %v", valueBytes, next-first, err)
			}
		}
		if next == 0 || w.Next() != next {
			t.Errorf("values of %d bytes: the answer has %d records, and leads on to %d", valueBytes, next, w.Next())
		}
	}
}

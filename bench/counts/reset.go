package main

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/tarnhq/tarn/internal/api/groups"
	"github.com/tarnhq/tarn/internal/cli/client"
	"github.com/tarnhq/tarn/internal/stream/grouplag"
)

// resetToATime gives each partition an event from before a time and one from after, and moves a group between them.
func resetToATime(ctx context.Context, names []string) error {
	producer, err := kgo.NewClient(kgo.SeedBrokers(*address), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.MaxBufferedRecords(1<<20))
	if err != nil {
		return err
	}
	defer producer.Close()
	between := time.Now().Add(-time.Minute)
	var records []*kgo.Record
	for _, name := range names {
		for partition := range int32(partitionsPerTopic) {
			for _, at := range []time.Time{between.Add(-time.Minute), time.Now()} {
				records = append(records, &kgo.Record{Topic: name, Partition: partition, Timestamp: at, Value: []byte("{}")})
			}
		}
	}
	if err := producer.ProduceSync(ctx, records...).FirstErr(); err != nil {
		return err
	}
	time.Sleep(*resetAfter)

	began, group := time.Now(), names[0]
	reset := groups.ResetRequest{Reset: grouplag.Reset{Group: group, To: between.Format(time.RFC3339), Topics: names}}
	if _, err := (client.Routes{URL: *registry, HTTP: http.DefaultClient}).ResetGroup(ctx, reset); err != nil {
		return err
	}
	took := time.Since(began)
	offsets, err := kadm.NewClient(producer).FetchOffsets(ctx, group)
	if err != nil {
		return err
	}
	moved := 0
	offsets.Each(func(o kadm.OffsetResponse) {
		if o.At == 1 {
			moved++
		}
	})
	if moved != len(names)*partitionsPerTopic {
		return fmt.Errorf("only %d partitions are at their second event", moved)
	}
	fmt.Printf("a group was reset to a time in %d partitions in %.1f s\n", moved, took.Seconds())
	return nil
}

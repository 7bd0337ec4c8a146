package load

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tarnhq/tarn/internal/lab/wire"
)

var errIncomplete = errors.New("the reply leaves out a partition")

// read fetches the positions from their leaders until ctx ends. Like a stock
// consumer, it asks for Metadata after an error, and otherwise only rarely.
func (r *run) read(ctx context.Context, positions []*position, s *sink) {
	if len(positions) == 0 {
		return
	}
	sizes := map[string]int{}
	for _, at := range positions {
		topic := at.cursor.Partition.Topic
		sizes[topic.Name] = len(topic.Partitions)
	}
	asker := r.inNextZone()
	client := asker.Client()
	defer client.Close()
	failed := make(chan struct{}, 1)
	running := map[string]*fetching{}
	defer func() {
		for _, f := range running {
			f.stop()
		}
	}()

	for ctx.Err() == nil {
		routes, err := persist(ctx, r, "metadata", func() (*wire.Routes, error) { return client.Routes(ctx, sizes) })
		if err != nil {
			return
		}
		shares := map[string][]*position{}
		for _, at := range positions {
			leader := routes.Leader(at.cursor.Partition.Topic.Name, at.cursor.Partition.Index)
			shares[leader] = append(shares[leader], at)
		}
		// A position must have left one fetcher before it joins another.
		for address, f := range running {
			if !slices.Equal(f.positions, shares[address]) {
				f.stop()
				delete(running, address)
			}
		}
		for address, share := range shares {
			if running[address] == nil {
				running[address] = r.startFetching(ctx, address, share, s, failed)
			}
		}
		sleep(ctx, metadataMinAge)
		select {
		case <-ctx.Done():
		case <-failed:
		case <-time.After(metadataMaxAge):
		}
	}
}

// fetching is a fetcher at work.
type fetching struct {
	positions []*position
	stop      func()
}

func (r *run) startFetching(ctx context.Context, address string, positions []*position, s *sink, failed chan<- struct{}) *fetching {
	ctx, cancel := context.WithCancel(ctx)
	var done sync.WaitGroup
	done.Go(func() {
		f := r.newFetcher(address, slices.Clone(positions), s)
		defer f.client.Close()
		for ctx.Err() == nil {
			if err := f.fetch(ctx); err != nil && ctx.Err() == nil {
				r.trouble("fetch", err)
				select {
				case failed <- struct{}{}:
				default:
				}
				sleep(ctx, retryBackoff)
			}
		}
	})
	return &fetching{positions: positions, stop: func() { cancel(); done.Wait() }}
}

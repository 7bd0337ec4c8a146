package keyed

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/tarnhq/tarn/internal/base/backoff"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

// loadEvery is shorter than the time between two commits, so that no peak is missed.
const loadEvery = 2 * time.Second

// A Report is what a Run has measured.
type Report struct {
	Acked     int64   `json:"acked"`
	AckedPerS float64 `json:"acked_per_s"`
	Replays   int64   `json:"replays"` // that reached the end

	// These are of the topic once all of it is compacted.
	LiveEvents  int64   `json:"live_events"`
	LiveBytes   int64   `json:"live_bytes"`
	LastReplayS float64 `json:"last_replay_s"`
	// PeakBytes is the most that the table's current files took during the updates.
	PeakBytes int64 `json:"peak_bytes"`
}

// Summary is the report for people.
func (r Report) Summary() string {
	text := fmt.Sprintf("compacted topic: %d updates (%.0f a second), %d replays; %d events are left, and are replayed in %.1f s\n",
		r.Acked, r.AckedPerS, r.Replays, r.LiveEvents, r.LastReplayS)
	if r.LiveBytes > 0 {
		text += fmt.Sprintf("they take %.1f MB; the table's files took at most %.1f MB, or %.2f times that\n",
			float64(r.LiveBytes)/1e6, float64(r.PeakBytes)/1e6, float64(r.PeakBytes)/float64(r.LiveBytes))
	}
	return text
}

func (r *Run) watchTable(ctx context.Context) {
	for backoff.Sleep(ctx, loadEvery) == nil {
		if table, err := r.loadTable(ctx); err == nil {
			r.report.PeakBytes = max(r.report.PeakBytes, table.Bytes)
		}
	}
}

// loadTable returns the summary of the table's current snapshot.
func (r *Run) loadTable(ctx context.Context) (iceberg.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, r.StallTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.Iceberg+"/v1/namespaces/tables/tables/"+url.PathEscape(r.Topic), nil)
	if err != nil {
		return iceberg.Summary{}, err
	}
	response, err := r.HTTP.Do(request)
	if err != nil {
		return iceberg.Summary{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return iceberg.Summary{}, fmt.Errorf("loading the table of %s: %s", r.Topic, response.Status)
	}
	var table struct {
		Metadata iceberg.Metadata `json:"metadata"`
	}
	if err := json.NewDecoder(response.Body).Decode(&table); err != nil || table.Metadata.Current() == nil {
		return iceberg.Summary{}, err
	}
	return table.Metadata.Current().Summary, nil
}

package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

// The REST catalog's namespaces.
const (
	Committed = "tables"
	Live      = "live"
)

const (
	loadTimeout = time.Minute
	// maxBytesInMemory bounds the table files that are being read at once.
	maxBytesInMemory = 1 << 30
)

// ErrMissing is what TablesConfig.Get returns for an object that does not exist.
var ErrMissing = errors.New("no such object")

// TablesConfig says how to read tables.
type TablesConfig struct {
	HTTP *http.Client
	// Get reads a whole object by its URL. If nil, objects are read from S3,
	// with the settings that the catalog hands out.
	Get func(ctx context.Context, url string) ([]byte, error)
	// Grace is how long a replaced snapshot must stay readable.
	Grace time.Duration
	// RowShare is the part of all page groups whose rows are compared with the
	// stream. Partitions and offsets are read from every row regardless.
	RowShare float64
}

// Tables checks snapshots, as a stock Iceberg reader finds them.
type Tables struct {
	checker *Checker
	config  TablesConfig
	memory  *semaphore.Weighted
	buffers buffers
	topics  map[*Topic]*tableHistory

	buckets buckets

	snapshots, unionReads, files, rows, comparedRows, rawRows, gets atomic.Int64
}

// TableStats says how much was checked.
type TableStats struct {
	Snapshots    int64 `json:"snapshots"`
	UnionReads   int64 `json:"union_reads"`
	Files        int64 `json:"files"`
	Rows         int64 `json:"rows"`
	ComparedRows int64 `json:"rows_compared_with_stream"`
	// RawRows are the compared rows that keep a raw value although their topic's values have a schema.
	RawRows int64 `json:"rows_compared_that_are_raw"`
	Gets    int64 `json:"store_gets"`
}

// Tables returns a reader of the run's tables.
func (c *Checker) Tables(config TablesConfig) *Tables {
	t := &Tables{checker: c, config: config, memory: semaphore.NewWeighted(maxBytesInMemory), topics: map[*Topic]*tableHistory{}}
	for _, topic := range c.Topics {
		t.topics[topic] = &tableHistory{}
	}
	return t
}

// Stats returns the counts so far.
func (t *Tables) Stats() TableStats {
	return TableStats{
		Snapshots: t.snapshots.Load(), UnionReads: t.unionReads.Load(), Files: t.files.Load(), Rows: t.rows.Load(),
		ComparedRows: t.comparedRows.Load(), RawRows: t.rawRows.Load(), Gets: t.gets.Load(),
	}
}

// Snapshot is one answer of the catalog.
type Snapshot struct {
	Topic     *Topic
	Namespace string
	// Asked is when the request was sent, and Took how long the answer took.
	Asked time.Time
	Took  time.Duration

	catalog        string
	id, sequence   int64
	partitionField int     // the id of the column _kafka_partition
	manifestList   string  // empty if the table has no snapshot yet
	rangesURL      string  // empty unless it has holes
	ackedEnds      []int64 // by partition, from before Asked
}

func (s *Snapshot) String() string {
	return fmt.Sprintf("snapshot %d of %s.%s", s.id, s.Namespace, s.Topic.Name)
}

// Load asks the REST catalog at a base URL for a table's current snapshot.
func (t *Tables) Load(ctx context.Context, catalog, namespace string, topic *Topic) (*Snapshot, error) {
	s := &Snapshot{Topic: topic, Namespace: namespace, catalog: catalog, ackedEnds: make([]int64, len(topic.Partitions))}
	for i, p := range topic.Partitions {
		s.ackedEnds[i] = p.AckedEnd()
	}
	s.Asked = time.Now()

	var table struct {
		Config   map[string]string `json:"config"`
		Metadata struct {
			Current  int64  `json:"current-snapshot-id"`
			Location string `json:"location"`
			Schemas  []struct {
				Fields []struct {
					ID   int    `json:"id"`
					Name string `json:"name"`
				} `json:"fields"`
			} `json:"schemas"`
			Snapshots []struct {
				ID           int64  `json:"snapshot-id"`
				Sequence     int64  `json:"sequence-number"`
				ManifestList string `json:"manifest-list"`
				Summary      struct {
					Ranges string `json:"tarn.ranges"`
				} `json:"summary"`
			} `json:"snapshots"`
		} `json:"metadata"`
	}
	path := fmt.Sprintf("/v1/namespaces/%s/tables/%s?snapshots=refs", namespace, url.PathEscape(topic.Name))
	if err := t.getJSON(ctx, catalog+path, &table); err != nil {
		return nil, fmt.Errorf("loading %s.%s: %w", namespace, topic.Name, err)
	}
	s.Took = time.Since(s.Asked)
	t.buckets.note(table.Metadata.Location, table.Config, t.config.HTTP)

	for _, schema := range table.Metadata.Schemas {
		for _, field := range schema.Fields {
			if field.Name == "_kafka_partition" {
				s.partitionField = field.ID
			}
		}
	}
	s.id = table.Metadata.Current
	for _, listed := range table.Metadata.Snapshots {
		if listed.ID == s.id {
			s.sequence, s.manifestList = listed.Sequence, listed.ManifestList
			s.rangesURL = listed.Summary.Ranges
		}
	}
	if s.id > 0 && s.manifestList == "" {
		t.checker.Violate(WellFormed, "%v is current, but not listed", s)
	}
	return s, nil
}

func (t *Tables) getJSON(ctx context.Context, url string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := t.config.HTTP.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %.200s", response.Status, body)
	}
	return json.Unmarshal(body, into)
}

// get reads an object, perhaps into the capacity of buffer.
func (t *Tables) get(ctx context.Context, url string, buffer []byte) (data []byte, err error) {
	t.gets.Add(1)
	if t.config.Get != nil {
		data, err = t.config.Get(ctx, url)
	} else {
		data, err = t.buckets.of(url).get(ctx, url, buffer)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", url, err)
	}
	return data, nil
}

// Package schemas tests the schema registry, and what schemas do to tables.
package schemas

import (
	"encoding/binary"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A scene is a cluster, and a record of what was produced to it.
type scene struct {
	*harness.Cluster
	t        *testing.T
	registry *sr.Client
	producer *kgo.Client

	mu    sync.Mutex
	acked map[string]*harness.Digest
}

func start(t *testing.T, options harness.Options) *scene {
	c := harness.Start(t, options)
	return &scene{
		Cluster: c, t: t, registry: newRegistry(t, c.Info().Registry), producer: c.Client(), acked: map[string]*harness.Digest{},
	}
}

func newRegistry(t *testing.T, url string) *sr.Client {
	client, err := sr.NewClient(sr.URLs(url))
	harness.Must(t, err)
	return client
}

func (s *scene) register(subject string, kind sr.SchemaType, text string) int {
	s.t.Helper()
	id, err := s.registry.RegisterSchema(s.t.Context(), subject, sr.Schema{Type: kind, Schema: text}, -1, -1)
	harness.Must(s.t, err)
	return id
}

func frame(id int, body ...byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(id)), body...)
}

// produce may be called by any goroutine.
func (s *scene) produce(records ...*kgo.Record) error {
	results := s.producer.ProduceSync(s.t.Context(), records...)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, result := range results {
		if r := result.Record; result.Err == nil {
			if s.acked[r.Topic] == nil {
				s.acked[r.Topic] = new(harness.Digest)
			}
			s.acked[r.Topic].Add(r)
		}
	}
	return results.FirstErr()
}

// awaitFolded waits until the committed table renders exactly what was produced.
func (s *scene) awaitFolded(topic string) {
	s.t.Helper()
	tables := s.Tables()
	harness.Eventually(s.t, func() error {
		contents, err := tables.Read(s.t.Context(), "tables."+topic)
		if err == nil && contents.Digest != *s.acked[topic] {
			err = fmt.Errorf("tables.%s holds %+v, want %+v", topic, contents.Digest, *s.acked[topic])
		}
		return err
	})
}

// expectStreamFromTables consumes through brokers that have nothing in memory,
// once the segments are gone.
func (s *scene) expectStreamFromTables(topics ...string) {
	s.t.Helper()
	for _, topic := range topics {
		s.awaitFolded(topic)
	}
	store := s.Store()
	harness.Eventually(s.t, func() error {
		for object, err := range store.List(s.t.Context(), "log/") {
			return fmt.Errorf("a segment is left: %s (%v)", object.Name, err)
		}
		return nil
	})
	s.Restart("broker-0", "broker-1")
	for _, topic := range topics {
		var got harness.Digest
		if s.Stream(topic, got.Add); got != *s.acked[topic] {
			s.t.Errorf("the stream of %s holds %+v, want %+v", topic, got, *s.acked[topic])
		}
	}
}

// expect compares a query's rows, in CSV.
func (s *scene) expect(query string, want ...string) {
	s.t.Helper()
	harness.NeedSQL(s.t)
	csv := harness.Output(s.t, exec.CommandContext(s.t.Context(), harness.Binary(s.t)+"-sql", "--cluster", s.Dir, "--format", "csv", query))
	if _, got, _ := strings.Cut(strings.TrimSpace(csv), "\n"); got != strings.Join(want, "\n") {
		s.t.Errorf("%s\n got:\n%s\nwant:\n%s", query, got, strings.Join(want, "\n"))
	}
}

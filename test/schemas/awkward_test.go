package schemas

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sr"

	"github.com/tarnhq/tarn/test/harness"
	"github.com/tarnhq/tarn/test/tier"
)

func TestAwkwardSchemasAreTypedUnderAnyNamingStrategyAndFromAHeader(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	s := start(t, harness.Options{Compactors: 1})
	// Only JSON Schema has a column for a type that contains itself, which holds its text.
	parents := map[string]string{"avro": "_kafka_extra->>'$.parent.ID'", "protobuf": "_kafka_extra->>'$.parent.ID'", "json": "parent->>'$.ID'"}
	topics := map[string]string{}
	for format, parent := range parents {
		for _, naming := range []string{"topic", "record", "both", "header"} {
			topics[format+"_"+naming] = parent
			s.CreateTopic(format+"_"+naming, 1)
		}
	}
	python := filepath.Join(harness.Root(t), ".tools/clients/bin/python")
	harness.Output(t, exec.CommandContext(t.Context(), python, "awkward.py", strings.Join(s.Info().Kafka, ","), s.Info().Registry))

	for topic, parent := range topics {
		s.expect("SELECT id, _kafka_extra->>'$.ID', "+parent+", _kafka_value IS NULL FROM "+topic, "1,a,b,true")
		s.acked[topic] = new(harness.Digest)
		s.Stream(topic, s.acked[topic].Add)
	}
	s.expect("SELECT price.units FROM protobuf_header", "5")
	for topic := range topics {
		s.awaitFolded(topic)
	}
}

func TestEverySchemaOfGitHubsWebhooksIsRegisteredAndTypesItsExamples(t *testing.T) {
	tier.Outside(t)
	t.Parallel()
	text, err := os.ReadFile(filepath.Join(harness.Root(t), ".tools/json-sets/github-schemas.json"))
	var kinds []struct {
		Kind, Schema string
		Events       []string
	}
	harness.Must(t, err, json.Unmarshal(text, &kinds))
	if len(kinds) != 58 {
		t.Fatalf("%d kinds of event", len(kinds))
	}

	s := start(t, harness.Options{Compactors: 1})
	var records []*kgo.Record
	var queries []string
	for _, kind := range kinds {
		topic := "github_" + kind.Kind
		s.CreateTopic(topic, 1)
		s.register(topic+"-value", sr.TypeJSON, kind.Schema)
		for _, event := range kind.Events {
			records = append(records, &kgo.Record{Topic: topic, Value: []byte(event)})
		}
		queries = append(queries, "SELECT sender.login FROM tables."+topic)
	}
	harness.Must(t, s.produce(records...))

	senders := 0
	for _, kind := range kinds {
		s.awaitFolded("github_" + kind.Kind)
	}
	queries = slices.DeleteFunc(queries, func(query string) bool { return strings.HasSuffix(query, "github_security_advisory") }) // nobody sends those
	for _, r := range records {
		var event struct{ Sender struct{ Login string } }
		harness.Must(t, json.Unmarshal(r.Value, &event))
		if event.Sender.Login != "" {
			senders++
		}
	}
	s.expect("SELECT count(login) FROM ("+strings.Join(queries, " UNION ALL ")+")", fmt.Sprint(senders))
}

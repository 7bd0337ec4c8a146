package habit

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestNoOtherPartOfTheWayInNamesAClient(t *testing.T) {
	names := regexp.MustCompile(`(?i)kafkajs|sarama|rdkafka|franz-?go|kafka-?go\b|kafka-python|\bjava\b|\bkgo\b`)
	links := regexp.MustCompile(`github\.com/\S+|journal/\S+`)
	for _, folder := range []string{"..", "../codec", "../../../stream/ingest", "../../../stream/sequence", "../../../state/lane"} {
		files, _ := filepath.Glob(folder + "/*.go") // the pattern is sound
		if len(files) == 0 {
			t.Errorf("%s has no Go files", folder)
		}
		for _, file := range files {
			if strings.HasSuffix(file, "_test.go") {
				continue
			}
			text, err := os.ReadFile(file)
			if err != nil {
				t.Fatal(err)
			}
			if name := names.Find(links.ReplaceAll(text, nil)); name != nil {
				t.Errorf("%s names %s; give the habit a name in this package, and use that", file, name)
			}
		}
	}
}

func TestBindingsOfLibrdkafkaAreKnownByItsVersion(t *testing.T) {
	for _, c := range []struct {
		name, version      string
		hangsUp, noAliases bool
	}{
		{"librdkafka", "2.16.0", true, false},
		{"librdkafka", "2.6.1", false, true},
		{"confluent-kafka-python", "2.3.0-rdkafka-2.10.0", true, false},
		{"confluent-kafka-go", "unknown", false, true},
		{"an-application", "2.16.0", false, false},
	} {
		if p := profileOf(c.name, c.version); p.HangsUpOnUnlisted != c.hangsUp || p.ConfusedByAliases != c.noAliases {
			t.Errorf("%s %s has the habits %+v", c.name, c.version, p)
		}
	}
}

func TestOnlyAClientWithoutANameIsShownOneLeader(t *testing.T) {
	var silent, nameless, named Client
	nameless.NoticeAPIVersions(kafkaJSAPIVersions, "", "")
	named.NoticeAPIVersions(3, java, "4.4.0")
	for c, want := range map[*Client]bool{&silent: true, &nameless: true, &named: false} {
		if c.NoticeMetadata(kafkaJSMetadata) != want || c.Profile().DropsRefusedEvents != want {
			t.Errorf("a client with the habits %+v should be shown one leader: %v", c.Profile(), want)
		}
	}
}

func TestACertificateFitsEachSpellingOfAHost(t *testing.T) {
	const host = "broker-7.Example.com"
	seen := map[string]bool{host: true}
	for n := range uint8(255) {
		spelling := Respell(host, n+1, true)
		if seen[spelling] || !strings.EqualFold(spelling, host) {
			t.Errorf("spelling %d is %s", n+1, spelling)
		}
		seen[spelling] = true
	}
	for host, want := range map[string]bool{host: true, "localhost": true, "b-1.io": false, "10.0.0.7": false, "fdab:cdef:abcd::1": false} {
		if CanRespell(host, true) != want || !CanRespell(host, false) {
			t.Errorf("%s should have spellings for TLS: %v", host, want)
		}
	}
}

func TestACeilingIsNamedOnlyIfBatchesCannotGrow(t *testing.T) {
	const kafkaGo, rdkafka = "", "librdkafka"
	for name, c := range map[string]struct {
		client string
		Sending
		setting string
	}{
		"an import":                       {java, Sending{Window: 5, Stalled: 0.78, Late: true, Events: 26, BatchBytes: 15938, MostBatchBytes: 15938}, "batch.size"},
		"full batches that keep up":       {java, Sending{Window: 5, Stalled: 0.7, Events: 19, BatchBytes: 12216, MostBatchBytes: 15938}, ""},
		"a slow copy of old events":       {java, Sending{Window: 5, Stalled: 0.8, Late: true, Events: 1, BatchBytes: 610, MostBatchBytes: 610}, ""},
		"a copy with room in its batches": {java, Sending{Window: 5, Stalled: 0.8, Late: true, Events: 90, BatchBytes: 55000, MostBatchBytes: 300000}, ""},
		"full requests":                   {java, Sending{Window: 5, Stalled: 0.8, Late: true, Bytes: 1_040_000, BatchBytes: 16000, MostBatchBytes: 16000}, "max.request.size"},
		"two large batches":               {java, Sending{Window: 5, Stalled: 0.8, Late: true, Bytes: 1_000_000, BatchBytes: 500_000, MostBatchBytes: 500_000}, "batch.size"},
		"short of CPU too":                {kafkaPython, Sending{Window: 1, Stalled: 0.53, Late: true, Events: 26, BatchBytes: 15934, MostBatchBytes: 15938}, "batch_size"},
		"batches that grow":               {sarama, Sending{Window: 1, Stalled: 1, Events: 50, BatchBytes: 30909, MostBatchBytes: 51564}, ""},
		"batches at their limit":          {sarama, Sending{Window: 1, Stalled: 0.85, Events: 1634, BatchBytes: 1005641, MostBatchBytes: 1005864}, "Producer.MaxMessageBytes"},
		"a queue of batches":              {kafkaGo, Sending{Window: 1, Stalled: 0.98, Events: 100, Batches: 1}, "BatchSize"},
		"a queue of small ones":           {kafkaGo, Sending{Window: 1, Stalled: 0.99, Events: 10.7, Batches: 1}, "BatchTimeout"},
		"a pause after each batch":        {kafkaGo, Sending{Window: 1, Stalled: 0.5, Events: 100, Batches: 1}, ""},
		"too many partitions":             {rdkafka, Sending{Window: 5, Stalled: 0.98, Late: true, Starved: true, Events: 4}, "connections"},
		"one event at a time":             {franzGo, Sending{Window: 1, Stalled: 0.99, Events: 1}, "send"},
	} {
		var client Client
		client.NoticeAPIVersions(kafkaGoAPIVersions, c.client, "2.6.1")
		if got := client.Profile().CeilingOf(c.Sending); got.Setting != c.setting {
			t.Errorf("%s: got %+v, want %q", name, got, c.setting)
		}
	}
}

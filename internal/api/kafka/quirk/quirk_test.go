package quirk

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
	for _, folder := range []string{"..", "../admission", "../codec", "../steering", "../../../stream/ingest", "../../../stream/sequence", "../../../state/lane"} {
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
				t.Errorf("%s names %s; give the quirk a name in this package, and use that", file, name)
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
			t.Errorf("%s %s has the quirks %+v", c.name, c.version, p)
		}
	}
}

func TestOnlyAClientWithoutANameIsShownOneLeader(t *testing.T) {
	var silent, nameless, named Client
	nameless.NoticeAPIVersions(kafkaJSAPIVersions, "", "")
	named.NoticeAPIVersions(3, java, "4.4.0")
	for c, want := range map[*Client]bool{&silent: true, &nameless: true, &named: false} {
		if c.NoticeMetadata(kafkaJSMetadata) != want || c.Profile().DropsRefusedEvents != want {
			t.Errorf("a client with the quirks %+v should be shown one leader: %v", c.Profile(), want)
		}
	}
}

package reference

import (
	"os"
	"strings"
	"testing"
)

// The manual asks for each of these, since its client's default can give a wrong answer.
func TestShippedSettingsHaveThoseThatPreventWrongAnswers(t *testing.T) {
	for file, lines := range map[string][]string{
		"connect.properties":    {"key.converter.replace.null.with.default=false", "value.converter.replace.null.with.default=false"},
		"librdkafka.properties": {"check.crcs=true"},
	} {
		text, err := os.ReadFile("../../deploy/clients/" + file)
		if err != nil {
			t.Fatal(err)
		}
		for _, line := range lines {
			if !strings.Contains(string(text), "\n"+line+"\n") {
				t.Errorf("%s lacks %s", file, line)
			}
		}
	}
}

package test

import (
	"bytes"
	"compress/gzip"
	"strings"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

func TestProduceReadsAFileAsPeopleSaveIt(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Brokers: 1, StoreProfile: "none"})
	c.CreateTopic("orders", 1)
	var zipped bytes.Buffer
	zipper := gzip.NewWriter(&zipped)
	_, err := zipper.Write([]byte("{}\n"))
	harness.Must(t, err, zipper.Close())

	var want strings.Builder
	for _, file := range []struct {
		text, saved, said string
	}{
		{text: "\uFEFF{\"a\":1}\r\n\r\n \t\n\uFEFF{\"a\":2}\n\n", saved: "{\"a\":1}\n{\"a\":2}\n", said: "Blank lines, which were left out: 3"},
		{text: "{}\n{\n\"a\":3}", saved: "{}\n{\n\"a\":3}\n", said: "not JSON: 2, the first being line 2"},
		{text: "{\"a\":\"Troms\xf8\"}\n", saved: "{\"a\":\"Troms\xf8\"}\n", said: "not UTF-8, and so not JSON: 1"},
		{text: zipped.String(), said: "gzip"},
		{text: "\xff\xfe{\x00}\x00\n\x00", said: "UTF-16"},
		{text: "\xff\xfe\n\x00{\x00}\x00", said: "UTF-16"},
		{text: "\xfe\xff\x00{\x00}\x00\n", said: "UTF-16"},
	} {
		var said strings.Builder
		produce := c.Command("produce", "orders")
		produce.Stdin = strings.NewReader(file.text)
		produce.Stderr = &said
		err := produce.Run()
		if refused := file.saved == ""; (err != nil) != refused || !strings.Contains(said.String(), file.said) {
			t.Errorf("%q: got the error %v and %q, want %q", file.text, err, &said, file.said)
		}
		want.WriteString(file.saved)
	}
	if got := c.Run("consume", "orders", "--exit"); got != want.String() {
		t.Errorf("the topic has %q, want %q", got, &want)
	}
}

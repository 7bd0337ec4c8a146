package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"github.com/tarnhq/tarn/test/harness"
)

// Java sets a whole batch aside for each partition until it is acknowledged, which takes long on an object store.
func TestTheManualsJavaProducersHaveRoomForTheirBatches(t *testing.T) {
	const defaultBatch, defaultBuffer, leastBatches = 16 << 10, 32 << 20, 256
	raised := 0
	advice := manual(t)
	files, err := filepath.Glob(filepath.Join(harness.Root(t), "deploy", "clients", "*.properties"))
	harness.Must(t, err)
	for _, file := range files {
		text, err := os.ReadFile(file)
		harness.Must(t, err)
		advice[file] = string(text)
	}
	for page, text := range advice {
		setting := func(name string, otherwise int) int {
			match := regexp.MustCompile(name + `(?:",| ?=) ?(\d+)`).FindStringSubmatch(text)
			if match == nil {
				return otherwise
			}
			value, err := strconv.Atoi(match[1])
			harness.Must(t, err)
			return value
		}
		batch, buffer := setting(`batch\.size`, defaultBatch), setting(`buffer\.memory`, defaultBuffer)
		if batch > defaultBatch {
			raised++
		}
		if buffer/batch < leastBatches {
			t.Errorf("the settings of %s leave room for only %d batches", page, buffer/batch)
		}
	}
	if raised == 0 {
		t.Error("no page was found to raise batch.size")
	}
}

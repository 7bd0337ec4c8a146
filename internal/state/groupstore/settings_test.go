package groupstore

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/test/golden"
)

func sampleSettings() Settings {
	settings := Settings{Default: CatalogDurability}
	settings.SetOwn("a/\xff", BucketDurability)
	return settings
}

func readStoredSettings(t *testing.T, value []byte) (Settings, error) {
	cat := catalog.NewMemory()
	must(cat.Commit(t.Context(), catalog.Txn{Then: []catalog.Op{catalog.Put(SettingsKey, value)}}))
	return ReadSettings(t.Context(), cat)
}

func TestGoldenSettingsStillRead(t *testing.T) {
	value := settingsFormat.Marshal(sampleSettings())
	golden.Equal(t, "settings.v1", value)
	settings := must(readStoredSettings(t, value))
	for group, want := range map[string]Durability{"a/\xff": BucketDurability, "a/\xfe": CatalogDurability} {
		if got := settings.DurabilityOf(group); got != want {
			t.Errorf("the group %q has %s", group, got)
		}
	}
}

func TestSettingsAreBounded(t *testing.T) {
	var settings Settings
	for n := range 20_000 {
		settings.SetOwn(fmt.Sprint("service-", n), CatalogDurability)
	}
	if _, err := settings.Save(); !errors.Is(err, ErrTooManySettings) {
		t.Errorf("got %v", err)
	}
}

func FuzzSettings(f *testing.F) {
	f.Add(must(settingsFormat.Open(settingsFormat.Marshal(sampleSettings()))))
	f.Add([]byte(`{"Default": "catalog", "Groups": 7}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		settings, err := readStoredSettings(t, settingsFormat.Seal(payload))
		if got := settings.DurabilityOf("g"); !got.IsValid() || err != nil && got != BucketDurability {
			t.Fatalf("a group has %q, after the error %v", got, err)
		}
	})
}

func TestNotesNamesParseWithAndWithoutAKeyRange(t *testing.T) {
	for name, want := range map[string]bool{"offsets/000a-00000000000001ff-token": true, "offsets/c/000a-00000000000001ff-token": true, "log/000a-00000000000001ff-token": false} {
		if epoch, newest, ok := ParseRecordName(name); ok != want || epoch != 10 || newest != 511 {
			t.Errorf("%s gives %d, %d and %v", name, epoch, newest, ok)
		}
	}
}

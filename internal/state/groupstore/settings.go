package groupstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// SettingsKey holds the Settings. They are apart from the groups because, as in
// Kafka, a setting may be made before its group exists, and outlasts its deletion.
const SettingsKey = "groups/settings"

// maxSettingsBytes bounds the one value, which is rewritten for each change. It fits some thousands of groups.
const maxSettingsBytes = 256 << 10

var settingsFormat = envelope.Format{Tag: "GS", Version: 1}

// ErrTooManySettings refuses a setting for one more group.
var ErrTooManySettings = errors.New("the settings of all groups are limited to 256 KiB; delete some, or change the cluster's default")

// DurabilitySetting is the name of a group's Durability.
const DurabilitySetting = "commit.durability"

// A Durability says what must have a group's step forward before it is confirmed.
type Durability string

const (
	// BucketDurability is the default: no confirmed commit is lost with the catalog, and each takes a PUT.
	BucketDurability Durability = "bucket"
	// CatalogDurability gives a consumer that waits for each commit hundreds a second, and not ten. It is off by default,
	// since losing the catalog together with the coordinator then loses a second of commits. Choose it for
	// such a consumer, if that can bear to read events again. See journal/commit-durability.md.
	CatalogDurability Durability = "catalog"
)

// IsValid reports whether d is one of the two.
func (d Durability) IsValid() bool { return d == BucketDurability || d == CatalogDurability }

// Settings are those of all groups. The zero value has none.
type Settings struct {
	// Default, unless it is empty, is for the groups that have no Durability of their own.
	Default Durability `json:"Default,omitempty"`
	// Groups has their own, by names that are escaped as in the keys.
	Groups map[string]Durability `json:"Groups,omitempty"`

	revision catalog.Revision
}

// ReadSettings returns the Settings. With an error it returns none, whose Guard holds only if they are damaged.
func ReadSettings(ctx context.Context, cat catalog.Reader) (Settings, error) {
	item, err := catalog.Get(ctx, cat, SettingsKey)
	if err != nil || item.Revision == 0 {
		return Settings{}, err
	}
	settings := Settings{revision: item.Revision}
	if err := settingsFormat.Unmarshal(item.Value, &settings); err != nil {
		return Settings{revision: item.Revision}, fmt.Errorf("catalog key %s: %w", SettingsKey, err)
	}
	return settings, nil
}

// Own returns a group's own Durability, which is empty if it has none.
func (s *Settings) Own(group string) Durability { return s.Groups[url.PathEscape(group)] }

// SetOwn gives a group a Durability. An empty one takes it away.
func (s *Settings) SetOwn(group string, d Durability) {
	if d == "" {
		delete(s.Groups, url.PathEscape(group))
		return
	}
	if s.Groups == nil {
		s.Groups = map[string]Durability{}
	}
	s.Groups[url.PathEscape(group)] = d
}

// DurabilityOf returns the Durability that a group goes by.
func (s *Settings) DurabilityOf(group string) Durability {
	for _, d := range [...]Durability{s.Own(group), s.Default} {
		if d.IsValid() {
			return d
		}
	}
	return BucketDurability
}

// Guard holds for as long as the stored Settings are those that were read.
func (s *Settings) Guard() catalog.Cond { return catalog.Unchanged(SettingsKey, s.revision) }

// Save returns the transaction that stores s in place of what was read.
func (s *Settings) Save() (catalog.Txn, error) {
	value := settingsFormat.Marshal(s)
	if len(value) > maxSettingsBytes {
		return catalog.Txn{}, ErrTooManySettings
	}
	return catalog.Txn{If: []catalog.Cond{s.Guard()}, Then: []catalog.Op{catalog.Put(SettingsKey, value)}}, nil
}

// BlankSettings returns the write that replaces damaged Settings by none.
func BlankSettings() catalog.Op { return catalog.Put(SettingsKey, settingsFormat.Marshal(Settings{})) }

package iceberg

// An engine writes its files before it asks the catalog to commit them. So a DELETE would never hear why it
// is refused, and with keys that may write, it would leave a copy of the other rows that nothing deletes.
// These properties make it fail before that, with an error that quotes them. They are never stored, since
// another catalog may refuse a table that has them. Only Iceberg's Java library gets them: given them, DuckDB
// ignored the store's address.

import (
	"bytes"
	"encoding/json"
)

var (
	firstProperty = []byte(`"properties":{"gc.enabled":"false"`)
	withRefusals  = []byte(string(firstProperty) +
		`,"write.delete.mode":"none, since Tarn's tables are read-only; use tarn erase"` +
		`,"write.data.path":"read-only://tarn/to remove events use tarn erase"`)
)

func refusingWrites(metadata json.RawMessage) json.RawMessage {
	return bytes.Replace(metadata, firstProperty, withRefusals, 1)
}

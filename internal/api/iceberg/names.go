package iceberg

// A plan that names no snapshot gets today's files, which the client reads by the columns of its load.
// Those files lack values in a column that has since lost its name.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"maps"
	"math/big"
	"net/http"
	"slices"
	"strings"

	"github.com/tarnhq/tarn/internal/base/loading"
	"github.com/tarnhq/tarn/internal/format/iceberg"
)

var errNameMoved = &failure{http.StatusBadRequest, "BadRequestException",
	"a field of this table has moved to another column since this client first loaded it; open the catalog anew, and load the table from that"}

// fieldNames are those that columns have, by field id. A column that waits for its name has none.
type fieldNames map[int]string

func fieldNamesOf(metadataJSON []byte) (fieldNames, error) {
	m, err := iceberg.DecodeMetadata(metadataJSON)
	if err != nil {
		return nil, err
	}
	schema, err := m.CurrentSchema()
	schema.Withheld = m.Properties.WithheldNames()
	return schema.Named(), err
}

// knownNames spares most loads the decoding of their metadata, since engines ask again far more often than a table changes.
type knownNames struct {
	seed  maphash.Seed
	cache *loading.Cache[uint64, fieldNames] // by a hash of the metadata
}

func newKnownNames() knownNames {
	const budgetBytes, nameBytes = 4 << 20, 64
	size := func(n fieldNames) (bytes int) {
		for _, name := range n {
			bytes += nameBytes + len(name)
		}
		return bytes + nameBytes
	}
	return knownNames{maphash.MakeSeed(), loading.NewCache[uint64](budgetBytes, size)}
}

// of is fieldNamesOf. The result is shared, and must not be changed.
func (k knownNames) of(ctx context.Context, metadataJSON []byte) (fieldNames, error) {
	return k.cache.Get(ctx, maphash.Bytes(k.seed, metadataJSON), func() (fieldNames, error) { return fieldNamesOf(metadataJSON) })
}

// token fits a cookie, however wide the table: it has a bit for each id, and a hash of the names.
func (n fieldNames) token() string {
	ids, hash := new(big.Int), sha256.New()
	for _, id := range slices.Sorted(maps.Keys(n)) {
		ids.SetBit(ids, id, 1)
		fmt.Fprintf(hash, "%q", n[id])
	}
	return fmt.Sprintf("%x.%x", ids, hash.Sum(nil)[:16])
}

// keptFor reports whether every column that had a name in the client's loads still has it.
func (n fieldNames) keptFor(r *http.Request) bool {
	cookie, err := r.Cookie(namesCookie)
	if err != nil {
		return true
	}
	bits, _, _ := strings.Cut(cookie.Value, ".")
	ids, valid := new(big.Int).SetString(bits, 16)
	if !valid {
		return false
	}
	held := maps.Clone(n)
	maps.DeleteFunc(held, func(id int, _ string) bool { return ids.Bit(id) == 0 })
	return held.token() == cookie.Value
}

// noteNames leaves a cookie that no longer holds as it is: the client may go on using a table that it loaded earlier.
func (l *loaded) noteNames(r *http.Request, names fieldNames) {
	if names.keptFor(r) {
		l.setCookie(r, namesCookie, names.token())
	}
}

// checkNames fails unless the client can read the current files of a table.
func checkNames(r *http.Request, metadataJSON []byte) error {
	names, err := fieldNamesOf(metadataJSON)
	if err == nil && !names.keptFor(r) {
		return errNameMoved
	}
	return err
}

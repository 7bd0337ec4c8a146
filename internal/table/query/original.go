package query

import (
	"bytes"
	"cmp"
	"context"
	"database/sql/driver"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/duckdb/duckdb-go/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// originalColumn gives each row's value as a consumer gets it. No file has such a
// column: a function renders it from the row's group, and DuckDB calls that only
// for the rows that have passed the statement's filters.
//
// DuckDB cannot hide a view's column from *, so a table gets this one only once a
// statement has failed for the lack of it.
const (
	originalColumn = "_kafka_original"
	originalID     = -1 // no field has it

	originalFunction = "_kafka_render"
	pathColumn       = "_kafka_path"
	originalCall     = originalFunction + "(" + pathColumn + ", _kafka_partition, _kafka_offset)"

	// groupsKept, of 6 MiB each, is enough for as many threads to scan side by side.
	groupsKept = 32
)

// addOriginals gives the tables originalColumn, and reports whether any lacked it.
func addOriginals(tables []*table) (added bool) {
	for _, t := range tables {
		if !slices.ContainsFunc(t.columns, func(c column.Column) bool { return c.ID == originalID }) {
			t.columns = append(t.columns, column.Column{ID: originalID, Name: originalColumn, Kind: column.Binary})
			added = true
		}
	}
	return added
}

// originals is originalFunction. It reaches only the files of the statement that
// is running, so calling it by hand gains nothing, even in the sandbox.
type originals struct {
	// These do not change while DuckDB runs a statement.
	ctx   context.Context
	meter *meter
	files map[string]*storedFile // by the path of the local copy

	groups *lru.Cache[groupID, func() ([]renderedRow, error)]
}

type storedFile struct {
	store  objstore.Store
	object string
	footer func() (*tablefile.Footer, error)
}

type groupID struct {
	file  *storedFile
	group int
}

type renderedRow struct {
	partition int32
	offset    record.Offset
	value     []byte
}

func newOriginals() *originals {
	groups, _ := lru.New[groupID, func() ([]renderedRow, error)](groupsKept) // only a size below one fails
	return &originals{groups: groups}
}

// begin starts a statement.
func (o *originals) begin(ctx context.Context, meter *meter) {
	o.ctx = ctx
	o.meter = meter
	o.files = map[string]*storedFile{}
}

// end frees what the statement has rendered.
func (o *originals) end() {
	o.files = nil
	o.groups.Purge()
}

// add lets the statement render the rows of files, of which it has the extracts.
func (o *originals) add(store objstore.Store, files []iceberg.DataFile, extracts []extract) {
	for i, file := range files {
		f := &storedFile{store: store, object: file.Object}
		f.footer = sync.OnceValues(func() (*tablefile.Footer, error) { return o.readFooter(f, extracts[i].footerAt) })
		o.files[extracts[i].path] = f
	}
}

// Config is for DuckDB.
func (o *originals) Config() duckdb.ScalarFuncConfig {
	info := func(t duckdb.Type) duckdb.TypeInfo {
		info, _ := duckdb.NewTypeInfo(t) // fails only for nested types
		return info
	}
	return duckdb.ScalarFuncConfig{
		InputTypeInfos: []duckdb.TypeInfo{info(duckdb.TYPE_VARCHAR), info(duckdb.TYPE_INTEGER), info(duckdb.TYPE_BIGINT)},
		ResultTypeInfo: info(duckdb.TYPE_BLOB),
	}
}

// Executor is for DuckDB, which has checked the types, and passes no nulls.
func (o *originals) Executor() duckdb.ScalarFuncExecutor {
	return duckdb.ScalarFuncExecutor{RowExecutor: func(args []driver.Value) (any, error) {
		f := o.files[args[0].(string)]
		if f == nil {
			return nil, errors.New("select the column " + originalColumn + " instead")
		}
		value, err := o.value(f, args[1].(int32), record.Offset(args[2].(int64)))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.object, err)
		}
		if value == nil {
			return nil, nil // a nil slice would be an empty value
		}
		return value, nil
	}}
}

func (o *originals) value(f *storedFile, partition int32, offset record.Offset) ([]byte, error) {
	footer, err := f.footer()
	if err != nil {
		return nil, err
	}
	if group, ok := footer.Find(partition, offset); ok {
		rows, err := o.rows(f, footer, group)
		if err != nil {
			return nil, err
		}
		i, found := slices.BinarySearchFunc(rows, offset, func(row renderedRow, offset record.Offset) int {
			return cmp.Or(cmp.Compare(row.partition, partition), cmp.Compare(row.offset, offset))
		})
		if found {
			return rows[i].value, nil
		}
	}
	return nil, fmt.Errorf("it has no offset %d of partition %d", offset, partition)
}

// rows renders a group once, however many threads ask for it at the same time.
func (o *originals) rows(f *storedFile, footer *tablefile.Footer, group int) ([]renderedRow, error) {
	id := groupID{f, group}
	if render, ok := o.groups.Get(id); ok {
		return render()
	}
	render := sync.OnceValues(func() ([]renderedRow, error) { return o.render(f, footer, group) })
	if earlier, ok, _ := o.groups.PeekOrAdd(id, render); ok {
		render = earlier
	}
	return render()
}

func (o *originals) render(f *storedFile, footer *tablefile.Footer, group int) (rows []renderedRow, _ error) {
	data, err := objstore.GetAll(o.ctx, f.store, f.object, footer.Groups[group].Ranges())
	o.meter.add(Work{Bytes: int64(len(data))})
	if err != nil {
		return nil, err
	}
	err = footer.Decode(group, data, nil, func(e *tablefile.Event) error {
		rows = append(rows, renderedRow{e.Partition, e.Offset, bytes.Clone(e.Value)})
		return nil
	})
	return rows, err
}

// readFooter reads Tarn's footer, which ends with its own length.
func (o *originals) readFooter(f *storedFile, end int64) (*tablefile.Footer, error) {
	const lengthBytes, guessBytes = 4, 256 << 10
	start := max(0, end-guessBytes)
	data, err := o.get(f, objstore.Range{Offset: start, Length: end - start})
	if err != nil {
		return nil, err
	}
	if len(data) < lengthBytes {
		return nil, errNotParquet
	}
	length := min(end, int64(binary.LittleEndian.Uint32(data[len(data)-lengthBytes:])))
	if length > int64(len(data)) {
		if data, err = o.get(f, objstore.Range{Offset: end - length, Length: length}); err != nil {
			return nil, err
		}
	}
	return tablefile.ParseFooter(data[int64(len(data))-length:])
}

func (o *originals) get(f *storedFile, part objstore.Range) ([]byte, error) {
	data, err := f.store.Get(o.ctx, f.object, part)
	o.meter.add(Work{Bytes: int64(len(data))})
	return data, err
}

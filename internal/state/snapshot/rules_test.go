package snapshot_test

import (
	"errors"
	"hash/crc32"
	"testing"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/iceberg"
	"github.com/tarnhq/tarn/internal/state/snapshot"
)

func long(id int, name string) column.Column {
	return column.Column{ID: id, Name: name, Kind: column.Long}
}

func TestASchemaThatEnginesRefuseIsNotCommitted(t *testing.T) {
	for name, typed := range map[string][]column.Column{
		"one name":       {long(32, "a"), long(33, "a")},
		"but for case":   {long(32, "a"), long(33, "A")},
		"one full name":  {long(32, "a.b"), {ID: 33, Name: "a", Kind: column.Struct, Children: []column.Column{long(34, "b")}}},
		"one id":         {long(32, "a"), long(32, "b")},
		"without member": {{ID: 32, Name: "a", Kind: column.Struct}},
	} {
		x := newTable(t)
		_, err := x.writer.Commit(x.ctx, x.state, iceberg.Schema{Columns: append(typed, column.Own()...)})
		if !errors.Is(err, iceberg.ErrRefused) || x.store.written.Load() > 0 {
			t.Errorf("%s: got %v, after %d bytes were stored", name, err, x.store.written.Load())
		}
	}
}

func TestARefusedSchemaOfAnOldSnapshotIsRepaired(t *testing.T) {
	x := newTable(t)
	x.commit(snapshot.Change{Add: x.files(1, 1, 10)})
	broken := x.metadata()
	broken.SetSchema(iceberg.Schema{Columns: append(column.Own(), long(32, "a"), long(33, "a"))})
	data := new(iceberg.Packer).Pack(broken)
	x.state.Metadata = snapshot.Folder(x.id) + "metadata/" + iceberg.PackedName(1, x.cfg.Cluster.NewName())
	x.state.Checksum = crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))
	x.state.Edition = 1
	must(t, x.store.Put(x.ctx, x.state.Metadata, data))

	var err error
	x.state, err = x.writer.Commit(x.ctx, x.state, x.state.Schema(layoutOf(2), iceberg.Backfill{}))
	must(t, err)
	m := x.metadata()
	m.SchemaID = m.Current().SchemaID
	old, err := m.CurrentSchema()
	must(t, err)
	must(t, old.Check())
	if old.ID != 0 || !shows(old, 32) || !shows(old, 33) {
		t.Errorf("the snapshot has %s", old.JSON())
	}
}

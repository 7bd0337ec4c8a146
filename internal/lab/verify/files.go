package verify

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/parquet-go/parquet-go"
)

// run is a stretch of consecutive offsets in one file.
type run struct {
	partition  int32
	first, end int64
}

// readFile returns the offsets that a table file holds, and compares a sample
// of its rows with the stream.
func (t *Tables) readFile(ctx context.Context, topic *Topic, f dataFile) ([]run, error) {
	weight := min(f.bytes, maxBytesInMemory)
	if err := t.memory.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer t.memory.Release(weight)
	data, err := t.get(ctx, f.path)
	if err != nil {
		return nil, err
	}
	runs, err := t.scanFile(topic, f, data)
	if err != nil {
		return nil, unparsable(f.path, err)
	}
	t.files.Add(1)
	t.rows.Add(f.rows)
	return runs, nil
}

func (t *Tables) scanFile(topic *Topic, f dataFile, data []byte) (runs []run, err error) {
	file, err := parquet.OpenFile(bytes.NewReader(data), int64(len(data)), parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true))
	if err != nil {
		return nil, err
	}
	if file.NumRows() != f.rows || file.Size() != f.bytes {
		return nil, fmt.Errorf("it has %d rows in %d bytes, but its manifest says %d in %d", file.NumRows(), file.Size(), f.rows, f.bytes)
	}
	var partitions, offsets []int64
	for _, group := range file.RowGroups() {
		partitions, offsets = partitions[:0], offsets[:0]
		if err := errors.Join(
			scanColumn(group, "_kafka_partition", "", func(v parquet.Value) { partitions = append(partitions, int64(v.Int32())) }),
			scanColumn(group, "_kafka_offset", "", func(v parquet.Value) { offsets = append(offsets, v.Int64()) }),
		); err != nil {
			return nil, err
		}
		for i, offset := range offsets {
			switch last := len(runs) - 1; {
			case partitions[i] < 0 || partitions[i] >= int64(len(topic.Partitions)):
				return nil, fmt.Errorf("%s has no partition %d", topic.Name, partitions[i])
			case !topic.Partitions[partitions[i]].judgedHere():
			case last >= 0 && runs[last].partition == int32(partitions[i]) && runs[last].end == offset:
				runs[last].end++
			default:
				runs = append(runs, run{partition: int32(partitions[i]), first: offset, end: offset + 1})
			}
		}
		if rand.Float64() < t.config.RowShare {
			if err := t.compareRows(topic, f.path, group, partitions, offsets); err != nil {
				return nil, err
			}
		}
	}
	return runs, nil
}

var errNoColumn = errors.New("no such column")

// scanColumn visits the values of a top-level column, or of the named leaf
// inside it. A value is valid only during its visit. Unless it fails, it has
// visited exactly one value with repetition level 0 for each row.
func scanColumn(group parquet.RowGroup, name, leaf string, visit func(parquet.Value)) error {
	for i, path := range group.Schema().Columns() {
		if path[0] == name && (leaf == "" || path[len(path)-1] == leaf) {
			return scanChunk(group.ColumnChunks()[i], group.NumRows(), visit)
		}
	}
	return fmt.Errorf("%w: %s", errNoColumn, name)
}

func scanChunk(chunk parquet.ColumnChunk, rows int64, visit func(parquet.Value)) error {
	pages := chunk.Pages()
	defer pages.Close()
	var values [256]parquet.Value
	for {
		page, err := pages.ReadPage()
		if err == io.EOF && rows == 0 {
			return nil
		}
		if err != nil {
			return fmt.Errorf("column %d, %d rows from its end: %w", chunk.Column(), rows, err)
		}
		for reader := page.Values(); err == nil; {
			var n int
			n, err = reader.ReadValues(values[:])
			for _, v := range values[:n] {
				if v.RepetitionLevel() == 0 {
					rows--
				}
				if rows < 0 {
					return fmt.Errorf("column %d has too many rows", chunk.Column())
				}
				visit(v)
			}
		}
		parquet.Release(page)
		if err != io.EOF {
			return err
		}
	}
}

package aging

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/tablefile"
)

const groupRows = 1 << 20

// describe gives a file as many row groups and statistics as a real one has.
func describe(layout tablefile.Layout, runs []tablefile.Run, rowBytes, minMs, maxMs int64) tablefile.Info {
	info := tablefile.Info{Runs: runs, MinCommit: minMs, MaxCommit: maxMs}
	for _, run := range runs {
		info.Rows += int64(run.Rows())
	}
	info.Size = info.Rows * rowBytes
	info.Footer = tablefile.Range{Offset: info.Size - 40, Length: 20}
	for row := int64(0); row < info.Rows; row += groupRows {
		info.Splits = append(info.Splits, 4+row*rowBytes+rand.Int64N(1000))
	}
	var add func(columns []column.Column)
	add = func(columns []column.Column) {
		for _, c := range columns {
			if add(c.Children); c.Nested() {
				continue
			}
			s := column.Stats{ID: c.ID, Bytes: rand.Int64N(info.Size / 16), Values: info.Rows}
			switch c.Kind {
			case column.TimestampTZ:
				s.Lower, s.Upper = long(minMs*1000), long(maxMs*1000)
			case column.Long, column.Double:
				s.Lower, s.Upper = long(rand.Int64N(1<<32)), long(1<<62|rand.Int64N(1<<32))
			case column.Int, column.Float:
				s.Lower, s.Upper = long(rand.Int64N(100))[:4], long(100 + rand.Int64N(1<<16))[:4]
			case column.String:
				s.Lower, s.Upper = strconv.AppendInt([]byte("a"), rand.Int64N(1<<60), 16), strconv.AppendInt([]byte("z"), rand.Int64N(1<<60), 16)
			}
			if !c.Required {
				s.Nulls = rand.Int64N(info.Rows)
			}
			info.Stats = append(info.Stats, s)
		}
	}
	add(layout.Columns())
	return info
}

func long(n int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(n)) }

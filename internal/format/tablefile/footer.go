package tablefile

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"sort"
	"unsafe"

	"github.com/tarnhq/tarn/internal/format/column"
	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/record"
	"github.com/tarnhq/tarn/internal/format/shred"
)

var footerFormat = envelope.Format{Tag: "TF", Version: 1}

// A Footer is Tarn's index of a file. Parquet's own footer has an entry for
// every column of every row group, and no checksum, so Tarn never reads it.
// A Footer never changes, and is safe for concurrent use.
type Footer struct {
	Layout int // the Version of the Layout that wrote the file
	Groups []Group
	schema string
}

// A Group is one row group: the least that can be fetched and decoded.
type Group struct {
	Range
	Runs     []Run // one for each partition, ascending
	memory   int64 // of its vectors
	checksum uint32
}

// Rows returns the number of events in g.
func (g *Group) Rows() (rows int) {
	for _, r := range g.Runs {
		rows += r.Rows()
	}
	return rows
}

// appendFooter also appends the footer's length, so that Open can find it.
func appendFooter(dst []byte, version int, schema []byte, groups []Group) []byte {
	start := len(dst)
	dst = binary.AppendUvarint(footerFormat.Begin(dst), uint64(version))
	dst = binary.AppendUvarint(envelope.AppendBytes(dst, schema), uint64(len(groups)))
	var lastTimestamp int64
	for _, g := range groups {
		for _, n := range []int64{g.Length, g.memory, int64(g.checksum), int64(len(g.Runs))} {
			dst = binary.AppendUvarint(dst, uint64(n))
		}
		for _, r := range g.Runs {
			for _, n := range []int64{int64(r.Partition), int64(r.First), int64(r.Rows()), r.Bytes} {
				dst = binary.AppendUvarint(dst, uint64(n))
			}
			dst, lastTimestamp = binary.AppendVarint(dst, r.MaxTimestamp-lastTimestamp), r.MaxTimestamp
		}
	}
	dst = footerFormat.End(dst, start)
	return le.AppendUint32(dst, uint32(len(dst)-start+lengthBytes))
}

const lengthBytes = 4

// ParseFooter reads the bytes that Info.Footer names, and keeps none of them.
func ParseFooter(data []byte) (*Footer, error) {
	if len(data) < lengthBytes || int(le.Uint32(data[len(data)-lengthBytes:])) != len(data) {
		return nil, corrupt("the footer has the wrong length")
	}
	payload, err := footerFormat.Open(data[:len(data)-lengthBytes])
	if err != nil {
		return nil, fmt.Errorf("tablefile: footer: %w", err)
	}
	r := envelope.NewReader(payload)
	f := &Footer{Layout: int(r.AtMost(math.MaxInt32)), schema: string(r.Bytes())}
	f.Groups = make([]Group, r.Count())
	offset, last := int64(len(magic)), Run{Partition: -1}
	for i := range f.Groups {
		g := &f.Groups[i]
		g.Range = Range{offset, r.AtMost(math.MaxInt32)}
		g.memory, g.checksum = r.AtMost(math.MaxInt32), uint32(r.AtMost(math.MaxUint32))
		g.Runs = make([]Run, r.Count())
		for j := range g.Runs {
			run := Run{Partition: int32(r.AtMost(math.MaxInt32)), First: record.Offset(r.AtMost(math.MaxInt64))}
			run.End = run.First + record.Offset(r.AtMost(maxGroupBytes))
			run.Bytes, run.MaxTimestamp = r.AtMost(math.MaxInt32), last.MaxTimestamp+r.Varint()
			if run.End <= run.First || !run.follows(last) {
				return nil, corrupt("the footer's offsets are out of order")
			}
			g.Runs[j], last = run, run
		}
		if offset += g.Length; len(g.Runs) == 0 {
			r.Fail()
		}
	}
	if err := r.Close(); err != nil {
		return nil, fmt.Errorf("tablefile: footer: %w", err)
	}
	return f, nil
}

// Open finds and parses the Footer of a whole file.
func Open(file []byte) (*Footer, error) {
	end := len(file) - len(magic) - lengthBytes
	if end < 0 || string(file[end+lengthBytes:]) != magic {
		return nil, corrupt("it is cut short or is not Parquet")
	}
	end -= int(le.Uint32(file[end:]))
	if end < lengthBytes || int(le.Uint32(file[end-lengthBytes:])) > end {
		return nil, corrupt("its footer cannot be found")
	}
	start := end - int(le.Uint32(file[end-lengthBytes:]))
	f, err := ParseFooter(file[start:end])
	if err != nil {
		return nil, err
	}
	if n := len(f.Groups); n > 0 && f.Groups[n-1].Offset+f.Groups[n-1].Length != int64(start) {
		return nil, corrupt("its row groups do not end where its footer begins")
	}
	return f, nil
}

// Find returns the index of the row group that holds an event.
func (f *Footer) Find(partition int32, offset record.Offset) (group int, ok bool) {
	group = sort.Search(len(f.Groups), func(i int) bool {
		last := f.Groups[i].Runs[len(f.Groups[i].Runs)-1]
		return last.Partition > partition || last.Partition == partition && last.End > offset
	})
	if group < len(f.Groups) {
		for _, r := range f.Groups[group].Runs {
			if r.Partition == partition && r.First <= offset && offset < r.End {
				return group, true
			}
		}
	}
	return 0, false
}

// Size returns the bytes of memory that f takes.
func (f *Footer) Size() int {
	size := int(unsafe.Sizeof(*f)) + len(f.schema)
	for _, g := range f.Groups {
		size += int(unsafe.Sizeof(g)) + len(g.Runs)*int(unsafe.Sizeof(Run{}))
	}
	return size
}

// A schema is the part of a Layout that reading needs.
type schema struct {
	Typed []column.Column `json:"typed,omitempty"`
	Enums []shred.Enum    `json:"enums,omitempty"`
}

func encodeSchema(layout Layout) []byte {
	text, _ := json.Marshal(schema{layout.Typed, layout.Enums}) // plain data always has a JSON form
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	return e.zstd.EncodeAll(text, nil)
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("tablefile: %w: %s", envelope.ErrCorrupt, fmt.Sprintf(format, args...))
}

package chaos

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	evolvingTopic = "witness_evolving"
	// eventsPerSchema gives a new column every second or two.
	eventsPerSchema = 3
	// maxEvolutions keeps a long run within the limit on a table's columns.
	maxEvolutions = 500
	queryEvery    = time.Second
	queryTimeout  = 10 * time.Second
)

// evolution changes a topic's schema while it writes, and asks `tarn sql` for the rows.
// Event n has schema schemaOf(n), and holds n both in column n and in that schema's own column.
type evolution struct {
	*stand
	program    string
	sent       int64
	schema, id int // the last one that was confirmed

	mu      sync.Mutex
	acked   map[int64]int64 // events by offset
	refused []int64         // events of which a broker said that nothing was written
}

func newEvolution(s *stand, program string) *evolution {
	return &evolution{stand: s, program: program, acked: map[int64]int64{}}
}

func schemaOf(event int64) int { return 1 + int(event/eventsPerSchema)%maxEvolutions }

func (e *evolution) write(ctx context.Context) error {
	event := e.sent
	if schema := schemaOf(event); schema != e.schema {
		id, err := e.registry().RegisterSchema(ctx, evolvingTopic+"-value", numberedSchema(schema), -1, -1)
		if err != nil {
			return err
		}
		e.schema, e.id = schema, id
	}
	e.sent++
	framed := binary.BigEndian.AppendUint32([]byte{0}, uint32(e.id))
	offset, err := e.produce(ctx, evolvingTopic, binary.AppendVarint(binary.AppendVarint(framed, event), event))
	e.answered(event, offset, err)
	return err
}

func (e *evolution) answered(event, offset int64, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	switch other, taken := e.acked[offset]; {
	case errors.Is(err, kerr.NotLeaderForPartition):
		e.refused = append(e.refused, event)
	case err != nil:
	case taken:
		e.checker.Violate(SQL, "events %d and %d were both acknowledged with offset %d", other, event, offset)
	default:
		e.acked[offset] = event
	}
}

func (e *evolution) query(ctx context.Context) error {
	sleep(ctx, queryEvery)
	e.mu.Lock()
	acked, refused := maps.Clone(e.acked), slices.Clone(e.refused)
	e.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	broker := e.anyBroker()
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, e.program, "sql", "--iceberg", broker.HTTP, "--format", "json",
		`SELECT COLUMNS('^(_kafka_offset|n|c[0-9]+)$') FROM `+evolvingTopic+` ORDER BY _kafka_offset`)
	command.Env = append(os.Environ(), e.environment...)
	command.Stderr, command.SysProcAttr, command.WaitDelay = &complaint, dieWithParent(), time.Second
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("%w: %s", err, &complaint)
	}
	if err := checkRows(output, acked, refused); err != nil {
		e.checker.Violate(SQL, "through %s: %v", broker.Name, err)
	}
	return nil
}

// checkRows holds an answer against the events that were acknowledged or refused before it was asked for.
func checkRows(output []byte, acked map[int64]int64, refused []int64) error {
	var rows []map[string]*int64
	if err := json.Unmarshal(output, &rows); err != nil {
		return err
	}
	seen := map[int64]bool{}
	for offset, row := range rows {
		got := map[string]int64{}
		for column, value := range row {
			if value != nil {
				got[column] = *value
			}
		}
		event, known := acked[int64(offset)]
		if !known {
			event = got["n"]
		}
		// A later schema's column is null in this row until the backfill gives it the default.
		maps.DeleteFunc(got, func(column string, value int64) bool {
			schema, err := strconv.Atoi(strings.TrimPrefix(column, "c"))
			return err == nil && schema > schemaOf(event) && value == noEvent
		})
		want := map[string]int64{"_kafka_offset": int64(offset), "n": event, fmt.Sprint("c", schemaOf(event)): event}
		if !maps.Equal(got, want) {
			return fmt.Errorf("row %d is %v, and should be %v", offset, got, want)
		}
		if slices.Contains(refused, event) {
			return fmt.Errorf("event %d was refused as not written, and has offset %d", event, offset)
		}
		if seen[event] {
			return fmt.Errorf("event %d was sent once, and has a second row at offset %d", event, offset)
		}
		seen[event] = true
	}
	for offset := range acked {
		if offset >= int64(len(rows)) {
			return fmt.Errorf("offset %d had been acknowledged, and the answer has %d rows", offset, len(rows))
		}
	}
	return nil
}

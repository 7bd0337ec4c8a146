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
	// unavailableSuffix is on a column whose default the backfill has yet to give to older rows.
	unavailableSuffix = "_incomplete"
	// longestRest is the most that a compactor waits between two rounds of backfill.
	longestRest = time.Hour
)

// evolution changes a topic's schema while it writes, and asks `tarn sql` for the rows.
// Event n has schema schemaOf(n), and holds n both in column n and in that schema's own column.
type evolution struct {
	*stand
	program    string
	began      time.Time
	sent       int64
	schema, id int // the last one that was confirmed

	mu      sync.Mutex
	acked   map[int64]int64 // events by offset
	refused []int64         // events of which a broker said that nothing was written
}

func newEvolution(s *stand, program string) *evolution {
	return &evolution{stand: s, program: program, began: time.Now(), acked: map[int64]int64{}}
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
	_, err := e.ask(ctx)
	return err
}

// awaitNames is for a healed cluster whose schema has stopped changing: every column must get its name back.
func (e *evolution) awaitNames(ctx context.Context) {
	// Rests between rounds of backfill double, so the present one may be as long as all before it.
	bounded, cancel := context.WithTimeout(ctx, min(time.Since(e.began), longestRest)+healTimeout)
	defer cancel()
	var failure error
	for bounded.Err() == nil {
		unavailable, err := e.ask(bounded)
		switch {
		case err == nil && len(unavailable) == 0:
			return
		case err == nil:
			failure = fmt.Errorf("%v are still unavailable", unavailable)
		case bounded.Err() == nil:
			failure = err
		}
	}
	e.checker.Violate(SQL, "columns did not get their names back after the faults had ended: %v", failure)
}

// ask judges one answer, and returns the names that were unavailable in it.
func (e *evolution) ask(ctx context.Context) (unavailable []string, _ error) {
	sleep(ctx, queryEvery)
	e.mu.Lock()
	acked, refused := maps.Clone(e.acked), slices.Clone(e.refused)
	e.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	broker := e.anyBroker()
	var complaint bytes.Buffer
	command := exec.CommandContext(ctx, e.program, "sql", "--iceberg", broker.HTTP, "--format", "json",
		`SELECT COLUMNS('^(_kafka_offset|n|c[0-9]+(`+unavailableSuffix+`)?)$') FROM `+evolvingTopic+` ORDER BY _kafka_offset`)
	command.Env = append(os.Environ(), e.environment...)
	command.Stderr, command.SysProcAttr, command.WaitDelay = &complaint, dieWithParent(), time.Second
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, &complaint)
	}
	var rows []sqlRow
	if err = json.Unmarshal(output, &rows); err == nil {
		err = checkRows(rows, acked, refused)
	}
	if err != nil {
		e.checker.Violate(SQL, "through %s: %v", broker.Name, err)
	}
	if len(rows) == 0 {
		return nil, nil
	}
	return rows[0].unavailable(), nil
}

// An sqlRow has every column of an answer, with nil for null.
type sqlRow map[string]*int64

// unavailable returns the names that no column has.
func (r sqlRow) unavailable() (names []string) {
	for _, column := range slices.Sorted(maps.Keys(r)) {
		if name, isUnavailable := strings.CutSuffix(column, unavailableSuffix); isUnavailable {
			names = append(names, name)
		}
	}
	return names
}

// values returns the cells that are not null.
func (r sqlRow) values() map[string]int64 {
	values := map[string]int64{}
	for column, value := range r {
		if value != nil {
			values[column] = *value
		}
	}
	return values
}

// wanted returns the values that r must have, if it is the row of an event.
func (r sqlRow) wanted(offset, event int64) map[string]int64 {
	own := fmt.Sprint("c", schemaOf(event))
	if _, isNamed := r[own]; !isNamed {
		own += unavailableSuffix
	}
	want := map[string]int64{"_kafka_offset": offset, "n": event, own: event}
	for column, value := range r {
		name, isUnavailable := strings.CutSuffix(column, unavailableSuffix)
		schema, err := strconv.Atoi(strings.TrimPrefix(name, "c"))
		if err != nil || schema <= schemaOf(event) {
			continue
		}
		// A later schema's column has its default. It may be null instead only while its name is unavailable.
		if !isUnavailable || value != nil {
			want[column] = noEvent
		}
	}
	return want
}

// checkRows holds an answer against the events that were acknowledged or refused before it was asked for.
func checkRows(rows []sqlRow, acked map[int64]int64, refused []int64) error {
	seen := map[int64]bool{}
	for offset, row := range rows {
		got := row.values()
		event, known := acked[int64(offset)]
		if !known {
			event = got["n"]
		}
		if want := row.wanted(int64(offset), event); !maps.Equal(got, want) {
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

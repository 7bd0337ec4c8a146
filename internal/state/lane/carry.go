package lane

// A band must be trimmed even while one lane's producers cannot be read, and an upgrade has no
// time to read any. Their checkpoint then goes on naming the stored state, and beside it the
// entries that have not been applied to that.

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/tarnhq/tarn/internal/format/envelope"
)

var carriedFormat = envelope.Format{Tag: "CU", Version: 1}

// carry returns base's successor at the last of a lane's entries, with the same spills.
func (u *upload) carry(base *Checkpoint, entries []*Entry) *Checkpoint {
	next := *base
	var payload []byte
	for _, e := range entries {
		if e.Position <= base.Position {
			continue
		}
		// Empty entries only move the clock, so each of the others comes with that.
		if e.partKind() != partEmpty || e.firsts() != next.Ends {
			payload = appendCarried(payload, &next, e)
		}
		next.Position = e.Position
		next.Clock = next.after(e)
		next.Ends = e.ends()
	}
	if payload != nil {
		next.Carried = append(slices.Clip(base.Carried), u.add(carriedFormat.Seal(payload)))
		next.HotBelowID = 0 // they may have newer producers
	}
	return &next
}

func appendCarried(b []byte, before *Checkpoint, e *Entry) []byte {
	if e.firsts() != before.Ends {
		// Entries are missing. The producers must count as lost, and not as up to date.
		e = forgettingEntry(e.Lane, e.ends())
	}
	b = binary.AppendVarint(b, before.TimeMs)
	b = binary.AppendVarint(b, before.BusyMs)
	return envelope.AppendBytes(b, e.Encode())
}

// readCarried applies the entries that c carries to its stored producers.
func (l Log) readCarried(ctx context.Context, c *Checkpoint, hot producers) error {
	for _, at := range c.Carried {
		data, err := l.Store.Get(ctx, at.Object, at.Range)
		if err != nil {
			return err
		}
		if err := applyCarried(data, hot); err != nil {
			return fmt.Errorf("%s: %w", at.Object, err)
		}
	}
	return nil
}

func applyCarried(data []byte, hot producers) error {
	payload, err := carriedFormat.Open(data)
	if err != nil {
		return err
	}
	r := envelope.NewReader(payload)
	for r.Len() > 0 {
		clock := Clock{TimeMs: r.Varint(), BusyMs: r.Varint()}
		e, err := DecodeEntry(r.Bytes())
		if err != nil {
			return err
		}
		before := State{Lane: e.Lane, Head: e.Position - 1, Clock: clock, Ends: e.firsts(), hot: hot}
		if err := before.Apply(e); err != nil {
			return err
		}
	}
	return r.Close()
}

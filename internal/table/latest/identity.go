package latest

// Which keys are the same key. One that has a schema goes by its eventkey.Identity, since that schema changes with
// a column's type or default. Any other goes by its bytes, as in Kafka's compaction.
//
// Some changes of a schema make it impossible to tell. A current row is then in doubt if an event that may be of its
// key has come since, and loads fail for as long as there is such a row.

import (
	"context"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/eventkey"
	"github.com/tarnhq/tarn/internal/format/tablefile"
	"github.com/tarnhq/tarn/internal/state/index"
)

// A keyHash stands for a key. Among a billion, two are alike with a chance of 10⁻²¹.
// The seeds never leave the process, so nobody can choose keys that are.
type keyHash [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashOf(key []byte) keyHash {
	return keyHash{maphash.Bytes(seeds[0], key), maphash.Bytes(seeds[1], key)}
}

// An encoding stands for all of a key but its value, such as its schema. It is zero for a key that is not decoded.
type encoding uint32

func encodingOf(wrapping []byte) encoding { return encoding(maphash.Bytes(seeds[0], wrapping)) | 1 }

// A keyReader is for one goroutine.
type keyReader struct{ *eventkey.Identifier }

func newKeyReader(layout tablefile.Layout) keyReader {
	return keyReader{eventkey.NewIdentifier(layout.Keys)}
}

// identify is for an event that has a key.
func (r keyReader) identify(e *tablefile.Event) (keyHash, encoding, *eventkey.Kind) {
	identity, isDecoded := r.Identify(e.Key, eventkey.HeaderOf(e.Headers))
	if !isDecoded {
		return hashOf(e.Key), 0, nil
	}
	hash := hashOf(identity.Text)
	hash[0]++ // so that no bytes pass for it
	return hash, encodingOf(identity.Wrapping), identity.Kind
}

// kinds are all that a topic's keys have had, in order.
type kinds []index.KeyKind

func (ks kinds) find(kind *eventkey.Kind) (at int, found bool) {
	return slices.BinarySearchFunc(ks, kind, func(k index.KeyKind, kind *eventkey.Kind) int { return k.Compare(kind) })
}

// with does not change ks.
func (ks kinds) with(more ...index.KeyKind) kinds {
	ks = slices.Clone(ks)
	for _, k := range more {
		if at, found := ks.find(&k.Kind); found {
			ks[at] = index.KeyKind{Kind: ks[at].With(&k.Kind), LastMs: max(ks[at].LastMs, k.LastMs)}
		} else {
			ks = slices.Insert(ks, at, k)
		}
	}
	return ks
}

// storedKinds returns those of the topic's key and of its floor, under the names that their types have now.
func (v *view) storedKinds() (all kinds) {
	stored := v.stored.Kinds
	if v.floor != nil {
		stored = slices.Concat(v.floor.Kinds, stored)
	}
	if len(stored) == 0 {
		return nil
	}
	reader, done := v.rules.readers.take()
	defer done()
	stored = slices.Clone(stored)
	for i := range stored {
		stored[i].Kind = reader.Renew(stored[i].Kind)
	}
	return all.with(stored...)
}

// noteKinds adds those of some events to the view's.
func (v *view) noteKinds(sightings []sighting) {
	lastMs := map[*eventkey.Kind]int64{}
	for _, s := range sightings {
		if s.kind != nil {
			lastMs[s.kind] = max(lastMs[s.kind], s.commitMs())
		}
	}
	var seen []index.KeyKind
	for kind, ms := range lastMs {
		seen = append(seen, index.KeyKind{Kind: *kind, LastMs: ms})
	}
	if len(seen) > 0 {
		v.keys.kinds = v.keys.kinds.with(seen...)
		v.keys.rivals = nil
	}
}

// rivalsOf returns, for each kind that has any, the last to be used of those that may hide its keys.
func rivalsOf(ks kinds) map[int]index.KeyKind {
	rivals := map[int]index.KeyKind{}
	for i := range ks {
		for j := range ks {
			if ks[j].LastMs > rivals[i].LastMs && ks[j].MayHide(&ks[i].Kind) {
				rivals[i] = ks[j]
			}
		}
	}
	return rivals
}

// doubt returns why loads must fail, or "". It is for a view whose pieces are all settled.
func (v *view) doubt(ctx context.Context) (string, error) {
	if why := v.doubtOfFloor(); why != "" {
		return why, nil
	}
	if v.keys.rivals == nil {
		v.keys.rivals = rivalsOf(v.keys.kinds)
	}
	if len(v.keys.rivals) == 0 {
		return "", nil
	}
	for _, p := range v.pieces {
		if err := v.dateKinds(ctx, p); err != nil {
			return "", err
		}
		for _, oldest := range p.oldest {
			at, found := v.keys.kinds.find(&oldest.Kind)
			if rival, has := v.keys.rivals[at]; found && has && oldest.LastMs <= rival.LastMs {
				return fmt.Sprintf("it cannot tell whether events with keys of %v have replaced or deleted rows with keys of %v. "+
					"It returns once no such row is from %s or earlier: delete those rows by their keys or by DeleteRecords, and produce them again. "+
					"Keys of different things need types of different names, or subjects of their own",
					&rival.Kind, &oldest.Kind, time.UnixMilli(rival.LastMs).UTC().Format(time.RFC3339)), nil
			}
		}
	}
	return "", nil
}

// dateKinds sets an extract's oldest, unless it has that.
func (v *view) dateKinds(ctx context.Context, p *piece) error {
	if p.oldest != nil {
		return nil
	}
	release, err := v.errands.reserve(ctx, costFactor*sizeOf(p))
	if err != nil {
		return err
	}
	defer release()
	sightings, _, err := v.sight(ctx, v.rules, p)
	p.data = nil
	if err != nil {
		return err
	}
	p.oldest = kinds{}
	for _, s := range sightings {
		if s.kind == nil {
			continue
		}
		if at, found := p.oldest.find(s.kind); found {
			p.oldest[at].LastMs = min(p.oldest[at].LastMs, s.commitMs())
		} else {
			p.oldest = slices.Insert(p.oldest, at, index.KeyKind{Kind: *s.kind, LastMs: s.commitMs()})
		}
	}
	return nil
}

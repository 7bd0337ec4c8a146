package groupstore

// The transcript is written by one node, a few times a second, so commits cannot all wait for it.
// Instead each coordinator stores a note of what its groups have just committed, and a restore or a
// roll-forward applies those that are newer than the group it has. See docs/formats/group.md.
// The ledger of transactions has its pages noted in objects of the same kind.

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/state/chain"
	"github.com/tarnhq/tarn/internal/state/cluster"
	"github.com/tarnhq/tarn/internal/state/damage"
	"github.com/tarnhq/tarn/internal/state/txn"
	"github.com/tarnhq/tarn/internal/storage/catalog"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// NoteFolder is where Notes live in the bucket, until the transcript has overtaken them.
const NoteFolder = chain.NoteFolder

const (
	notePattern = "%04x-%016x-"

	maxParallelNoteReads = 256
	// noteReadTries tells an object that is damaged from a read that went wrong.
	noteReadTries = 3
)

var notesFormat = envelope.Format{Tag: "GN", Version: 2, Oldest: 1}

// HeadKeys is the part of Keys with one key for each group, which all its writes rewrite.
var HeadKeys = catalog.Prefix(headPrefix)

// A Note has some of a group's offsets, and all that is staged for their partitions, as the catalog had them at a revision.
type Note struct {
	Group string
	// Era tells which history Revision is of. A catalog that was put back gives out the same revisions again.
	Era      cluster.Era
	Revision catalog.Revision

	offsets []edit
}

// Note returns one of some partitions, as they were last saved.
func (l *Group) Note(era cluster.Era, partitions map[Partition]bool) Note {
	note := Note{Group: l.name, Era: era, Revision: l.revision}
	for p := range partitions {
		if offset, has := l.Offsets.Get(p); has {
			note.offsets = append(note.offsets, edit{Partition: p, Offset: offset})
		}
		if l.Offsets.IsUnstable(p) {
			note.offsets = append(note.offsets, l.Offsets.stagingOf(p))
		}
	}
	return note
}

func (n Note) encode() []byte {
	b := envelope.AppendBytes(nil, n.Group)
	b = binary.AppendUvarint(b, uint64(n.Era))
	b = binary.AppendUvarint(b, uint64(n.Revision))
	return envelope.AppendBytes(b, record{offsets: n.offsets}.encode())
}

// sealNotes returns an object, given its encoded Notes. Version 2 begins with a note of the ledger.
func sealNotes(notes []byte, ledger txn.Note) []byte {
	pages := ledger.Encode()
	if pages == nil {
		return notesFormat.At(1).Seal(notes)
	}
	return notesFormat.Seal(append(envelope.AppendBytes(nil, pages), notes...))
}

func decodeNotes(data []byte) (notes []Note, pages []byte, _ error) {
	payload, version, err := notesFormat.OpenVersion(data)
	if err != nil {
		return nil, nil, err
	}
	r := envelope.NewReader(payload)
	if version > 1 {
		pages = r.Bytes()
	}
	for r.Len() > 0 {
		note := Note{Group: string(r.Bytes()), Era: cluster.Era(r.Uvarint()), Revision: catalog.Revision(r.AtMost(math.MaxInt64))}
		rec, err := decode(r.Bytes())
		if err != nil {
			return nil, nil, err
		}
		note.offsets = rec.offsets
		notes = append(notes, note)
	}
	return notes, pages, r.Close()
}

// Noted has what the newest Note of each partition says, in one group.
type Noted map[Partition]notedPartition

type notedPartition struct {
	offset *Offset // nil if it has only staged ones
	staged []Staged
}

// Offset returns the committed one, if a Note has that.
func (n Noted) Offset(p Partition) (_ Offset, has bool) {
	if offset := n[p].offset; offset != nil {
		return *offset, true
	}
	return Offset{}, false
}

// News is what the bucket's Notes add to a catalog.
type News struct {
	Groups map[string]Noted
	Ledger txn.Noted
}

// ReadNotes returns what the bucket's Notes add to a catalog, which is in an era and has some
// items of HeadKeys. A group that it lacks was deleted, since none is confirmed before the transcript has it.
func ReadNotes(ctx context.Context, store objstore.Store, era cluster.Era, heads []catalog.Item) (all News, unreadable []error, _ error) {
	var listed []objstore.Object
	for object, err := range store.List(ctx, NoteFolder) {
		if err != nil {
			return all, nil, err
		}
		listed = append(listed, object)
	}
	return ReadNotesIn(ctx, store, listed, era, heads)
}

// ReadNotesIn is ReadNotes for objects that have been found already.
func ReadNotesIn(ctx context.Context, store objstore.Store, found []objstore.Object, era cluster.Era, heads []catalog.Item) (all News, unreadable []error, _ error) {
	objects := map[string]bool{}
	for _, object := range found {
		if epoch, _, ok := ParseNoteName(object.Name); ok && epoch == era.Epoch() && !chain.IsFence(object) {
			objects[object.Name] = true
		}
	}
	written := map[string]catalog.Revision{}
	for _, head := range heads {
		written[head.Key] = head.Revision
	}
	isKnown := func(n Note) bool {
		revision, exists := written[headKey(n.Group)]
		return !exists || n.Era < era || n.Revision <= revision
	}

	var mu sync.Mutex
	var news []Note
	reads, ctx := errgroup.WithContext(objstore.Foreground(ctx))
	reads.SetLimit(maxParallelNoteReads)
	for object := range objects {
		reads.Go(func() error {
			notes, pages, err := readNoteObject(ctx, store, object)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				err = all.Ledger.Add(pages, era)
			}
			switch {
			case err == nil:
				news = append(news, slices.DeleteFunc(notes, isKnown)...)
			case errors.Is(err, objstore.ErrNotFound):
				// The transcript has overtaken it since the listing.
			case damage.Is(err):
				unreadable = append(unreadable, fmt.Errorf("%s: %w", object, err))
			default:
				return err
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return all, nil, err
	}
	all.Groups = newestOf(news)
	return all, unreadable, nil
}

func readNoteObject(ctx context.Context, store objstore.Store, object string) (notes []Note, pages []byte, _ error) {
	for try := 1; ; try++ {
		data, err := store.Get(ctx, object, objstore.Whole)
		if err == nil {
			notes, pages, err = decodeNotes(data)
		}
		if !damage.Is(err) || try == noteReadTries {
			return notes, pages, err
		}
	}
}

func newestOf(notes []Note) map[string]Noted {
	slices.SortFunc(notes, func(a, b Note) int { return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Revision, b.Revision)) })
	groups := map[string]Noted{}
	for _, note := range notes {
		if groups[note.Group] == nil {
			groups[note.Group] = Noted{}
		}
		maps.Copy(groups[note.Group], note.partitions())
	}
	return groups
}

func (n Note) partitions() Noted {
	noted := Noted{}
	for _, e := range n.offsets {
		p := noted[e.Partition]
		if e.staged != nil {
			p.staged = *e.staged
		} else {
			p.offset = new(e.Offset)
		}
		noted[e.Partition] = p
	}
	return noted
}

// ParseNoteName returns the epoch of an object's Notes, and a revision that none of them is above.
func ParseNoteName(object string) (epoch uint16, newest catalog.Revision, ok bool) {
	// At level 5 the names were not spread.
	_, err := fmt.Sscanf(path.Base(object), notePattern, &epoch, &newest)
	return epoch, newest, err == nil && strings.HasPrefix(object, NoteFolder)
}

// SetNoted commits and stages what Notes have. An offset whose metadata has no room, as when others' has yet to shrink, does without.
func (o *Offsets) SetNoted(noted Noted) {
	for p, n := range noted {
		if offset, has := noted.Offset(p); has && o.Set(p, offset) != nil {
			offset.Metadata = ""
			_ = o.Set(p, offset) // fails only for metadata
		}
		if len(n.staged) > 0 {
			o.restage(p, n.staged)
		}
	}
}

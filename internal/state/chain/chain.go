// Package chain names segments so that whoever knows the earlier ones can guess the next.
//
// A restore may run beside a node of the old cluster that is frozen, and so cannot tell that time has
// passed. The restore takes the names that the node could use next, and the node stores only with
// create-if-absent. So its PUT either came first and is found, or is refused. That needs no clock.
// A roll-forward asks for the same names, so a stale listing hides no segment from it.
//
// Each writer has a chain: segments that are numbered in one sequence, and links that are numbered in another.
// A segment counts as stored only once it is covered, in one of two ways:
//
//   - A link names it, or a segment of its generation at most window numbers before it.
//   - A segment that counts has its generation, and is at most window numbers before it.
//
// A generation cannot be guessed, so the first segment of each is named by a link, which is stored
// beside it. A link counts if the one before does. The first counts once the node has found, after
// storing it, that no restore has begun.
//
// Nothing is covered across generations, or beyond a chain's life. So the sweep, which deletes only below
// the horizon, takes away no cover from a segment that could still be committed. It never deletes a fence.
//
// Offset records and log objects of keys have chains too, with revisions for generations. See keys.go and logobjects.go.
//
// test/model checks these rules. See journal/chains.md for the simpler ones that fail.
package chain

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/tarnhq/tarn/internal/format/envelope"
	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

// Folder holds the links.
const Folder = "chains/"

// These are a part of the stored format: a walk must go as far as any writer has relied on.
const (
	// window is how many numbers one segment covers. PUTs end roughly in order, so it need not
	// be as large as the number in flight. A walk makes 16 requests for each.
	window = 4
	// life is how many generations a chain's segments may be beyond its birth. After that the sweep may forget it.
	life = 3600
)

// An identity tells one chain from all others.
type identity struct {
	kind  Kind
	birth uint64 // a generation
	token uint64 // random
}

// lastGeneration is the highest that the chain may name.
func (id identity) lastGeneration() uint64 { return id.birth + id.kind.life() }

// A place is a segment's position in its chain.
type place struct {
	Generation uint64 `json:"generation"`
	Number     uint64 `json:"number"`
}

// covers reports whether a walk that knows of p asks for q.
func (p place) covers(q place) bool {
	return p.Generation == q.Generation && p.Number <= q.Number && q.Number <= p.Number+window
}

// segmentName returns the name of copy 0.
func segmentName(token uint64, p place, late bool) string {
	unique := fmt.Sprintf("g%08x-%016x-%x", p.Generation, token, p.Number)
	flat := segment.Name(unique)
	if late {
		flat = segment.LateName(unique)
	}
	return objstore.Spread(segment.Folder, strings.TrimPrefix(flat, segment.Folder))
}

var segmentPattern = regexp.MustCompile(`^` + segment.Folder + `[0-9a-f]/g([0-9a-f]{8})-([0-9a-f]{16})-([0-9a-f]{1,15})(?:-late)?\.[0-7]$`)

// parseSegment takes the name of any copy, and that of an offset record too. It fails for one that belongs to no chain.
func parseSegment(object string) (token uint64, _ place, ok bool) {
	match := segmentPattern.FindStringSubmatch(object)
	if match == nil {
		match = recordPattern.FindStringSubmatch(object)
	}
	if match == nil {
		return 0, place{}, false
	}
	return parseHex(match[2]), place{Generation: parseHex(match[1]), Number: parseHex(match[3])}, true
}

// parseHex is for digits that a pattern has checked.
func parseHex(digits string) uint64 {
	n, _ := strconv.ParseUint(digits, 16, 64)
	return n
}

// A linkName follows from the link before.
type linkName struct {
	chain  identity
	number uint64
	// after is the Generation of the link before, which tells the sweep that one's age without a read.
	after uint64
}

func (id identity) firstLink() linkName { return linkName{chain: id, after: id.birth} }

func (n linkName) next(own link) linkName {
	return linkName{chain: n.chain, number: n.number + 1, after: own.Generation}
}

// copies returns the names that the link may be stored under, so that no one part of the store can hold it up.
func (n linkName) copies() []string {
	if n.chain.kind.ofKeys {
		return segment.CopyNames(n.keysName())
	}
	return segment.CopyNames(fmt.Sprintf("%sg%08x-%016x-%x-%08x.0", Folder, n.chain.birth, n.chain.token, n.number, n.after))
}

// NameBefore returns a name that comes before the links of all chains that may have a segment
// from a generation on. While no sweep runs, older ones pile up.
func NameBefore(generation uint32) string {
	return fmt.Sprintf("%sg%08x", Folder, max(generation, life)-life)
}

var linkPattern = regexp.MustCompile(`^` + Folder + `g([0-9a-f]{8})-([0-9a-f]{16})-([0-9a-f]{1,15})-([0-9a-f]{8})\.[0-7]$`)

func parseLink(object string) (_ linkName, ok bool) {
	match := linkPattern.FindStringSubmatch(object)
	if match == nil {
		return parseKeysLink(object)
	}
	id := identity{birth: parseHex(match[1]), token: parseHex(match[2])}
	return linkName{chain: id, number: parseHex(match[3]), after: parseHex(match[4])}, true
}

// A link names segments that no earlier one covers.
type link struct {
	// Generation is at least that of each of its segments and log objects, and of the link before.
	Generation uint64       `json:"generation"`
	Segments   []place      `json:"segments"`
	LogObjects []*logObject `json:"images,omitempty"`
	Stored     *summary     `json:"stored,omitempty"`
}

var linkFormat = envelope.Format{Tag: "LK", Version: 1}

func decodeLink(data []byte) (l link, _ error) {
	err := linkFormat.Unmarshal(data, &l)
	return l, err
}

// fence is what a restore stores under the names that it takes. It is smaller than any segment
// or link, so a listing tells it apart. It is not empty, so a segment that has lost all its bytes is none.
var fence = envelope.Format{Tag: "FN", Version: 1}.Seal(nil)

// IsFenceContent tells a fence from an object that damage has left with the same size.
func IsFenceContent(data []byte) bool { return bytes.Equal(data, fence) }

// IsFence reports whether an object only keeps an old writer from using its name. It must never be deleted.
func IsFence(object objstore.Object) bool {
	if object.Size != int64(len(fence)) {
		return false
	}
	_, _, isNumbered := parseSegment(object.Name)
	folder := path.Dir(object.Name) + "/"
	return isNumbered || folder == Folder || folder == keysFolder || folder == LogObjectFolder
}

// Exists asks by name for an object that a listing lacks. It returns nil if that is there, and objstore.ErrNotFound if not.
//
// A restore also fences the names of objects that are lost, so a name that is taken proves nothing. As in IsFence the
// size tells: Exists reads one byte more than a fence has. What damage has left that short counts as missing too.
func Exists(ctx context.Context, store objstore.Store, name string) error {
	_, err := store.Get(ctx, name, objstore.Range{Length: int64(len(fence)) + 1})
	if errors.Is(err, objstore.ErrRange) {
		return fmt.Errorf("%s is only a fence, or as short as one: %w", name, objstore.ErrNotFound)
	}
	return err
}

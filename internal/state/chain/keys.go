package chain

// An offset record is needed until the catalog log has its revision, whatever the generations do. So in a chain
// of keys a ceiling on the revision takes the generation's place, and the catalog log takes the horizon's.
// All rules are the same. An offset record follows its commit, so the commit has nothing to compare.

import (
	"fmt"
	"regexp"
	"slices"
	"time"

	"github.com/tarnhq/tarn/internal/format/segment"
	"github.com/tarnhq/tarn/internal/storage/objstore"
)

const (
	// OffsetRecordFolder holds the offset records.
	OffsetRecordFolder = "offsets/"
	// keysFolder sorts after the links of segments, so any listing of those has it too.
	keysFolder = Folder + "keys/"

	// keysLife is life in revisions, and as much a part of the stored format.
	keysLife = 1 << 22

	// runTime is how long a ceiling should last. Each new one costs a link, and none of its offset records can be deleted until it is passed.
	runTime = 5 * time.Second
	// maxGrowth keeps a short burst from setting a ceiling that takes long to pass.
	maxGrowth = 8
)

// A Kind says what chains name. The zero Kind is that of segments.
type Kind struct {
	ofKeys bool
	epoch  uint16
}

// Keys returns the Kind for offset records and log objects of keys. Each epoch has its own, since a restore begins the revisions again.
func Keys(epoch uint16) Kind { return Kind{ofKeys: true, epoch: epoch} }

func (k Kind) life() uint64 {
	if k.ofKeys {
		return keysLife
	}
	return life
}

// names returns all that a place may be stored under.
func (k Kind) names(token uint64, p place) []string {
	if k.ofKeys {
		return segment.CopyNames(k.recordName(token, p))
	}
	return slices.Concat(segment.CopyNames(segmentName(token, p, false)), segment.CopyNames(segmentName(token, p, true)))
}

// recordName returns the name of copy 0.
func (k Kind) recordName(token uint64, p place) string {
	return objstore.Spread(OffsetRecordFolder, fmt.Sprintf("%04x-%016x-%016x-%x.0", k.epoch, p.Generation, token, p.Number))
}

// recordPattern has the groups of segmentPattern.
var recordPattern = regexp.MustCompile(`^` + OffsetRecordFolder + `[0-9a-f]/[0-9a-f]{4}-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{1,15})\.[0-7]$`)

// keysName returns the name of copy 0.
func (n linkName) keysName() string {
	return fmt.Sprintf("%s%04x-%016x-%016x-%x-%016x.0", keysFolder, n.chain.kind.epoch, n.chain.birth, n.chain.token, n.number, n.after)
}

var keysLinkPattern = regexp.MustCompile(`^` + keysFolder + `([0-9a-f]{4})-([0-9a-f]{16})-([0-9a-f]{16})-([0-9a-f]{1,15})-([0-9a-f]{16})\.[0-7]$`)

func parseKeysLink(object string) (_ linkName, ok bool) {
	match := keysLinkPattern.FindStringSubmatch(object)
	if match == nil {
		return linkName{}, false
	}
	id := identity{kind: Keys(uint16(parseHex(match[1]))), birth: parseHex(match[2]), token: parseHex(match[3])}
	return linkName{chain: id, number: parseHex(match[4]), after: parseHex(match[5])}, true
}

// A run is the offset records that have one ceiling.
type run struct {
	began time.Time // zero before the first
	first uint64    // the revision at that time
}

// headroom guesses from a run that is over how many revisions the next runTime will bring.
func (r run) headroom(revision uint64) uint64 {
	if r.began.IsZero() || revision <= r.first {
		return 0
	}
	lasted := max(time.Since(r.began), runTime/maxGrowth)
	return uint64(float64(revision-r.first) * float64(runTime) / float64(lasted))
}

// OffsetRecordName returns that of copy 0 of a new offset record for Put. None of its commits is above revision.
func (w *Writer) OffsetRecordName(revision uint64) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.living(revision)

	// If the cluster has slowed down, offset records would pile up under the ceiling.
	mayKeep := s.last.Number > 0 && revision <= s.last.Generation && time.Since(w.run.began) < 2*runTime
	if !mayKeep {
		s.last.Generation = min(revision+w.run.headroom(revision), s.id.lastGeneration())
		w.run = run{began: time.Now(), first: revision}
	}
	s.last.Number++
	return w.cfg.Kind.recordName(s.id.token, s.last)
}

// SpentKeys is Spent for chains of Keys, once the catalog log of an epoch has a revision. No link of an earlier epoch is needed.
func SpentKeys(listed []objstore.Object, epoch uint16, through uint64) []string {
	spent := Keys(epoch).spent(listed, through+1)
	for _, object := range listed {
		if name, isLink := parseKeysLink(object.Name); isLink && name.chain.kind.epoch < epoch && !IsFence(object) {
			spent = append(spent, object.Name)
		}
	}
	return spent
}

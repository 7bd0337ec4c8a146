package cluster

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"path"
	"regexp"
	"strconv"
	"time"

	"github.com/tarnhq/tarn/internal/storage/catalog"
)

// A Generation is a counter that every object carries in its name.
//
// The sweep deletes only objects of generations below the horizon, and no
// commit can newly name one of those. Age alone could not do this: a writer may
// stall for any time between its upload and its commit.
type Generation uint32

// Tick is the least time that a generation lasts. So generations are a clock
// that all nodes share, and that may run slow but never fast.
const Tick = time.Second

// After returns the first generation that begins at least d after g ends.
func (g Generation) After(d time.Duration) Generation {
	return Generation(min(int64(g)+1+int64((d+Tick-1)/Tick), math.MaxUint32))
}

// NoObjects is the oldest generation of a commit that names no new object.
const NoObjects Generation = math.MaxUint32

// Generation returns the generation that this node now gives to new objects.
// Names made after the call have this generation or a later one.
func (c *Cluster) Generation() Generation { return Generation(c.generation.Load()) }

// Clock tells the time by generations. Only the difference between two readings
// means anything, and no node's time of day enters into it.
func (c *Cluster) Clock() time.Time {
	return time.UnixMilli((int64(c.Generation()) + 1) * Tick.Milliseconds())
}

// NewName returns a name that no object ever had, to be used as (part of) the
// last element of a path. Names sort by generation.
func (c *Cluster) NewName() string {
	return fmt.Sprintf("g%08x-%s-%x", c.generation.Load(), c.writer, c.names.Add(1))
}

var namePattern = regexp.MustCompile(`g([0-9a-f]{8})-[0-9a-f]{16}-[0-9a-f]`)

// GenerationOf returns the generation of an object that was named with
// NewName, and false for any other object.
func GenerationOf(object string) (Generation, bool) {
	match := namePattern.FindStringSubmatch(path.Base(object))
	if match == nil {
		return 0, false
	}
	g, err := strconv.ParseUint(match[1], 16, 32)
	return Generation(g), err == nil
}

// Guard returns the conditions that every catalog write must carry. oldest is
// the oldest generation among the objects that the write newly names, whoever
// wrote them. Once they fail, they fail for ever, unless the cluster is ReadOnly.
func (c *Cluster) Guard(oldest Generation) []catalog.Cond {
	conds := append(make([]catalog.Cond, 0, 6),
		catalog.Equal(IdentityKey, c.stored),
		catalog.Empty(catalog.Key(SealKey)),
		// Generations never fall, so this fails in an earlier copy of the catalog.
		catalog.Above(generationKey, (max(c.Generation(), 1)-1).encode()),
	)
	if oldest != NoObjects {
		conds = append(conds, catalog.Below(horizonKey, (oldest+1).encode()))
	}
	return conds
}

// A Fence is the generation and the horizon at one moment. Horizon is never
// above Generation, and neither ever falls.
type Fence struct {
	Generation, Horizon Generation

	// Revision changes whenever the fence moves.
	Revision catalog.Revision
}

// Fence reads the fence.
func (c *Cluster) Fence(ctx context.Context) (Fence, error) {
	view, err := c.catalog.Read(ctx, catalog.Latest, catalog.Key(generationKey), catalog.Key(horizonKey))
	if err != nil {
		return Fence{}, err
	}
	generation := view.First(0)
	return Fence{decodeGeneration(generation.Value), decodeGeneration(view.First(1).Value), generation.Revision}, nil
}

// Advance starts the generation after from's, and raises the horizon to the
// given one if that is higher. A writer whose objects are older than the
// horizon must do its work again, so the horizon should trail by longer than
// the longest piece of work. It fails with ErrConflict if from is out of date.
//
// The caller must have had from for at least a Tick.
func (c *Cluster) Advance(ctx context.Context, from Fence, horizon Generation) (Fence, error) {
	next := Fence{Generation: from.Generation + 1, Horizon: max(from.Horizon, min(horizon, from.Generation+1))}
	result, err := c.Catalog().Commit(ctx, catalog.Txn{
		If: append(c.Guard(NoObjects), catalog.Unchanged(generationKey, from.Revision)),
		Then: []catalog.Op{
			catalog.Put(generationKey, next.Generation.encode()),
			catalog.Put(horizonKey, next.Horizon.encode()),
		},
	})
	if err != nil {
		return Fence{}, err
	}
	next.Revision = result.Revision
	return next, nil
}

// encode is big-endian and bare, because the catalog compares it bytewise.
func (g Generation) encode() []byte { return binary.BigEndian.AppendUint32(nil, uint32(g)) }

func decodeGeneration(b []byte) Generation {
	if len(b) != 4 {
		return 0 // the generation that allows no deletion
	}
	return Generation(binary.BigEndian.Uint32(b))
}

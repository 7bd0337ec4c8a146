package shred

const (
	ByteOrderMark          = byteOrderMark
	CutShort               = cutShort
	DateBytes              = dateBytes
	InferredEntriesPerByte = inferredEntriesPerByte
	MaxJSONDepth           = maxJSONDepth
	MaxRowEntries          = maxRowEntries
	MaxSightings           = maxSightings
	MaxTimestampSeconds    = maxTimestampSeconds
	MinTimestampSeconds    = minTimestampSeconds
	NamedByGUID            = namedByGUID
	NotJSON                = notJSON
	PlaceEntries           = placeEntries
	SecondsPerDay          = secondsPerDay
	ShapeVersion           = shapeVersion
	SmallMapKeys           = smallMapKeys
	TimeBytes              = timeBytes
)

var (
	AppendRecoded = appendRecoded
	LE            = le
	SignedInteger = signedInteger
)

func (l Layout) Widened() Layout { return l.widened() }

func (r *Renderer) SkipAll() bool { return r.skipAll() }

// Misname makes s render a member of plain JSON under another name.
func (s *Shredder) Misname(member, as string) {
	id := s.plain.byName[member].node.ID
	s.renderer.byID[id].prefixes[prefixName] = []byte(`"` + as + `":`)
}

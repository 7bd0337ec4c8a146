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
	s.renderer.byID[id].prefixes[prefixName] = `"` + as + `":`
	s.renderer.byID[id].heads[prefixName] = newHead(`"` + as + `":`)
}

// RenderBySteps is Render without its short way.
func (r *Renderer) RenderBySteps(shape []byte) (value []byte, ok bool) {
	r.open = r.open[:0]
	r.extraText = nil
	ok = len(shape) > 0 && shape[0] == shapeVersion
	for at := 1; ok && at < len(shape); {
		value, at, ok = r.renderStep(value, shape, at)
	}
	return value, ok && len(r.open) == 0
}

package shred

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/google/uuid"

	"github.com/tarnhq/tarn/internal/format/column"
)

// What one value may add to the columns. Each element of a list adds an entry to
// every column under it, even if it takes no bytes, so without these bounds ten
// bytes could cost as much as megabytes do.
const (
	maxRowEntries = 2 << 20
	// Below that, a value has an allowance for each of the table's leaves, and for
	// each of its own bytes. That admits a list whose elements have 250 columns and four bytes.
	entriesPerLeaf = 8
	entriesPerByte = 64
	// inferredEntriesPerByte takes the place of entriesPerByte for a value that has no schema.
	inferredEntriesPerByte = 32
)

// A Shredder fills the typed columns of a table, a row at a time.
type Shredder struct {
	// SkipAudit is for a caller that renders every row itself: see exact.go.
	SkipAudit bool
	// Lenient is for a row that was first shredded under an earlier layout. Plain JSON
	// follows the latest schema, whose demands such a row may never have had to meet.
	Lenient bool
	// CommitMs is the commit time of the event whose value comes next. It chooses among the layout's Unframed.
	CommitMs int64
	// Timestamp is that event's.
	Timestamp int64

	tree    *column.Tree
	vectors []column.Vector
	typed   []column.Vector
	plans   map[SchemaName][]plan
	records []*Field // of the plan that is being compiled or followed
	plain   *field   // the JSON Schema for values that are not framed
	// plainObject takes the place of plain for objects. It may be nil.
	plainObject *field
	anyObject   *field   // see compileObject
	inferred    *field   // for JSON objects, if plain is nil
	carrier     *carrier // nil if the layout takes no schemas from values
	members     *JSONMembers
	echoes      map[int]*field // by column
	borrower    *borrower      // nil if rows do not borrow: see borrow.go
	declines    bool           // its plans have borrowed already, and what does not fit has a place to go
	canInfer    bool
	hasColumns  bool // for values
	isWhole     bool
	unframed    []ValueSchema // see framing.go
	header      []byte        // names one of those
	foreign     []SchemaName
	foreignKeys []SchemaName
	misprints   []int
	keys        *keyReader // nil if the layout has no schema for keys
	survey      *Survey    // of members
	sighted     *Survey    // of schemas
	renderer    *Renderer
	symbols     map[int]map[int32][]byte // see symbolsOf
	enums       map[numberedColumn][]int // see foreignSymbol
	versions    []Plan                   // see noteUnknown
	numbers     map[string]*numbering    // likewise, by message
	messageName string                   // of the Protobuf plan that is being followed
	unnamed     map[int]bool             // see unnamedColumns
	guessedIDs  map[int]bool             // see outgrow.go
	unbound     map[int]bool             // the layout's
	narrowed    map[int]bool             // likewise
	contested   map[int]int              // likewise
	inferredIDs map[int]bool             // the columns of the inferred plan
	madeUp      map[int]string           // see madeUpNames
	instance    uint64                   // counts the structs walked

	// The value being walked. A walk that cannot go on sets at to the end, so
	// that every open struct and list is closed with what it has.
	in         []byte
	named      naming
	at         int
	begin      int // of a JSON value, after its frame and any space
	shaped     int // the shape accounts for in[:shaped]
	shape      []byte
	unfit      []byte
	lack       []byte // see noteLack
	broken     bool   // the walk ended early
	inexact    bool   // the shape would not render the value
	misfits    int    // counts them all, where unfit has only the first
	culprit    *field // the borrowed Protobuf field of the first misfit that lies in one
	entries    int
	maxEntries int
	overBound  bool // entries passed maxEntries
	extra      extras

	followed     *plan // nil if the value names none
	undeclared   bool  // it follows the inferred plan or an echo, whose types the value need not obey
	isReshaped   bool  // that echo is a map for its object, or the reverse
	metNonFinite bool  // a NaN or an Infinity has been passed, and not put into a double
	respelledAt  int   // where the value of the last member in another spelling begins

	// A prefix of JSON that has been recognised, and where it lies.
	prefix                 prefix
	prefixStart, prefixEnd int
	spacing                prefix // what to add to a name's prefix, going by the last that was not guessed

	scratch, rendered []byte
	decoded           []byte // from base64
	index, counts     []int
	levels            []levels
}

type plan struct {
	Plan
	root       *field
	object     *field // takes the place of root for a JSON object, if it is set: see compileObject
	completion completion
}

// A Row tells what became of a value. Its slices last until the next Shred.
type Row struct {
	// Shape renders exactly the value. If it is nil, the value must be kept whole.
	Shape []byte
	// Unfit is why the value does not fit its schema, or nil.
	Unfit []byte
	// Extra is what went into _kafka_extra, or nil.
	Extra []byte
	// Entries is roughly how much the columns grew, and so how much work the row was.
	Entries int
	// OverBound means that the walk was stopped because it was too much work for the value's size.
	OverBound bool
	// Unplanned means that the value names a schema, or a message of one, that the layout lacks.
	Unplanned bool
	// Lacks means that it is Unfit only because the column of a field's name cannot hold its value.
	Lacks bool
	// AuditFailed means that the walk made a wrong shape, which is a bug.
	AuditFailed bool
}

// NewShredder appends to vectors, one for each leaf of tree, which must be the
// tree of layout.Columns. The caller may reset the vectors between rows.
func NewShredder(layout Layout, tree *column.Tree, vectors []column.Vector) (*Shredder, error) {
	s := &Shredder{tree: tree, vectors: vectors, plans: map[SchemaName][]plan{}, renderer: NewRenderer(tree, layout.Enums, vectors)}
	if len(layout.Typed) > 0 {
		s.typed = vectors[tree.Node(layout.Typed[0].ID).Lo:]
	}
	if layout.Extra {
		var err error
		if s.extra.column, err = s.compile(&Field{Kind: column.String}, tree.Node(column.ExtraID), ""); err != nil {
			return nil, err
		}
	}
	s.hasColumns = layout.hasValueColumns()
	s.isWhole = layout.Whole
	if layout.Whole {
		return s, nil
	}
	layout, err := layout.Unpacked()
	if err != nil {
		return nil, err
	}
	if len(layout.Keys) > 0 {
		if s.keys, err = newKeyReader(layout, tree, vectors); err != nil {
			return nil, err
		}
	}
	if layout.Extra {
		s.unframed = layout.Unframed
	}
	s.foreign = layout.Foreign
	s.foreignKeys = layout.ForeignKeys
	s.misprints = layout.Misprints
	s.members = NewJSONMembers(layout)
	s.unnamed = unnamedColumns(layout, s.members)
	s.madeUp = layout.madeUpNames(tree)
	s.contested = layout.Contested
	s.inferredIDs = layout.inferredColumns()
	s.guessedIDs = layout.guessedIDs()
	s.narrowed = layout.narrowedColumns(s.members)
	s.enums = enumsOf(layout.Plans)
	s.versions = layout.Plans
	s.echoes = map[int]*field{}
	var roots []*field
	for _, p := range layout.Plans {
		root, err := s.compilePlan(p)
		if err != nil {
			return nil, fmt.Errorf("schema %d: %w", p.SchemaID, err)
		}
		roots = append(roots, root)
	}
	completions := s.compileFills(layout, roots)
	if layout.TakesCarried() {
		s.carrier = &carrier{plans: map[string]*plan{}}
	}
	newestCarried := newestCarried(layout.Plans)
	for i, p := range layout.Plans {
		compiled := plan{Plan: p, root: roots[i], completion: completions[i]}
		if p.Type == Connect {
			compiled.root.markCarried()
			compiled.root.noteForeign("the value's own schema has no such field, or too many", func(*column.Node) bool { return true })
			s.carrier.plans[string(p.Digest)] = &compiled
			if i == newestCarried {
				s.carrier.newest = &compiled
			}
			continue
		}
		if compiled.object, err = s.compileObject(p); err != nil {
			return nil, fmt.Errorf("schema %d: %w", p.SchemaID, err)
		}
		byID, byGUID := SchemaName{ID: p.SchemaID}, SchemaName{GUID: p.GUID}
		s.plans[byID] = append(s.plans[byID], compiled)
		if p.GUID != uuid.Nil {
			s.plans[byGUID] = append(s.plans[byGUID], compiled)
		}
		if p.SchemaID == layout.PlainJSON {
			if err := s.compilePlain(p.Root); err != nil {
				return nil, fmt.Errorf("plain JSON: %w", err)
			}
		}
	}
	for _, alias := range layout.Aliases {
		if plans := s.plans[SchemaName{ID: alias.ID}]; plans != nil {
			s.plans[SchemaName{GUID: alias.GUID}] = plans
		}
	}
	s.borrower = newBorrower(layout)
	s.declines = layout.isWidened && layout.Extra
	s.canInfer = layout.CanInfer()
	s.unbound = SetOf(layout.Unbound)
	if s.plain == nil && (layout.Inferred != nil || s.canInfer) {
		var err error
		if s.inferred, err = s.compileJSON(cmp.Or(layout.Inferred, &Field{Kind: column.Struct}), nil); err != nil {
			return nil, fmt.Errorf("inferred columns: %w", err)
		}
		if len(layout.Plans) > 0 {
			s.inferred.noteForeign("only values that name a schema fill this column", func(*column.Node) bool { return true })
		}
	}
	s.compileJSONDefaults(layout, roots)
	return s, nil
}

func (s *Shredder) compilePlan(p Plan) (*field, error) {
	s.records = p.Records
	for _, record := range p.Records {
		if !checkSpare(record, len(p.Records)) {
			return nil, errors.New("a record is malformed")
		}
	}
	if p.Type == JSON {
		return s.compileJSON(p.Root, nil)
	}
	return s.compileRoot(p.Root)
}

func (s *Shredder) compileRoot(p *Field) (*field, error) {
	root, err := s.compile(p, s.tree.Root, "")
	if err != nil {
		return nil, err
	}
	s.finishRoot(root)
	return root, nil
}

func (s *Shredder) finishRoot(root *field) {
	root.findOthers()
	root.leaves = s.typed
}

// Shred adds one row to every typed column and to _kafka_extra, with all that it
// can read of value. It gives a shape only if that is exact: see exact.go.
func (s *Shredder) Shred(value []byte) Row { return s.ShredNamed(value, nil) }

// ShredNamed is Shred for an event that may have a SchemaHeader, whose value is given.
func (s *Shredder) ShredNamed(value, header []byte) (row Row) {
	if id := s.unframedSchema(); id != 0 && value != nil && len(header) == 0 {
		row = s.shredUnframed(value, id)
	} else {
		row = s.shredAsNamed(value, header)
	}
	if s.keys != nil {
		s.addKey(&row)
	}
	return row
}

// shredAsNamed follows the schema that the event names, or else takes its value for plain JSON.
func (s *Shredder) shredAsNamed(value, header []byte) Row {
	if s.declines {
		return s.shredDeclining(value, header)
	}
	row, named := s.shredOnce(value, header)
	if row.Extra != nil && named != nil && s.borrower != nil {
		return s.shredBorrowing(row, named.SchemaID, value, header)
	}
	return row
}

// shredOnce follows s's own plans. It also returns a plan of the schema that the value names, if s has that.
func (s *Shredder) shredOnce(value, header []byte) (row Row, named *Plan) {
	s.findPlans(value, header)
	if s.named.plans != nil {
		named = &s.named.plans[0].Plan
	}
	s.misfits = 0
	s.culprit = nil
	s.in = value
	s.at = 0
	s.shaped = 0
	s.shape = append(s.shape[:0], shapeVersion)
	s.unfit = s.unfit[:0]
	s.lack = s.lack[:0]
	s.broken = false
	s.inexact = false
	s.overBound = false
	s.followed = nil
	s.metNonFinite = false
	s.undeclared = false
	s.entries = len(s.typed)
	s.allow(entriesPerByte)
	s.prefixEnd, s.spacing = -1, 0

	if s.hasColumns || s.extra.column != nil && len(s.plans) > 0 {
		row = s.fillColumns()
	} else {
		row = s.keepWhole()
	}
	if s.survey != nil {
		s.surveyLeftovers()
	}
	if s.carrier != nil {
		s.carrier.schema, s.carrier.isEnvelope = carriedSchema{}, false
	}
	s.in, s.named = nil, naming{}
	s.extra.reset()
	return row, named
}

// isLenient reports whether the value that is being walked may lack what its plan demands.
func (s *Shredder) isLenient() bool { return s.Lenient && s.followed == nil }

// allow sets the bound on the entries of the value that is being walked.
func (s *Shredder) allow(perByte int) {
	s.maxEntries = min(maxRowEntries, entriesPerLeaf*len(s.typed)+perByte*len(s.in))
}

// keepWhole is fillColumns until there is a column. Only a survey looks inside the value.
func (s *Shredder) keepWhole() (row Row) {
	s.finishExtra()
	if s.survey != nil && s.walk() {
		return row
	}
	s.addNullRow()
	s.unfit = s.unfit[:0]
	s.explainUntyped()
	if len(s.unfit) > 0 {
		row.Unfit = s.unfit
	}
	return row
}

func (s *Shredder) addNullRow() {
	for i := range s.typed {
		s.typed[i].AddLevels(0, 0)
	}
}

func (s *Shredder) fillColumns() Row {
	if !s.SkipAudit {
		s.renderer.skipAll()
	}
	planned := s.walk()
	if !planned {
		s.inexact = true
		s.addNullRow()
	}
	lacks := len(s.unfit) == 0 && len(s.lack) > 0
	if lacks {
		s.unfit = append(s.unfit, s.lack...)
	}
	row := Row{Lacks: lacks, Entries: s.entries, OverBound: s.overBound, Extra: s.finishExtra()}
	row.Unplanned = !planned && (s.named.found && !s.namesForeign() || s.isEnvelope())
	if len(s.unfit) > 0 {
		row.Unfit = s.unfit
		row.Entries += len(s.unfit) / 8 // its path may be far longer than the value
	} else if !s.inexact {
		s.literal(len(s.in))
		row.AuditFailed = !s.SkipAudit && !s.audit()
		if !row.AuditFailed {
			row.Shape = s.shape
		}
	}
	return row
}

// A naming is what an event says of its value's schema.
type naming struct {
	found bool
	name  SchemaName
	plans []plan // nil if the layout lacks the schema
	// header is what follows the name in the header, or nil if the name is in the value.
	header []byte
	// wholeHeader is for a Survey.
	wholeHeader []byte
}

// findPlans looks in the header first, as Confluent's deserializers do.
func (s *Shredder) findPlans(value, header []byte) {
	name, size := parseSchemaName(header, true)
	// Only tables with _kafka_extra follow headers, so that all releases agree on the others.
	if size > 0 && s.extra.column != nil {
		s.named.header = header[size:]
	} else {
		name, size = parseSchemaName(value, false)
	}
	if size == 0 || value == nil {
		return
	}
	s.named.found, s.named.name = true, name
	s.named.wholeHeader = header
	s.named.plans = s.plans[name]
	if s.named.plans == nil {
		s.sighted.sight(name, value, header)
	}
}

// walk reports false if it found no plan, and so added nothing.
func (s *Shredder) walk() bool {
	framed := s.named.found && s.named.header == nil
	if s.named.plans != nil {
		return s.followPlans()
	}
	s.skipByteOrderMark()
	switch {
	case s.carrier != nil && s.peek() == '{' && s.followCarried():
		return true
	case s.inferred != nil && s.peek() == '{':
		s.allow(inferredEntriesPerByte)
		s.undeclared = true
		s.jsonRoot(s.inferred)
		return true
	case framed || s.in == nil:
	case s.plainObject != nil && s.peek() == '{':
		s.jsonRoot(s.plainObject)
		return true
	case s.plain != nil:
		s.jsonRoot(s.plain)
		return true
	}
	s.explainUntyped()
	return false
}

func (s *Shredder) namesForeign() bool {
	return s.named.found && slices.Contains(s.foreign, s.named.name)
}

// explainUntyped notes why no plan is for the value, if the value is at fault.
func (s *Shredder) explainUntyped() {
	switch {
	case s.isWhole:
	case s.in == nil && (s.extra.column != nil || len(s.plans) > 0):
		// Even before the table has a column, or a tombstone's row could come to look like that of {}.
		s.misfit(nil, "the value is null")
	case s.namesForeign():
		s.unfit = fmt.Appendf(s.unfit, "schema id %v belongs to another topic; if it is right, register that schema for this one too", s.named.name)
	case len(s.plans) == 0 && s.unframedSchema() != 0 && !s.isPlainObject(s.in, 0) && (!s.named.found || !s.hasColumns):
		s.unfit = fmt.Appendf(s.unfit, "table.value.schema.id names schema %d, which is unknown or cannot be used", s.unframedSchema())
	case len(s.plans) == 0 && !s.hasColumns: // any bytes may begin as a frame does
	case s.named.found:
		s.unfit = fmt.Appendf(s.unfit, "unknown schema id %v", s.named.name)
	case s.carrier != nil && s.hasColumns:
		s.misfit(nil, s.carrier.whyNotCarried())
	case len(s.plans) > 0 && s.extra.column == nil:
		s.misfit(nil, "the value does not begin with a schema id")
	case len(s.plans) > 0:
		s.misfit(nil, "the value does not begin with a schema id, and table.value.schema.id names no schema that reads it")
	case isUTF16Object(s.in):
		s.misfit(nil, "JSON must be UTF-8, and this value is UTF-16")
	}
}

// followPlans is walk for a value whose schema the layout has.
func (s *Shredder) followPlans() bool {
	plans := s.named.plans
	if s.named.header == nil {
		s.at = frameBytes
	}
	s.followed = &plans[0]
	s.records = plans[0].Records
	switch plans[0].Type {
	case JSON:
		s.skipByteOrderMark()
		root := plans[0].root
		if plans[0].object != nil && s.peek() == '{' {
			root = plans[0].object
		}
		s.jsonRoot(root)
	case Avro:
		s.chargeSpares(plans[0].root)
		s.avroRoot(plans[0].root)
		s.complete(plans[0].completion)
	default:
		return s.followMessage()
	}
	return true
}

// followMessage is followPlans for Protobuf.
func (s *Shredder) followMessage() bool {
	start := s.at
	p := s.findMessagePlan()
	s.followed = p
	if p == nil {
		s.sighted.sight(s.named.name, s.in, s.named.wholeHeader)
		s.misfit(nil, "the message index names no message that has columns")
		return false
	}
	hadNoIndex := s.named.header == nil && s.at == start
	s.records = p.Records
	s.messageName = p.Name
	s.chargeSpares(p.root)
	s.message(p.root, 0)
	s.complete(p.completion)
	if slices.Contains(s.misprints, p.SchemaID) {
		s.noteLack(fmt.Sprint("schema ", p.SchemaID), "an earlier release may have stored it with a field of the wrong type")
	}
	if hadNoIndex && s.broken { // then it may have named a deeply nested message after all
		s.sighted.sight(s.named.name, s.in, s.named.wholeHeader)
	}
	return true
}

// namedMessage reads the message index, from wherever the schema's name was.
func (s *Shredder) namedMessage() []int {
	if s.named.header == nil {
		return s.messageIndex()
	}
	value := s.in
	s.in = s.named.header
	index := s.messageIndex()
	s.in, s.at = value, 0
	return index
}

// misfit notes the first reason why the value does not fit. f may be nil.
func (s *Shredder) misfit(f *field, reason string) {
	s.misfits++
	if s.culprit == nil && s.declines {
		s.culprit = f.borrowedAncestor()
	}
	if len(s.unfit) > 0 {
		return
	}
	if f != nil && f.path != "" {
		s.unfit = append(append(s.unfit, f.path...), ": "...)
	}
	s.unfit = append(s.unfit, reason...)
}

// reject makes f null because what the value has for it does not fit.
func (s *Shredder) reject(f *field, rep uint8, reason string) {
	s.misfit(f, reason)
	f.addNull(rep)
}

// stop ends the walk.
func (s *Shredder) stop(f *field, reason string) {
	s.misfit(f, reason)
	s.at, s.broken = len(s.in), true
}

// literal makes the shape hold the input up to end as it is.
func (s *Shredder) literal(end int) {
	switch size := end - s.shaped; {
	case size <= 0:
		return
	case size == 1:
		s.shape, s.shaped = append(s.shape, byte(opLiteral)|1<<opBits, s.in[s.shaped]), end
		return
	case size <= maxShortLiteral:
		s.shape = append(s.shape, byte(opLiteral)|byte(size)<<opBits)
	default:
		s.shape = binary.AppendUvarint(append(s.shape, byte(opLiteral)), uint64(size))
	}
	s.shape, s.shaped = append(s.shape, s.in[s.shaped:end]...), end
}

// emit adds an op that renders in[start:end]. What lies between the last op
// and start becomes its prefix and a literal.
func (s *Shredder) emit(code op, f *field, start, end int) {
	if start == s.shaped+1 && f != nil && f.shortID != 0 {
		s.shape, s.shaped = append(s.shape, byte(code)|byte(prefixByte)<<opBits, s.in[start-1], f.shortID), end
		return
	}
	if start == s.shaped && f != nil && f.shortID != 0 {
		s.shape, s.shaped = append(s.shape, byte(code), f.shortID), end
		return
	}
	if start > s.shaped {
		s.literal(start - 1)
		s.shape = append(s.shape, byte(code)|byte(prefixByte)<<opBits, s.in[start-1])
	} else {
		s.shape = append(s.shape, byte(code))
	}
	if s.shaped = end; f != nil {
		s.appendID(f)
	}
}

func (s *Shredder) appendID(f *field) {
	if s.shape = append(s.shape, f.id[0]); len(f.id) > 1 {
		s.shape = append(s.shape, f.id[1:]...)
	}
}

// argument follows an op that takes one.
func (s *Shredder) argument(n uint32) { s.shape = binary.AppendUvarint(s.shape, uint64(n)) }

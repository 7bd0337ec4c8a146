package shred

// shapeVersion begins every shape. Stored shapes are the only copy of their
// events, so what an op renders can never change: add a version instead.
const shapeVersion = 1

// An op is one step of a shape. It shares a byte with a prefix. From opSkip
// on, a field id follows, and from opEscaped on, an argument too.
type op byte

const (
	opLiteral op = iota // bytes held in the shape
	opBegin             // the varint length of all up to the matching opEnd
	opEnd

	// These three name a column for the prefix's sake, and take no value.
	opObject // {
	opArray  // [
	opNull   // null

	// The rest take their column's next value.
	opSkip
	opVerbatim
	opQuoted
	opInteger
	opBoolean
	opDate
	opVarint
	opZigzag
	opZigzagMillis
	opFixed32
	opFixed64
	opFloat32
	opVarintBytes
	opZigzagBytes

	opEscaped    // argument: which characters are escaped
	opShortest   // argument: the fewest decimals
	opRounded    // argument: the exact number of decimals
	opTime       // argument: see timeArgument
	opVarintEnum // argument: an index into Enums
	opZigzagEnum
	opDecimal   // argument: the size in bytes, or 0 for the shortest with its length
	opTimestamp // argument: the nanoseconds below the microsecond

	// opExtra renders a leftover. It names a column only for the prefix's sake.
	opExtra // argument: an extraForm, and where in the row's _kafka_extra to look

	opRecoded // argument: a recoding, and its parameter
)

// A prefix is what comes just before a value. Spelling it in three bits keeps
// a shape at about two bytes a field, so that rows whose shapes all differ
// still cost little.
type prefix byte

const (
	noPrefix       prefix = iota
	prefixName            // "name":
	prefixNextName        // ,"name":
	prefixSpacedName
	prefixNextSpacedName
	prefixComma
	prefixSpacedComma
	prefixByte // the byte that follows the op

	opBits = 5
	opMask = 1<<opBits - 1

	// A literal up to this long has its length in place of a prefix.
	maxShortLiteral = 7
)

// prefixes returns the text of each prefix for a column of the given name.
func prefixes(name string) [prefixByte]string {
	key := `"` + name + `":`
	return [...]string{"", key, "," + key, key + " ", ", " + key + " ", ",", ", "}
}

package column

// OwnPrefix begins the name of each of Tarn's own columns.
const OwnPrefix = "_kafka_"

// The field ids of Tarn's own columns.
const (
	PartitionID = 1 + iota
	OffsetID
	TimestampID
	CommitTimeID
	KeyID
	HeadersID
	HeaderID
	HeaderKeyID
	HeaderValueID
	HeaderRawKeyID
	ValueID
	ErrorID
	ShapeID
	RawTimestampID
	ExtraID

	// FirstTypedID is the first id of a column that comes from a schema.
	FirstTypedID = 32
)

// Own returns the columns that every table begins with. A null and an empty
// key, value or header value are SQL's NULL and an empty binary.
func Own() []Column {
	return []Column{
		{ID: PartitionID, Name: "_kafka_partition", Kind: Int, Required: true},
		{ID: OffsetID, Name: "_kafka_offset", Kind: Long, Required: true},
		{ID: TimestampID, Name: "_kafka_timestamp", Kind: TimestampTZ},
		{ID: CommitTimeID, Name: "_kafka_commit_time", Kind: TimestampTZ, Required: true},
		{ID: KeyID, Name: "_kafka_key", Kind: Binary},
		{ID: HeadersID, Name: "_kafka_headers", Kind: List, Children: []Column{
			{ID: HeaderID, Name: "element", Kind: Struct, Required: true, Children: []Column{
				{ID: HeaderKeyID, Name: "key", Kind: String, Required: true},
				{ID: HeaderValueID, Name: "value", Kind: Binary},
				// Only for a key that is not UTF-8, which "key" holds repaired.
				{ID: HeaderRawKeyID, Name: "raw_key", Kind: Binary},
			}},
		}},
		// Only where the typed columns cannot reproduce the value.
		{ID: ValueID, Name: "_kafka_value", Kind: Binary},
		// Only where the value does not fit its schema: the reason.
		{ID: ErrorID, Name: "_kafka_error", Kind: String},
		// How to render the value from the typed columns.
		{ID: ShapeID, Name: "_kafka_shape", Kind: Binary},
		// Only for a timestamp outside the years 1 to 9999: its milliseconds.
		{ID: RawTimestampID, Name: "_kafka_raw_timestamp", Kind: Long},
	}
}

// Extra returns the column for what a typed row has beyond its typed columns,
// as JSON. A table has it from format level 2 on.
func Extra() Column { return Column{ID: ExtraID, Name: "_kafka_extra", Kind: String} }

// Shown returns a file's columns as engines are to list them: the user's first,
// and then those of Tarn's that hold a part of the event. The shape holds none.
func Shown(columns []Column, rawTimestamps bool) []Column {
	var typed, own []Column
	for _, c := range columns {
		switch {
		case c.ID >= FirstTypedID:
			typed = append(typed, c)
		case c.ID == ShapeID:
		case c.ID == RawTimestampID && !rawTimestamps:
		default:
			own = append(own, c)
		}
	}
	return append(typed, own...)
}

package tablefile

import "testing"

// The struct is a_struct in the files, and takes the name a since no other version has values.
func TestAMemberThatComesToShareAFieldsFullNameGetsAnother(t *testing.T) {
	newNamedTable(t).fold(`{"a.b":1}`).
		register(avroField("a", `"null"`), avroField("a", `{"type":"record","name":"A","fields":[{"name":"b","type":"int"}]}`)).
		fold("\x02\x0e").backfill().want("a.b", "unavailable").want("a.b_35", "int: null 7")
}

package schema

// Earlier releases could store a Protobuf descriptor as another schema, its misprint. Its producers send the
// same descriptor after an upgrade, and must go on working. So the right schema may follow its misprint, and
// the misprint stays for a rollback. See journal/bug-a-descriptor-was-stored-as-another-schema.md.

import "slices"

// matchMisprint is match as those releases did it, for a candidate that they would have misprinted.
func (s *Set) matchMisprint(versions []Version, c candidate) (Version, bool) {
	if c.parsed.Misprint == nil {
		return Version{}, false
	}
	c.bare = bareGUID(c.parsed.Misprint, c.References)
	return s.match(versions, c)
}

// hasMisprint reports whether one of the versions was admitted in c's place. It goes by the text too,
// since c refers to other versions once the misprints among its imports have been followed by the right ones.
func (s *Set) hasMisprint(versions []Version, c candidate) bool {
	if c.parsed.Misprint == nil {
		return false
	}
	_, found := s.matchMisprint(versions, c)
	return found || slices.ContainsFunc(versions, func(v Version) bool { return s.byID[v.ID].Text == c.parsed.Misprint.Text })
}

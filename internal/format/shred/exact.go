package shred

import "bytes"

// A row gets a shape only if the shape renders its very bytes. That follows from
// three rules:
//
//  1. The steps tile the value. emit and literal each take up where the last left
//     off, and a prefix is used only after it was compared with the input.
//  2. Each op renders the bytes that it covers. For copied text, and for numbers
//     in their only shortest form, that is so by their syntax, and the walk tests
//     for that form. Any other op is confirmed: rendered alone, and compared.
//  3. The shape takes the row's values, in order. Each is added together with its
//     op, and whatever adds one without, or takes one back, marks the row inexact.
//
// A slip in any of that would change an event for good. So every row is also
// rendered whole, and compared, when its file is read back. If that fails, the
// file is made again with the audit, which does the same as each row is shredded.
// A row that fails the audit keeps its raw value.

// shortest reports whether the varint from start up to here has no padding.
func (s *Shredder) shortest(start int) bool { return s.at == start+1 || s.in[s.at-1] != 0 }

func (s *Shredder) require(exact bool) {
	if !exact {
		s.inexact = true
	}
}

// confirm requires that an op render f's newest value as in[start:end].
func (s *Shredder) confirm(code op, arg uint32, f *field, start, end int) {
	s.require(s.renders(code, arg, f, start, end))
}

// renders reports whether it does.
func (s *Shredder) renders(code op, arg uint32, f *field, start, end int) bool {
	var n int64
	var b []byte
	if last := f.vector.Values() - 1; f.node.HoldsBytes {
		b = f.vector.At(last)
	} else {
		n = f.vector.Numbers[last]
	}
	var ok bool
	s.rendered, ok = s.renderer.appendValue(s.rendered[:0], code, arg, n, b)
	return ok && bytes.Equal(s.rendered, s.in[start:end])
}

// audit reports whether the shape renders the value. It also requires that the
// shape take every value of its row, since a reader finds the next row where this
// one's shape left off.
func (s *Shredder) audit() bool {
	var ok bool
	s.rendered, ok = s.renderer.Render(s.rendered[:0], s.shape)
	return ok && bytes.Equal(s.rendered, s.in) && !s.renderer.skipAll()
}

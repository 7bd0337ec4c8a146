# Whether to render every row back

**Status:** partly. Every row is still rendered back, but when its file is read back ([read-back](read-back.md)).

## The problem

A row keeps no raw value if its shape gives back the same bytes. We made sure of that in the plainest way: render every
row and compare. On real processes that was 7% of a compactor and 16% of folding, and it did again, for every field, what
the parser had only just done.

## Options

- **Match the value against earlier rows' shapes**, comparing the literal runs and parsing only the fields. Not built. In
  a row group of `app_events`, 15% of the rows have a shape that no row before them had, and the rest are spread over
  five hundred, so finding the shape is as much work as parsing. What repeats is smaller: which member follows which.
  The parser now remembers four followers for each member, and tests a name in three words.
- **Prove each step.** The steps tile the value, so the row is exact if each step is. Copied text is exact as it stands.
  A varint or a short decimal is exact if it is in its shortest form, which is one comparison. Escapes, times, decimals
  and floats are rendered, but only that field. We built this (e091b64); `exact.go` has the argument.

## What it cost

The old check would have caught a bug in the parser that nobody had thought of, and kept the raw value. Without it such a bug
could change an event for good. Three things stood against that:

- One row in 64 was still rendered whole, and after a single failure that writer rendered every row. A rare bug could get past.
- The tests' own table renders every row, under every property test and fuzzer of the package. Each of the four
  fuzzers ran for three minutes without a finding.
- `TestDamagedValuesGetOnlyExactShapes` pads varints, widens them, and changes digits, signs and escapes. We took out
  twelve of the guards one at a time to see whether it would notice.

**At first it missed six of the twelve.** It fed damaged values back into its pool, which soon held only rubbish, and it
lacked values such as `-0` and a leap second. One of the six showed a hole in the old check as well: an `int32` sent with
33 bits would render back from memory, and be cut only when the file is written. The parser has always cut it first, but
no test said so. All twelve are now caught.

## The choice: both

We put the whole comparison back (23b44c1), for every row, and kept the proofs. The table file is the only copy of an event, and the
saving was 7% of a compactor, or 2% of a machine that runs everything. A test that at first missed half of the holes
that we made for it is not evidence enough to spend the one guard that needs no foresight.

**Later.** The comparison moved to where a file is [read back](read-back.md), which renders every row from the encoded bytes.

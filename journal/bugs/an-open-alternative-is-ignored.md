# `anyOf: [integer, {}]` gave a valid string a null

**Found by** independent testing.

**How it showed.** The string's row had a null and an error, so `count(n)` was short.

**Cause.** An alternative without a type yielded to the other. That is right for `allOf`, and for `{"required": [...]}`.

**Fix.** Beside `true`, or a schema of only annotations, the type is a guess. The first value that does not fit moves the name to a column of text, as for an inferred column under a schema.

**Not chosen.** JSON text from the start would retype working tables at their next version, and put quotes around their strings. Taking every untyped alternative for open would include `{"not": {}}`, which generators write for "optional".

**Cost.** Each JSON Schema is parsed once more when it is planned. Beside an untyped alternative with other keywords, such a value still gets an error.

**Test.** `TestAnAlternativeThatTakesAnythingLeavesNoValidValueNull`.

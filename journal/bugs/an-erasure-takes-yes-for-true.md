# An erasure of `b = true` chose the events with "yes" and "1"

**How it showed.** Independent testing saw it in a dry run, on a column of text. `b = DATE '2025-01-02'` likewise chose every time of that day, and a comparison with a timestamp ignored the text's offset.

**Cause.** DuckDB converts text to the type of the other side. The erasure looked for such conversions only if that was a number.

**Fix.** The same rule holds for booleans, dates, times, intervals and UUIDs. A cell matches only if it is the plain spelling of the value that it converts to, and is otherwise counted as unsure. Computed text is refused. A cast that the user has written stands.

**Not chosen.** Refusing every such condition: `b = true` is exact where the texts are `true` and `false`.

**Cost.** A time in ISO 8601 that is kept as text, and compared with a timestamp, is unsure until the condition casts it.

**Test.** `TestAnErasureTakesNoTextThatOnlyConvertsToTheValue`.

# `WITH … INSERT` was a syntax error in `tarn sql`

**How it showed.** The author found it while testing [the fix for stored pivots](topic-named-like-a-file.md#mended-later). `UPDATE`, `DELETE` and `MERGE` failed in that place too.

**Cause.** Whatever began with `WITH` was taken for a query, and put inside another.

**Fix.** The word after the clause decides.

**Test.** `TestEveryStatementThatHasRowsPrintsThem`.

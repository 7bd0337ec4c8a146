# A layout that was derived from files tied no field to their further columns

**Found by** independent testing of [the fix before](derived-layout-forgets-its-names.md).

**How it showed.** After `tarn restore --from` or a repair, in three ways.

- If inference then ended, an inferred column kept its name and was null in each new row, with no error.
- If it went on, one event guessed the type again. The name moved, and all older rows lost the field.
- When `zip` turned to text it took the column of a real field `zip_string`. For plain JSON that fix had caused this, by using such a column again.

**The cause.** The files' columns had no fields in the inferred plan, and names alone do not tell whose a column is.

**The fix.** `bindOrphans` gives each such column the member of its name, with the column's own type. It runs at once if the backup's layout infers, and otherwise at the first inference.
A column that could be something else, such as a retyped field's or a union, counts only if a stored shape renders its name as a JSON member's. The survey for JSON text notes those in `Made`, so no format changes.
A new row whose member has a column that nothing fills gets an error.

**Not chosen.** Binding at once in every derived layout would give Avro tables a plan for plain JSON.
Never using `zip_string` again would give an error to all old rows of a field that really was retyped, which is far more common.

**The cost.** With such a pair of names, a repair reads on until a row uses the second, up to its bound of 1 GiB.

**Later.** [The rest](derived-layout-and-its-last-gaps.md) was mended too.

**Shown by** `TestAColumnThatIsNewerThanTheBackupIsFilledThoughInferenceEnds`, `TestAFieldKeepsItsTypeOnceTheLayoutIsLost`, `TestARowGetsAnErrorIfNothingFillsItsMembersColumn`,
`TestAFieldThatLooksLikeAnothersSecondColumnStaysItselfOnceTheLayoutIsLost` and `TestARestoreFromAFileGivesNoFieldTheColumnOfAnother`.

# A field that took another's name was null in older rows

**How it showed.** Field 1 gives up `a`, and field 2 is later renamed from `b` to `a`. In the rows between, `a` was null. In the newest rows, `b` was. Field 2 was whole in neither column.

**Cause.** A column belonged to the field that last had it, even in versions that lack that field. And two columns that had once stood side by side were never copied into each other.

**Fix.** In the rows of a version, a column is still the last holder's if that has a value there, of its own or by default. Otherwise it is the next holder's (`owners` in `shred/lineage.go`).
That rule alone decides, so the second is gone. Only nulls are filled.

**Tests.** `TestAFieldThatTakesAnothersNameIsInThatColumnInOlderRows`, and `TestNoNameOfAFieldIsNullInOlderRowsThoughNamesPassBetweenFields`, in which five names are dealt out anew in each version.

**Cost.** Nothing new is stored. Such a change has the table rewritten, as any rename does.

## Still open: rows that have the first field

In the oldest rows `a` has field 1, and a reader with the latest schema gets field 2. No fix is possible. SQL showed field 1 as `a` while that was the only schema, a value that has been shown
must not change (promise 93), and one cell cannot hold both. Giving field 2 another column would leave `a` null in every new row, and refusing the schema breaks the same promise.
**Test:** `TestAColumnWhoseNameHasPassedToAnotherFieldHasOnlyThatField`, expected to fail.

**Checked a second time: the argument holds,** and needs one more step for rows that are written once both versions exist, as in that test. Nothing has been shown of those. But their consumers decode them
by the schema that they name, and get field 1 as `a`. Putting field 2 there would be as wrong for them, and leave field 1 in no column, against promise 39.

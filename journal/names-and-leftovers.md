# The layout notes what rows have left over, so no name comes before its values

**Status:** stands.

**The bug that led to it.** A new column had its field's name before older rows had their values.

**Found by** independent testing of the tables, and again by replaying other projects' public reports.

**How it showed.** 1,000 events had `"coupons": []`, and then one had a coupon. Until the backfill ended, a count of empty lists gave 0, with no error.
So it went with a key such as `"404"` that became frequent, and with fields that had come while `table.columns` was `schema`.
A search for the same mistake found floods of keys, and fields that came under `none`, nullable Avro ones included.

**The cause.** Inference and `Relate` each guessed whether old rows could have a new column's values. Inference held that a member "would have got its column with the first event that had it", which is untrue of all that it passes over.

## The options

| Option | Outcome |
|---|---|
| Every new column waits for all older rows with leftovers | Argued. It needs nothing stored. But one `[]` or stray event anywhere would keep every later field's name away for a backfill |
| A filter of leftover names for each file, in the index | Argued. It changes proposals, pages and parts. Pending columns become any set, where a schema's id is made from a count |
| **The layout notes what rows have left over** | Chosen. A fold already grows the layout before it stores a file, so the note is always ahead of the files |

## The fix

`awaitOlderRows` is the one rule. A new column waits for all older rows with leftovers if its path is noted, or if nothing is known.
Any other waits only for rows from before the notes began, of which a table that has caught up has none. The files of each view then decide, as before.

- Keys that look like data take one entry for each object. Past 256 paths or 8 KiB, an object is noted as "anything", and at last the whole value. That only makes names wait. The next new column then begins the notes afresh.
- Notes go on under `table.columns=schema`, and beside an Avro or Protobuf schema. A layout that has no room to grow notes "anything".
- A file is written again under exactly the layout that its survey gave. The newest one could have a rival's struct, under which nothing is noted yet.
- An earlier release's layout has no notes. They begin when it is next used, and the backfill that follows takes them.

## The cost

- Each new path is a version of the layout, so the files with leftovers are read again, as for a new column.
- The survey no longer skips a member that is `[]`: one more look-up for each such member without a column.
- Under an object that has had a flood of keys, new fields wait for the backfill from then on.

**Still open.** A restored cluster that takes no writes yet can note nothing. Tail files that it has folded could be reused by `live` after it opens, until a compactor overtakes them. That is from reading.

**Shown by** `TestANewColumnWaitsForOlderRowsThatHaveItsValues`, `TestAMemberThatHadNoTypeWaitsForItsOlderRows` and `TestAKeyOfAFloodWaitsForItsOlderRow`.
`TestAWhollyNewFieldHasItsNameAtOnceAmongLeftovers` holds the other side.

# A name shows what the decoder gives

**Status:** stands.

**Problem.** Eight known issues gave wrong SQL answers with no fault at all. An Avro field that was renamed, removed and added again showed another field's values. Two ids above 2⁵³ became equal.
The bytes `test test` became the number 8.9e252. Each earlier fix had added a case, and the count did not fall.

They had one cause. `Relate` promised that a cell never changes, so that `live` and a later fold would agree. It therefore had to guess, once and for good, which members of a schema's versions were one field.
Every later version had to live with those guesses. That took owners and tenures of columns, first defaults, displaced defaults, Shredders that did without borrowed fields, and a backfill that tried four readings of a row and kept the one that lost nothing.

## Options

| Option | Result |
|---|---|
| Keep cells fixed, and withhold the name for each case that cannot be followed | Not built. It is safe, but each case must still be found first, and a table that is wrong stays so |
| Decode each row with a stock library, and put the result into columns | Not built. A shape renders the event from the columns of its own schema, so those must be filled anyway, and every row would be decoded twice |
| Move the old column to the new name, as Iceberg renames do | Not built. It would spare the backfill of a rename, but the new version's rows still need a column of their own name to render from, and PyIceberg goes by the files' names in nested lists |
| **Cells are a function of the row's bytes and the layout** | Chosen |

`Relate` now starts from nothing each time. For each name it takes the newest version that has it as the reader, and resolves every plan against that as the format's decoder would (`resolve.go`).
It then compares what the old and the new fills do (`changes.go`). Where they differ, the name waits for a backfill, which shreds the bytes afresh and keeps nothing.
So `live` and the table still agree under every name that is shown, and nothing has to be guessed early. An upgrade is the same thing with every file read, which is why old tables mend themselves.

## Decisions within it

- **The reader of a removed name** is the last version that had it. Making its old rows null again would have cost a backfill for each removed field with a default.
- **Where Avro's decoder fails,** because a version has dropped an alias and has no default, the aliases of the versions between decide. Withholding was the alternative, and would have punished an everyday tidying. With a default the decoder does not fail, and old rows show the default. That surprises, but it is what every consumer gets.
- **A reused Protobuf number** is withheld. The decoder mixes two fields, and the earlier answer, a zero, is nobody's.
- **A renamed field's old column is still filled,** under a made-up name. A running streaming read goes by field ids, and would otherwise get nulls with no error. That ends after four more renames: with all names filled, relating 1,500 renames of one field made 2.2 million fills and took 64 s, and 20 s before this change. With the bound it makes 7,495 and takes 0.9 s. Each is one run on a busy machine.
- **A node asks the registry again before it stores a refill.** Starting from nothing has this price: one whose registry is a moment behind would take the version before for the reader.
- **Defaults are compared by value,** by walking them into cells. Every version declares them again, so comparing plans would have made each registration a backfill.
- **Rows of another format** get declared defaults, and no Protobuf zeros: a zero would change `avg` of old JSON for a field that nobody gave a default. JSON gets them in the walk, since cells cannot tell an absent member from a null.
- **Stray JSON** is an error of its row, however often it comes. The count that moved a name to text is gone: text gave `9` for the largest of 9 and 100. An id is never added up, so it moves at the first value.
- **Text takes a name only if the newest type is text,** a time, or an id that began as plain JSON. No decoder makes text of an older number either, but a query that is written for a string is not misled by one, and ids that become strings are common.
- **A field that becomes a union** shows its older values in their branch. The first version kept the text that earlier releases gave, but `max` over that is the same wrong `9`. The copy is one level deeper, so a fill says at which levels that begins.
- **An integer that a double would round** is an error in plain JSON, like any stray. Under a schema that allows it, an error would make a sum of valid rows short, so the name moves to a long if that is the newest type and holds all values, and is otherwise withheld. Only Avro's own promotion rounds.
- **A value without an id** follows only a setting. That has times in it, because a backfill would otherwise read old rows by the producer's next schema. Keeping the times in the layout instead was not built: they would be those at which a compactor noticed, and a mistake could not be corrected.
- **A survey notes every registered id,** not 64. Other topics' schemas cost no parsing, so they can crowd out nothing. Past 512 KiB of shared schemas that fit none of their values, rows still get `unknown schema id`.

## Wrong guesses

- Withholding both names when a record enters a union looked simpler than copying between them. It would have left the table with no usable name. Treating the branch as one more version of the root took less code than the two files that did it before.
- Inheriting aliases only from the version just before missed a union's branch that was away for some versions.
- A lenient second reading for rows without an error, and a strict one for the others, changed a row's error at each backfill. A property test found that. The lenient one now always comes first.
- A default of null was taken for no default, so an older version's default showed. The random histories against stock decoders (`test/interop/histories`) found that in their first hundred, with two more faults: a valid long beside an inferred double was an error of its row, and an empty list as a default withheld its members' names.
- A record that enters a union keeps its struct, so its old members lie beside the branches. The branch was first known by that struct's name, and a member of the same name took it for itself.

## What was checked

300 random histories of JSON, Avro and Protobuf were folded by the previous release's code, then related and backfilled by this one, in memory. Every event kept its bytes.
Those with a schema and no inferred column showed under each name what a new table shows. Of the 75 with a JSON Schema, 16 lost a name for good.

## What it costs

Old names after a rename, automatic columns for values without an id, and one reading of every table file after the upgrade. A changed default now takes its name away for a backfill.
The package has about as many lines as before: what the guesses took, the cases that are now read rightly take again.

# Random histories, judged by stock decoders

**Status:** stands.

**The problem.** Each wrong column was found by hand and fixed by itself, and the next round found as many. Tarn's own random histories compared its names with its own idea of a field, so they shared its mistakes.

| Option | Verdict |
|---|---|
| A model in Go, beside `format/shred` | Argued. Quick, but it would use the product's Avro library, and no engine |
| Decode each row once with the whole newest schema | Argued. One incompatible field fails the row, and hides every other name |
| **Decode each leaf with a reader that is cut down to it, in Python, and compare with what engines read from a real cluster** | Chosen. fastavro, protobuf and `json` touch the bytes, and nothing of Tarn does |

`test/interop/histories` makes three to five versions from a seed, each with up to three changes, and events of the newest version and of lagging producers. A hundred histories take their steps together, since each step waits for a fold.
With both engines, DuckDB reads `live` and `tables` after each step, and Spark `live` after every other. At the end both read every snapshot that they are offered, and a consumer and the table's files must give the bytes that were sent.

**What the rule left open,** and how the judge settles it:

- A snapshot does not say which version was its reader. Any from its rows' newest writer to the subject's newest will do, but one must explain all its names.
- Stock Avro decoders differ where an alias is also a field's name. Each of their answers passes, and so does withholding.
- Protobuf's decoder reads any bytes under a reused number. Its answer passes, and so does withholding.
- Where no decoder gives a value, a name may show what declarations prove: the row's own value, followed by name, alias or number, or a declared default.
- After the backfill, a name may be withheld only if some writer is undefined under it. Two dozen more values of each version are decoded to learn that.

`judge.py` begins with five more cases that pass though no decoder gives them.

**Results.** On the code of format level 5, 60 histories gave over a hundred finds, with both engines. The rewrite of the names was then played five times as it changed, a hundred new seeds each time, with DuckDB alone.
The finds fell from 95 to 5, partly through fixes and partly through the cases above. They included a null default that lost to an older one, text under a numeric reader, a Protobuf field that
dropped `optional` and stayed null, and a null record that became a struct when its field became a union. No event's bytes ever differed.

**New seeds, after the rewrite.** On two busy cores, 1000 to 1199 were played with both engines and 1200 to 1299 with DuckDB. Ten of those 300 histories had a find, so the goal of 500 that agree is not met. No event's bytes differed.

| Seed | Find | Outcome |
|---|---|---|
| 1069 | Under a later Avro schema, an absent Protobuf field showed the zero of a reader that no longer reads it | Fixed |
| 1096, 1116 | Bytes were hex in the text of a record or a union | Fixed |
| 1205, 1238 | A declared number became text because its name is an id's | Fixed: withheld, but for one JSON `number` |
| 1140 | An Avro alias that is also a name is ignored. The judge lets each decoder's answer pass there, and saw only the old name | Fixed: see below |
| 1102, 1103, 1211 | A name stays away: a JSON map that becomes an object, and plain JSON before a union | Fixed: see below |
| 1021 | Spark refuses a query when a backfill ends between its analysis and its run | Open. It comes at random, so the short form reads with DuckDB alone |

The generator also gave two fields one alias. The registry refuses that, as the specification does, so it is no longer generated.

**Seeds 2000 to 2499,** with DuckDB, gave seven finds, of five causes.

| Seeds | Cause | Outcome |
|---|---|---|
| 2420, 1140 | The parser dropped an alias that is also a name, because the library refuses it | It is masked for the library. An alias comes first, as in Java, unless the writer's field declares it too: Java cannot read such a schema with itself |
| 2164, 2468 | A field matched two of a writer's, by name and by alias, and took the first | Withheld. Java fails, and fastavro takes whichever is written last |
| 2281 | A copy into a former name's `int` left a large value out. The name returned and widened the column, and since the Fill was the same, no row was shredded again | Widening a column that a copy did not fit is a change. An `int` that went through `float` to `double` had stayed rounded in the same way |
| 2017 | Under an Avro reader, a Protobuf `bool` was still converted by the last Protobuf version | Once another format has taken over, rows keep their own values, so this name is withheld |
| 2300 | An Avro alias skipped a version, and the topic then went to Protobuf | The judge was wrong. It followed a row version by version, and lacked the reading that the last Avro version's decoder gives |
| 2426, 1102 | A JSON map and an object had no common column | Each is echoed into the other. A member that does not fit was valid under its own schema, so it takes that name away, and is no stray |
| 1103, 1211 | JSON has no Fills, so it could not be shown in a union | An echo puts it into the one branch of its JSON type |

**Seeds from 3000.** With fixes in between, the first 93 gave four finds, the next 393 one, 500 more four, and 60 with both engines three. After all of these, 180 gave none.

| Seed | Cause | Outcome |
|---|---|---|
| 3057 | An id that had been a JSON `number` and was now an `integer` moved to text, as if it were still a `number` | It moves to a long, or is withheld |
| 3052 | A row of a record branch that the reader has dropped was null in the reader's other record branch | The judge was wrong: it told branches by their Python types, so any record was of that branch |
| 3084 | Bytes that are no UTF-8 showed unchanged in a union's `string` branch, whose column is binary | The judge was wrong: it allowed that outside a union, and looked for the value in no branch |
| 3059 | Plain JSON has a member with no inferred column, which only an Avro schema declares | It was null, with an error of its row. The first such value now withholds the name, until a JSON Schema declares it. Inferring it late would let one event retype a declared column. Filling the column in the walk would cover only scalars that JSON can spell |
| 3337 | A Protobuf row kept the zero of a later field, after Avro had taken over | It is null, or has Avro's default |
| 4047 | An integer beyond a long, under `integer`, took the name of an inferred double away | It is a stray, as it is in a long |
| 5042 | Two JSON Schemas had one each of an Avro field's name and alias, and the name was withheld | The judge was wrong: no decoder defines it, and any event may have both |
| 4277 | A `uint64` was renamed across a JSON version, and the newest JSON Schema's long cannot hold it | The judge was wrong: it lacked the reading of 2300 where it asks whether a name may be withheld |
| 4317 | A record that enters a union shares its struct, and its old members kept their names, though they are null in the union's rows | They count as renamed. The judge sees that only once the field is removed |
| 4371 | An inferred id in text had the digits that Avro's promotion to a double rounds | The judge was wrong: it allows that text, but compared it with the rounded number |
| 6227, 6259 | An inferred list of ids moved to text | The judge was wrong: it allows that for an id, but took the element for the name |
| 5053 | Two Protobuf records swapped names, which stay away | Open: a struct can get no second column. Binding by the field's number would do, but would part the columns that a topic's messages share |
| 5001 | As 1021 | Open |
| 8130 | A JSON member went from `integer` to `number` and back, and its name returned to the old long. That had dropped the fractions without an error, as a column without the name may | A column that takes a name now waits for a backfill, if JSON has reached it only as an echo |
| 8080 | An enum's row was null in a union's new `string` branch | The judge was wrong: it took any symbol for a string. It now wants null there, as for a record of another branch |
| 8215, 8233, 8263 | Names are withheld, though a decoder defines them: a Protobuf rename after plain JSON, records that swap names, and a member without a default in a list | Open, each with a known issue. The query fails. The list had always been empty in JSON |
| 8440 | A field has two aliases, and a writer has both names, one as a newer field. Tarn showed the older field's own value | Withheld: see below |
| 8174 | As 1021 | Open |

Seeds 8000 to 8499 were played with both engines, before the fix of 8130: 11,549 answers and 968,052 cells, in 13 minutes. The seven above disagreed, so the goal of 500 that agree is still not met. No event's bytes differed.

**Two aliases in one writer (8440).** Two guesses chose between them: which is the newer field, and which the reader has no other use for. Both are gone, so the name is withheld until one alias is dropped.
We took the old answer for one that no decoder gives, and that was wrong. With the whole reader, fastavro gives it wherever the row decodes, because the reader's own field of that name takes the newer one.
The judge cuts that field away. Withholding was still chosen over teaching the judge: an alias comes first, as in Java, and that leaves one field two of the writer's.

Then 9000 to 9099 and 9500 to 9599 were played with both engines: 4,737 answers and 397,556 cells, with no wrong cell or byte. One withheld a name needlessly, which is open:
in 9094 a JSON map of numbers had an integer that a double would round, and then became an object without that key.

**Two older reproductions that reach no verdict.** Neither showed a wrong answer.

- PyIceberg's sum in a map of lists looks for `price`, and crashes. That client [gets `price_double`](bugs/pyiceberg-goes-by-name-in-nested-collections.md) there, with the right sum of 1050.
- Time travel on a table of 900 fields waits 120 s for a backfill after each of eleven new fields. The rest between rounds doubles, so on busy cores one took 141 s.
  A copy that waits only for the rows reached 645 KB of schemas, and the first snapshot still gave its 100 prices. `price` no longer turns to text, so that scene moves no name.
  `TestASnapshotFromBeforeABackfillKeepsItsSchemaOrExpires` has the case where one moves.

**The five cases that pass.** One was a wrong answer: a Protobuf field that gained `optional` kept its zeros, so the same bytes gave 0 in an old row and null in a new one, and `count` and `avg` differed from a consumer's.
A copy now leaves that value out (`Fill.Unset`), and the judge no longer allows it. Withholding was the alternative, and would have cost a name for an everyday change.
The others give no cell a value that its row lacks. But an id in text sorts as text, and a large integer of plain JSON is left out of a sum, with its row's error and a warning, even after an Avro schema has declared it a long.

```sh
go test ./test/interop -timeout 40m -run RandomHistories -v -histories 500 -first-history 1000 -history-engines DuckDB,Spark
```

**Not generated.** Logical types and units, `oneof`, references, several record types in one topic, deleted versions, and upgrades from an earlier release.

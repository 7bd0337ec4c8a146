# Random histories, judged by stock decoders

**The problem.** Each wrong column was found by hand and fixed by itself, and the next round found as many. Tarn's own random histories compared its names with its own idea of a field, so they shared its mistakes.

| Option | Verdict |
|---|---|
| A model in Go, beside `format/shred` | Argued. Quick, but it would use the product's Avro library, and no engine |
| Decode each row once with the whole newest schema | Argued. One incompatible field fails the row, and hides every other name |
| **Decode each leaf with a reader that is cut down to it, in Python, and compare with what engines read from a real cluster** | Chosen. fastavro, protobuf and `json` touch the bytes, and nothing of Tarn does |

`test/interop/histories` makes three to five versions from a seed, each with up to three changes, and events of the newest version and of lagging producers. A hundred histories take their steps together, since each step waits for a fold.
DuckDB reads `live` and `tables` after each step, and Spark `live` after every other. At the end both read every snapshot that they are offered, and a consumer and the table's files must give the bytes that were sent.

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

```sh
go test ./test/interop -timeout 40m -run RandomHistories -v -histories 500 -first-history 1000
```

**Not generated.** Logical types and units, `oneof`, references, several record types in one topic, deleted versions, and upgrades from an earlier release.

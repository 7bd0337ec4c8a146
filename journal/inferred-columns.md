# How plain JSON gets its columns

**Status:** stands.

## The problem

Without a registered schema a table had one binary column, and `_kafka_value->>'total'` gave null. Inference has to decide at a field's first value, since the column is
owed within 15 s, and for ever, since Iceberg cannot convert old files. It may cost 1.25 times the CPU and 1.1 times the bytes of the same events with a schema.

## When 10 is followed by 12.5

Iceberg does not let a long become a double.

| Option | Result |
|---|---|
| Long, and later fractions go to `_kafka_extra` or a second column | `sum(total)` lacks 12.5. Argued |
| Long; then a double takes over the name, and old files are rewritten | It lacks the earlier integers until all are rewritten, or 12.5 until then. Argued |
| A hidden double beside every long, to swap in | Every integer is stored twice. Argued |
| decimal(38, 18) | Holds neither 1e-30 nor 1e30, and takes 16 bytes. Argued |
| Doubles, but for integers that they would round | 1.06 and 1.12 times the CPU on Larkfield's JSON, and 1.05 times the bytes on earthquakes. Ids print as 17.0, and times need a cast |
| **Doubles, but for ids and times** | See below |

A long that meets a fraction, and a double that meets an integer it would round, leave the value to `_kafka_extra`. So the guess can be wrong, but not silently.
Strings stay strings: a timestamptz would lose the zone, and could not take the "unknown" that comes later.

## When to look

Looking through every event before folding it took 2.6 and 3.5 µs an event on Larkfield's two JSON topics, beside the 5.2 and 3.0 µs of folding them. So the shredder
reports only what it leaves over, and a file that met a new field is written twice (ac4f93d). A table whose columns have settled pays nothing.

## Measured

`go test ./bench/fold -run NONE -bench Inferred -cpu 1`, at 7c07c50, on a busy machine. It folds each way in turn and counts CPU time. The schemas of the
published sets describe all their events, with `integer` wherever it is true.

| Events | Bytes each | × bytes | × CPU |
|---|---|---|---|
| Larkfield's app events | 151 | 1.00 | 0.80 (1.02 in another run) |
| Larkfield's positions | 99 | 1.01 | 1.05 |
| Tweets | 1,026 | 0.99 | 1.00 |
| Earthquakes | 98 | 1.00 | 1.02 |
| Movies | 41 | 1.07 | 1.09 |
| Emoji | 57 | 1.03 | 1.10 |
| Budget, cars, penguins | 235, 29, 19 | at most 1.02 | at most 1.07 |
| Shapes, whose schema has JSON text where inference has lists | 41 | 1.04 | 1.22 (1.34 in another run) |
| Concerts | 53 | 0.95 | **1.43**: [arrays that are always empty](kafka-extra.md#what-it-costs) |

The worst that a producer can do is one wide event and then tiny ones: 11 µs each at 1,000 columns, against 0.4 µs at one.

## Keys that are data

A key cannot be made to wait until it repeats, because one event with a new field is owed its column. So keys are judged by their looks, and by whether many events
each bring their own. A slow trickle of wordlike keys passes both tests, and is stopped by the bounds, whose last quarter is kept for keys that repeat.

## Wrong guesses

We expected doubles to cost too many bytes for counters and times, which are stored as deltas when they are longs. It was 0.5 to 5%. The rule for ids and times stays for the sake of queries.

We expected 99% of most published sets' values in columns, and 70% of GitHub's. Emoji has 98.4%, since a number is sometimes a list there, and GitHub's 329 events of all kinds fill the 1,000
columns with 68%. So the test asks for the reason of each value that is left over, and not for a share.

Lowering names is not enough to find twins: by Java's rules, which Iceberg's library uses, `İ` and `i̇` are one name, and by Go's they are two.

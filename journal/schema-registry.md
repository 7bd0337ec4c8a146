# A registry with no leader

**Status:** partly. The head key stands. Changes now share transactions ([changes-of-topics](changes-of-topics.md)), and schemas can move to the bucket ([freed-schemas-move-to-the-bucket](freed-schemas-move-to-the-bucket.md)).

## The problem

Any broker must be able to register a schema, and a compactor must know every schema that the events it folds can use.
A value whose id the table does not know stays untyped for ever, so a stale copy costs more than a retry.

## One head

Every change compares and rewrites one key. A key for each subject would let changes run side by side, but ids, the search
for an equal schema and references all cross subjects. That design was not built: changes are rare.

The same key makes freshness cheap. A node reads it before each answer and each fold, and lists the other keys only if it
moved. No node keeps a watch.

Medians of 50 requests, in ms, one at a time to one broker, with three catalog members and 20-field Avro schemas. The machine
(32 cores) was busy with other work, and more so with each row, so the growth is an upper bound.

| Subjects | Load average | New schema | Known schema | Latest version | By id |
|---|---|---|---|---|---|
| 100 | 10 | 13 | 2.5 | 2.4 | 0.4 |
| 1,000 | 34 | 27 | 3.4 | 2.6 | 0.4 |
| 2,000 | 137 | 35 | 3.5 | 2.7 | 0.5 |

What producers and consumers ask at start-up stays flat. A change makes each node list all keys once, so its cost grows with
the registry. Nothing beyond 2,000 subjects was measured.

## A lost reply

Planning again after a lost reply is harmless for a registration, and wrong for "delete the latest version", which would
delete two. So the head carries the tokens of the last 128 changes. Without that check `TestAChangeWhoseReplyIsLostIsNotMadeTwice` fails.

## Deletion

Table files need no schema to give back their bytes, but a consumer's deserializer does. So an id is never removed.

A subject can also be deleted between a produce and its fold. Keeping every id that a subject ever had would cover that, but would
give old columns, and old name clashes, to a new topic of the same name. So deleted ids are kept with the id of the topic that existed then.

## Wrong guesses

- That a Protobuf descriptor compiles as it comes. Python's generated code leaves out the default JSON names, and the compiler
  then reports that all fields clash. A round trip through our own descriptors passed; only the stock serializer showed it.
- That pairs of nodes are enough to notice recursion when two JSON Schemas are compared. With `allOf` the writer is several nodes at once,
  and a two-line schema ran until the step limit. The package's tests took 11 s with the race detector. The walk now remembers whole sets, and bounds its depth.

# Q5, T4, X9: a topic's exact name gave another topic's rows

**How it showed.** With `order-events` and then `order_events`, `FROM "order_events"` gave the first one's rows in every engine. A name that had worked could come to mean a newer topic.
In `tarn sql`, `"trips" UNION ALL "Trips"` gave `trips` twice. None gave an error.

**Cause.** A table is found by its listed name and by its topic's, but only listed names were kept apart, and they won. DuckDB also ignores case, so it never asked for the second of two such names.

**Fix.** One rule, in `state/topic/names.go`: a topic claims both its names, in lower case, and no name is claimed twice. A topic whose name is claimed is refused, as Kafka refuses `a.b` beside `a_b`. A table's suffix avoids every claim.

On a cluster that already has such a pair, the shared name gets an error that says what to call each. Letting the exact name win would have changed the rows of existing queries without a word.
Refusing only one of `trips` and `Trips` would not do either: an engine that has loaded one uses it for both. Every table also answers to a name with the start of its topic's id, and is listed under that while its own is shared.
Nothing stored changes, and `tarn sql` needs no rule of its own.

**Tests.** `TestANameMeansOneTopicForAsLongAsThatExists` and `TestTopicsThatAnEarlierReleaseLetCollideAreNeverConfused` in `internal/state/topic`, and `TestANameThatTwoOldTopicsShareLoadsNeither` in `internal/api/rest`.

**Cost.** Some pairs of names that Kafka allows are refused. Queries that use a name which two old topics share must be edited, also those that happened to get the right one.
During a rolling upgrade, a broker of the earlier release still answers as it did.

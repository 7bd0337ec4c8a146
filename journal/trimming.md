# Taking deleted records out of the table

**Status:** stands.

## The problem

DeleteRecords moved only the stream's start. Kafka Streams gives its repartition topics no retention and purges them that way, so their tables grew for ever.

## The options

| Option | |
|---|---|
| Drop whole files only | Free, but a file holds up to 320 partitions, and one stuck consumer keeps them all. Kept for a chain's first files |
| Turn the rows into holes | The machinery exists, but these offsets are gone and not missing, and every snapshot would carry ranges for them. Argued |
| Iceberg delete files | Frees nothing, and every engine pays at every query. Argued |
| **Rewrite the file without them** | Chosen. It is backfill's rewrite with a start for each partition |

## Keeping one range

A partition may lose only its front, so files must be trimmed in their chain's order, and the commit checks that no earlier file has the partition. That rules out
trimming to the newest start: if it moves between two files, the first has rows again that block the second. So a round fixes its starts when it begins.

Rounds also bound the cost. In virtual time, with a DeleteRecords every 2 s for 20 minutes and one partition never deleted, 600 calls cost 22 rewrites,
and every row had left within six minutes (`TestFrequentDeleteRecordsCostsOneRoundInFiveMinutes`).

A file in the middle of a chain can lose all its rows. Pages check that their children's numbers join up, so the file before it takes its numbers.

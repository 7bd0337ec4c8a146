# Holes: counted by cause, and never sent as an empty batch

**Status:** stands.

## The problem

Every offset was a row, in at least eight places that did not say so. So a lost object stopped its lane or its consumers for ever, and a restore
gave lost offsets out again. Compaction, erasure and transactions need the same thing: an offset that was given out and has no event. But
density was also Tarn's best check. A fold or a merge that lost a row could not commit, and that had to stay true.

## How to store them

- **A range for each hole.** It says which cause is where. But compaction leaves about as many holes as rows, so the footer and the index would grow
  with the rows. Argued only.
- **A bit for each offset.** It grows with offsets, and a hole can have billions. Argued only.
- **Iceberg's position deletes.** They free no bytes, and cannot stand for rows that were never in a file. Argued only.
- **A count for each run and cause.** Each row has its offset already, so the rows say where the holes are, and rows plus holes must be the run's length.

We took the last (1bc07bd, e658c6e). 10,000 scattered holes add at most 10 bytes to a footer. What is lost is which cause is where, if one run has two.

A merge is still refused if it lacks a row. Only a proposal that declares how many it drops, and why, may have fewer.

Offsets that are all holes make a node with no object. It keeps a name, because proposals, their keys and the test for a stale merge all go by names.
Merges absorb such nodes, or they would cut a chain into stretches that never join.

**A topic without holes** is stored in the same bytes. A file of 200,000 events had one SHA-256 before (ec0999b) and after (fd9c2c4). In CPU time for
an event, as medians of seven alternating runs on a busy machine, writing took 212 and 222 ns, and reading it into batches 175 and 175. Single runs
differed by up to a factor of two, so this shows no difference. A run in memory has one more word.

## What a snapshot says

`max(_kafka_offset)` no longer tells where it ends. Ranges inline would be 1.6 MB for 20,000 partitions, in each of up to 2,048 snapshots of one
`metadata.json`. So the summary names an object: gzipped JSON, which engines can read. For 20,000 partitions that all have holes it is 341 kB and takes
24 ms to make, for each snapshot and each union read, until the holes expire.

Older snapshots still list a lost file. Dropping them would break streaming readers, so the snapshot that removes the file says that it was damaged, and
nothing is then held to need it.

## How a consumer gets past

An earlier experiment served a log with holes to the seven clients, from franz-go's fake broker:

| A hole is sent as | Clients that failed |
|---|---|
| An empty batch | librdkafka, KafkaJS, kafka-go |
| An empty control batch | kafka-python, KafkaJS, kafka-go |
| A commit marker | kafka-go delivers it as an event |
| Nothing: the next event, or a stretched last batch | None |

So the last is the rule, and a marker is for a reply that has no event. It is sent only when the fetch ends, which gives an event the whole long poll to
come. It is sent even if the hole goes on beyond what the broker has seen, so that every fetch makes progress, however long the hole or small the cache.

## Wrong guesses

- **That a file is dated by its rows.** Then a hole that a restore has just left expires with the old rows beside it, and a consumer that is in it is out
  of range, and may be reset past new events. Seen while teaching the checker about retention. A node's times now cover its holes.
- **That markers can be counted.** The first test of the clients did, and KafkaJS, Sarama and kafka-python each took one more than it allowed. A marker
  can also come early, when another partition ends the fetch. The test now watches the offsets that clients fetch from.
- **That only checkers assume density.** `tarn consume --exit` and the console's tail waited for a last offset that never came.
- **That a dropped row is gone at once.** A broker serves the newest entries from their segments until those are swept. That is right for losses and
  compaction. Erasure will have to wait for it.
- **That a hole stays a hole.** The model test found that `tarn repair`, when it makes a lost file again, takes a row back from any older file that still has
  it. After a loss that is a gain. Compaction and erasure will have to forbid it, and counts cannot tell a repair which rows to leave out.

## How it is checked

A model test compares fetches, seeks, union reads and the audit with a list, after random losses, skips, compactions and merges. Twelve bugs planted by
hand in the read path, the index and the snapshots each failed it or its neighbours, one only after its test was made stricter. The simulation with an
operator who makes holes ran 252 seeds at first, and broke no promise.

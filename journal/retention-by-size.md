# Retention by size counts stored bytes

**Status:** stands.

## The problem

`retention.bytes` was refused, so MirrorMaker could not create a copy of a topic that had it. Kafka's limit is for one partition, as it lies on disk.
Tarn's files hold up to 320 partitions each, and its index knows only each partition's rows.

## Options

Only the last was built.

| What is counted | Verdict |
|---|---|
| A file's size, shared by rows | Needs no read. But a partition of 10-byte events beside one of 10 KB would be charged 500 times too much, and lose events early |
| Bytes for each partition in the index | Exact, but a change of format, and older pages lack it |
| The events' own bytes, from the footers | A topic whose producers compress fourfold would keep a quarter of what it kept on Kafka |
| **Each page group's stored bytes, shared by the size of its events** | Errs towards keeping more, and bounds what the bucket is paid for |

A loop in each compactor reads the footers of its chains once, keeps 32 MiB of what they say, and raises starts as DeleteRecords does. The table then follows by the usual trimming.
It reads no footer while a whole chain is smaller than the limit. Its commit fails if the limit has been raised meanwhile.

Each rise of a start has a file rewritten, so a partition may pass its limit by an eighth first. That share was chosen, not measured.

## What it gives

A million JSON events of 590 bytes went to four partitions with a limit of 5 MB, on default settings. Within two minutes each had 58,000 to 62,000 left.
Uncompressed on Kafka, 5 MB holds about 8,300. Events that compress to nearly nothing hardly count, which may surprise whoever tries the setting with repeated letters.

Counting stored bytes did not always err towards keeping more: see [the bug with unmerged files](bugs/retention-bytes-counts-unmerged-files.md).

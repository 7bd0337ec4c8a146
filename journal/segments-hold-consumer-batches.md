# A segment holds the batches that consumers get

**Status:** partly. The blocks stand. Offsets are now known before the upload, and travel in the segment ([writing-with-claims](writing-with-claims.md)).

## The problem

At the reference load nearly every produced batch has one record, and carries 61 bytes of header for it. Two consumer
groups read everything. Passing those batches on would cost each consumer a checksum and a header for every event, and
joining them at fetch time would cost the broker an encoding for every consumer.

## The choice

Join once, at the flush. Each partition's records become one Kafka batch numbered from zero, and that is both what is
compressed into the segment and what stays in memory. Kafka's checksum leaves out a batch's first offset, so a fetch
patches eight bytes and hands the rest to `writev`. An event is copied once between the socket and the compressor.

Two things follow.

- A duplicate is found only after its bytes are uploaded. The entry lists it as a skip, and a reader rebuilds that one
  batch. Retries are rare, so the common path pays nothing.
- One producer's malformed record would spoil a batch that holds other producers' records. So `record.Parse` checks
  every length, and refuses varints that are not in their shortest form.

Writing offsets into the segment was not an option: they are not known until the commit, which follows the upload.

## Cutting a flush by lane, not by time

A broker that takes 116 MB/s fills a segment in about 50 ms. Flushing on size would give each of its lanes twenty
entries a second, and the cluster 20,000: twice what the catalog was measured to take. So a flush happens at most every
100 ms, and a large one is cut into several segments *between lanes*. Entries then depend on lanes and time alone, and a
compactor finds a lane's events in fewer places.

## Which compressor

One core, blocks of 100 ms of the four large topics, best of seven passes; `bench/codecs` in c7e686c, on a quiet
machine. Two runs agreed within 5%.

| Codec | Bytes an event | ns to compress | ns to decompress |
|---|---|---|---|
| none | 647 | 28 | 0 |
| S2 (first built, 1e015f6) | 263 | 700 | 279 |
| zstd, fastest | 186 | 2,168 | 418 |
| MinLZ, super fast | 279 | 526 | 211 |
| **MinLZ, super fast SIMD** (264b5f5) | 206 | 688 | 151 |
| MinLZ, fastest SIMD (72e4aee) | 193 | 845 | 145 |

We had expected about 120 bytes an event from S2, going by a trial on simpler data. The reference workload's random ids
make it twice that. MinLZ's SIMD levels cost what S2 costs, and take a fifth less of the store.

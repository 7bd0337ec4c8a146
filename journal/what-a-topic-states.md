# A topic behaves as its settings state

**Status:** stands.

## The problem

Three reports from ordinary use, each reproduced on a healthy cluster.

- A topic with `min.insync.replicas=2` showed one replica in sync, which is a usual thing to page on.
- `max.message.bytes` counts a batch as it was sent. An event of 3.8 MB that came gzipped was served whole, and librdkafka with
  `receive.message.max.bytes=2000000` never got past it.
- kafka-python with the manual's settings failed 16,000 to 21,000 of 40,000 sends to one partition.

## Options

Only the chosen ones were built. The rest were argued.

| Case | Way | Verdict |
|---|---|---|
| Replicas | Report the setting as 1 | Tools that compare what they set with what they read would change it for ever |
| | List other brokers | A small cluster has too few, and rack-aware assignors go by the replicas' racks |
| | **Repeat the leader** | Monitors count the lists. It adds 8 bytes a partition for each repeat, and only to topics that ask |
| Large event | Refuse it by its decompressed size | Kafka takes it, so producers that work today would fail |
| | Keep the producer's codec | A stored field for each event, which the table does not have |
| | Compress every batch over the topic's limit | Joined batches are often over a small limit, and would cost CPU for each reader |
| | **Gzip a batch that is over both the topic's and the consumer's limit** | At most one batch of a partition in a reply |
| kafka-python | **`batch_size=500_000` in the manual** | The client has no bound on its buffer and one batch in flight, so a broker cannot slow it |

## What is left

Gzip at its fastest level can be larger than what the producer's zstd made. An event that only just fitted can still be over the limit.
A monitor that counts distinct ids would still see one replica. None was tried but kcat.

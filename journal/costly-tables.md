# Tables that are too much work

**Status:** stands.

## The problem

At 0abc5be, 20,000 Avro values of ten bytes, each an array of two million nulls, froze every table of their band: a value could add two million
column entries whatever its size, a round waited for all of its tables, and encoding never looked at its context. With 900 null fields in each element,
the compactor also passed its memory. Separately, the sweep held every unfolded entry at once, and passed its memory after 19 minutes without compactors.

## Options

All but the last were only argued.

- **Only bound each value by its bytes.** Not enough. A row costs an entry in each of up to 4,096 columns however small it is, and a bound that honest sparse lists
  pass (Protobuf elements of four bytes and 250 columns) leaves 64 entries a byte, several hundred times the usual. Compression multiplies that on the wire.
- **A round for each table.** Twenty small topics share a lane's blocks, so each block would be fetched and decompressed twenty times.
- **Propose the tables that are done, and set aside by the clock.** On a starved compactor every table looks slow, and a test in virtual time cannot see it.
- **Count work, and set aside what uses up its allowance.** Chosen.

## The choice

A value gets 64 entries for each byte. The writer counts bytes and entries, and every million units the fold charges its job and looks at its context.
A job that passes its share of 48 million excess entries (those beyond four a byte) is dropped from the round at once. One that has only many bytes keeps its files and starts no
further batch. Either gets a loop of its own, which is the same code with one table, since a round begins from the catalog anyway.

On a starved compactor that count takes too long to use up, so [excess work is timed too](bugs/costly-table-on-a-starved-compactor.md).

Costly tables have memory of their own. Inside the folder's semaphore, which serves in turn, a bystander would wait for a batch that takes seconds.
Until a table is found out, its files take more memory than was reserved. So only two files may be swollen at once, and a third is costly there and then.

Nulls take no room in a file, but each row group costs some 500 bytes for each column until the file ends. So a group of mostly nulls now goes on until it really
takes 32 MiB, and a merge weighs a file by its footers if that is more than its size. It also takes no more files than decode to 8 GiB,
since other tables' merges wait for its memory.

A proposal drops hints until it fits the catalog. Refusing it would start the same round again for ever.

The sweep reads 64 lanes or spills at a time, and keeps eight bytes of hash for each segment. A band takes more than 128 entries of a lane only while a
twelfth of the folder's memory has room for them.

## Wrong guesses

- A large table was first allowed 256 MiB in a shared round. With files that take 4 s each, a bystander was then over 15 s behind. It is now less than the two batches that a round starts with.

## Measured

On a shared machine with a load of 80 to 200. One broker and one compactor had four cores each, and a bystander sent 240 events a second (`test/bystander`).

| Attack | Before | After |
|---|---|---|
| `wide-nulls` | The bystander's table was still empty after two minutes | |
| All five | | p99 517 to 726 ms, table lag 5.9 to 8.5 s, no node over 780 MiB |
| `empty-messages` over 10,000 partitions | | p99 641 ms, table lag 5.5 s, compactor 1,400 MiB |

With 7.2 million events in 1,000 lanes after 18 minutes without its one compactor, from copies of the same cluster:

| | Peak of 2,816 MiB | Folded |
|---|---|---|
| Before | 4,538, and rising | 3.1 million in 83 s |
| After | 2,283 | all in 83 s |
| After, with `--memory-mib 1024` | 1,028 | all in 83 s |

In the last run the largest holders were the backup's image (200 MiB) and the rounds' entries (130 MiB). Neither grows much with the length of the outage. Three hours were not run.

Counting costs ordinary folds nothing that `BenchmarkFold` can tell, between 8890a7a and e9a0e30 on a quiet machine. Its median went from 4,289 to 4,472 ns an event in five
runs of one process, and from 4,555 to 4,471 in seven runs of twelve. Runs of one commit differ by about 10%.

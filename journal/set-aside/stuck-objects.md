# Going round an object that hangs

**Status:** [set aside](../work-set-aside.md). [tables-and-a-hung-store-node](../tables-and-a-hung-store-node.md) has since met the same problem.

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

**The problem.** With one store node hung, [segments take other names](../copies-of-a-segment.md). But tables stood for as long as it hung, 43 to 52 s in our runs, and acknowledgements had a p99 of up to 26 s.
Every table file, manifest and index page had one name. And the segments of the last seconds before the hang were still to be read, by other zones' brokers and by the fold.
A log of slow calls explained the 26 s: a band changed its sequencer, and the new one waited for a checkpoint on that node.

**The choice.** `objstore` tells a caller that its call is *stuck*: 0.8 s old, while the last call that succeeded was four times as quick. Successes pay for these reports, so a store that is slow for all causes next to none.

| What is stuck | What follows |
|---|---|
| A folded file, a commit, or a load of a table | `objstore.Afresh` does it again, under new names. The eleventh try is patient |
| A read of a segment | `stream/detour` also asks for two other copies, and asks the broker that wrote it. That encodes the blocks again from its memory for consumers |
| A read of a checkpoint | It asks the broker that wrote it, which keeps its last ones in a 64th of its memory |

Both sources are needed. A busy writer has twins, and only seconds of memory. A light one has twenty seconds of memory, and no twins.

| Option | |
|---|---|
| Several names for every object, as segments have | Only argued. Iceberg's files name each other, and each ordinary hedge would leave an orphan |
| Choosing names that avoid the bad endpoint | Only argued. With one endpoint, as on S3, nothing tells which names are bad |
| Asking the lane's present writer | It may have changed. The segment's name has its writer, which brokers now announce |

`TestTablesGoOnWhileAStoreNodeHangs` hangs one node of ten. The old code's table stood for the test's two minutes. The new code passed ten times of ten, side by side on four cores.
In virtual time, with every twentieth name hung, no PUT takes two seconds, for under 6% more names.

`bench/shape --zones --stores 20`, with 20,000 events/s and one node hung for 40 s. All runs are listed.

| Code | p99 to consumers | Table lag |
|---|---|---|
| Four tries, each twice as patient | 1,174 ms | 27 s. We think that one commit met the node four times in a row |
| Ten prompt tries | 708 ms | 24 s. We think that a second try read a manifest that the first had dropped from memory |
| The same, on full cores (33 s hung) | **25.6 s**, for a checkpoint | 33 s |
| The same | 750 ms | 11.6 s |

That was not run again once checkpoints had their detour, and manifests stayed in memory.

The fleet's test was, at 50 brokers, where the hung node is one of five. Acknowledgements had a p99 of 826 ms, and the backlog ended a second after the fault. **It still failed:** the store got 47% more bytes
than when calm, and 30% are allowed. Files that go again are probably a good part of that. Tables lagged by at least 24 s meanwhile, and one event in a thousand took over 12 s. It was not run with twenty store nodes.

**Still open.** Whatever has only one copy on that node waits for it: older table files, and so queries, replays and merges; and a checkpoint, or a segment without a twin, whose writer has died or forgotten it.

## At full size: what a commit reads

With 200 brokers and one store node of twenty hung for 20 s, tables still stood for the whole hang. A log of long commits showed the cause: they were stuck *reading*, which no new name helps.
A commit merges manifests, and those that an earlier compactor wrote are not in memory.

- After a try that was stuck reading, a commit only appends. Merges of files and of manifests, and expiry, wait for a later one.
- For 20 s after a second stuck call, a call is stuck once its first hedge is late too: after about 0.4 s, and not 1. Such findings do not prolong that time, or the store's ordinary tail would keep it up for ever.

The first minute of `TestAHungStoreNodeHarmsNoOther`, on 32 quiet cores, old and new in turn. Lag is the age of the oldest event in a commit, by the compactors' own account. The two changes were not measured apart.

| | Before | After |
|---|---|---|
| Longest lag, s | 28.7, 30.2, 26.0 | 12.0, 12.8, 10.3 |
| Commits over 15 s, of about 660 | 4, 6, 6 | 0, 0, 0 |

**Part of that may be luck.** Each old run also had a commit or two that were stuck on the table's newest `metadata.json`, list or index head, as after a change of compactor. No commit can leave those out, and no new run met one.
Not built: keeping bands where they are during a hang, or asking the table's last compactor.

## A twin that loses keeps its connection

To cancel a request closes its connection, so every twinned PUT opened a new one. The loser has sent its bytes by then, so it now gets 300 ms to end by itself. Dials were 3% of a light broker's profile. The gain was not measured by itself.

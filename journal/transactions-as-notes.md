# Transactions reach the bucket as notes

**Status:** stands.

## The problem

A decision counts only once the bucket has it. As [first built](transactions.md), the bucket got it through an image of the transcript, and so did a transaction's offsets.
An image lists the whole catalog, and one node writes them one after another. So a commit slowed with the catalog's size. No run had both 2,000 commits a second and a median under 300 ms.

Meanwhile plain commits had gained [notes](../docs/internals/formats/group.md#offset-records), checks for recreated topics, and rights that count at the commit. Staged offsets had none of these.

## Options

| Way | Outcome |
|---|---|
| Images, with a second begun before the first is stored | 1,717 to 2,253 commits a second, at a median of 340 to 461 ms. The cost grows with the catalog |
| A note of each page | Not built. A page whose writer dies before its note would leave a gap, behind which no restore could go |
| A note of each decision, as a new kind of object | Not built. A restore would need the rules of the ledger, and its own chain, sweep and fence |
| **A note of all pages that are not confirmed, in the objects that groups use** | 2,270 to 2,330 commits a second, at 163 to 206 ms |

The figures are of `bench/shape --tellers` on 32 cores, beside 120,000 events a second. The last row is three runs on an idle machine, and the first is from a shared one, so they do not isolate the notes' gain.
2,400 producers got hardly more than 1,600, and what limits that was not profiled. Brokers took about 4 ms of CPU for each transaction.

Without transactions, events per core-second were 18,044 to 20,169 before the feature and 19,833 to 21,000 with it, in three runs each. No cost shows, and the noise is above 2%.

## The rules

- Whoever writes a page notes everything after the confirmed position. So notes overlap, never leave a gap, and any node can finish for a dead one.
- A snapshot keeps the pages that are not confirmed, for the same reason.
- A restore or a roll-forward appends the noted pages that follow its newest. At one position, the later era's wins. It then confirms them, since the page that did so may be lost.
- If notes lie beyond a gap, a roll-forward asks for a restore, and that fences all producers. So does a restore that cannot read a note.
- Staging is an ordinary commit that ends in another step. Its note has each partition's committed offset and all that is staged, so the newest note is the whole truth.
  It is due at once, whatever `commit.durability` says, and so is that of a plain commit which overrides a staged offset.
- Offsets can now outlive the page that began their transaction. A group then has the ledger open it again, as a reader of events does.
- The ledger forgets an abort only after an image. Otherwise a restore could have the forgetting from a note, and a table from before it.

Two waits for an image are left, and both are once only: a cluster's first page, and a group's first offsets after a broker has loaded or made it. A note adds only to what a catalog has.

## Rights

The requests that change a transaction are receipts, so a commit is reported even if its right ends before the reply. The ledger asks each caller's veto before it writes a page.
A veto is answered as "try again" and not as a denial, since an earlier try's page may have landed.

## Wrong guesses

- A roll-forward could simply always search for notes. That added three round trips to every first start, and a test on a slow store ran out of time. Hence the wait for the first page.
- The veto was enough to stop a revoked commit. But the check of a transactional id did not go through the request's warrant, so the veto knew of no such right. The new test showed it.
- `tarn consume --exit` needed only the isolation level. It hung at a partition that ends in aborted events, because its look for holes read them uncommitted.

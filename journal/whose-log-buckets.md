# A deed says whose the log buckets are

**Status:** stands.

## The problem

[Log buckets](log-buckets.md) were added under a restore that knew them only from a catalog key in its backup, and from a mark with the cluster's id and the main bucket's name.
Independent testing of the operator's tools broke both: [a rehearsal on a copy](bugs/rehearsal-sweeps-the-living-log-buckets.md) took the living cluster's log buckets, and [a restore from an old file](bugs/old-file-forgets-the-log-buckets.md) did not know that there were any.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Copy each mark into the log buckets, and refuse a main bucket that is behind them | It depends on timing. A fresh copy of a cluster that is idle, or stopped for the night, is not behind. It also costs three PUTs and a deletion at every mark |
| Let every restore take the log buckets, and end the old epoch's leases there | Nothing is lost, but a rehearsal then stops the living cluster, and every renewal of a lease asks three more buckets |
| Name the epoch in the owner mark | Two restores of one bucket can take the same epoch, and the one that lost could write last and shut out the one that was accepted |
| **A deed, and the addresses at which it holds** | A copy differs from its original only in its address, as [moving a bucket](bucket-move.md) found. That needs no clock and no running node |

## The choice

A deed is a numbered object in the main bucket with the log buckets' names. The log buckets get an empty mark with the deed's name. Each node that has shown its bucket to be no copy adds its address to the newest deed.

- A restore takes the list of log buckets from the newest deed. It believes a backup only where there is no deed.
- It refuses log buckets that the cluster has marked, if its own address is not the deed's, or if the main bucket lacks the deed that they name.
- `--old-bucket-gone` overrides that, in the words that `tarn move` has for the same doubt, and makes a new deed. The original lacks that one, so its nodes do not start, its compactors do not sweep, and its restore is refused.
- An ordinary restore makes no deed, so rival restores meet nothing new.

The deed of a takeover keeps the *recorded* names, and the given ones come only with `--accept`. Otherwise a restore that was killed and run again would find its replacements recorded, and skip no offsets.

Deeds are under `restores/` and not `cluster/`. Nodes list that folder ten times a second, and a bucket that has lost its marks must still be joined in order to be repaired.

## Wrong guesses

Independent testing of the first version found two, each of which shut the living cluster out of its log buckets.

- That the newest deed in the main bucket could vouch for the address. A rehearsal leaves the copy one of its own. Only the deed that the log buckets name counts.
- That log buckets without a deed could pass, since level 6 had none. The new release is just what an operator rehearses with before an upgrade. They now need the flag.

## The cost

A node with log buckets makes one more GET, listing and PUT as it starts, and each pass of the sweep lists the log buckets' marks. A restore through an address that no node has used now needs the flag. Acknowledgements are untouched.

## What is left

- A copy that is reached under the very same host name, port and bucket name, on another network, passes for the original.
- A broker of the original that is running when somebody wrongly says `--old-bucket-gone` goes on writing until it restarts.

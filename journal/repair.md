# A repair writes offsets again from whatever holds them, and commits that itself

**Status:** stands.

**Problem.** At 0abc5be one lost segment, manifest or checkpoint stopped a table or a lane for ever, and the only way out was to delete the topic. With the
checkpoint of a one-partition topic deleted and its broker restarted, a produce timed out. `tarn check` named the damage, and nothing could mend it.

## One way to make a file

A damaged file, a lost block, a lost spill and a gap in a rebuilt index all come to the same thing: some offsets are wanted, and some row groups and blocks may have them.
So one routine takes each offset from the first source that is sound, and what is left over is the loss. Only this was built.

| Option | Against it |
|---|---|
| Fold again, merge again, or drop row groups, as the case may be | Three mechanisms, and none copes with a mixture, such as a lost merged file with one input lost too |
| Put the original bytes back under their name | It would keep the older snapshots. But the bytes depend on the layout and the batching of their time |
| Hand the result to compactors as a proposal | They may be down, and they cannot commit to a table whose index is damaged |

The price is that rows are shredded again, and that the table loses its older snapshots.

## Not built

- **Older heads as a source for the index.** Footers and the lane give all that a head has, and the snapshot counts the holes that have no file.
- **Correcting one flipped bit from the CRC.** It would save a row group from the commonest damage in tests. For other damage it proposes a wrong bit about once in 80 for 6 MiB (computed),
  so it needs a second checksum, which level 1 lacks. Stores lose whole objects more often than bits.
- **A broker's cache as a source.** It has only recent blocks, and only until it restarts.
- **Matching a lost spill's blocks to offsets by their counts.** A block that was never committed looks the same. They are kept aside instead.
- **An older root in the place of a damaged one.** If the newest image were damaged too, it would name files that the sweep has listed.

## Racing the cluster

A writer has 10 to 45 s from naming an object to committing it, and a large repair takes longer. A key that holds the sweep off would be unknown to older compactors. So a repair
gives its objects a generation of the future, twice as far ahead as it has run. A fixed six hours came first, and would have kept every replaced page for as long.

A busy table commits every 3 s, and rebuilding its metadata can take longer, so a repair that loses a race pauses the table's commits with a hint.

## Measured

On a shared machine, with the `standard` store, under Larkfield at scale 0.02 (55 tables): `--depth names` on the sound cluster took 8 s. With one table's index and metadata deleted
and a bit flipped in a new file, a full repair took 29 s. It lost nothing, and that table's lag peaked at 17.9 s. The same program mended a file, a manifest and a lane of a running
0abc5be cluster, whose own `tarn check` was then clean.

## Wrong guesses

- **That a repair is rare, so it may be slow.** It made one file at a time, and took 46 s for six lost segments of 54 small topics, while their tails grew.
- **That any new finding must be confirmed by starting again.** Under steady damage a repair then ran for minutes. A finding now stands if the table's root has not moved.
- **That a loss needs no second look.** A repair that another had overtaken found its sources swept, and wrote the account of a loss that never was. Its commit failed, but without `--accept-loss` it would have reported one.
- **That commit times order a chain.** With equal times a gap swallowed a sound file. No event was lost, but an old hole was reported as a new loss.
- **That the snapshot would be there to tell of old holes.** `tarn chaos --accept-loss` damaged a page and the snapshot's ranges together. The repair called an accepted hole a new loss, and dated it 1970,
  so it expired at once. The page's parent counts its holes, and failing that the root counts the rows. A gap is dated by the file after it.
- **That passing tests showed the guards to work.** With the horizon's guard taken out, a stalled repair committed a swept file, and then mended that too. The tests now refuse a mend that a dry run did not foresee.

## A lost object that comes back

The index counts a file's holes and does not place them. We took a rebuilt run as whole if it lacked no more offsets than that count. But a segment that is put back after its loss was accepted
fills the old holes, so as many other events could go unreported: in a test, three did. Now a run with rows from another object trusts only holes that a source records.
The price is that a lost file with an old hole needs `--accept-loss` again. Our first two counts of such a loss were too low, 0 for 3 and 3 for 6; it now errs high.

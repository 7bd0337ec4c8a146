# A restore goes on from the images with the claims

**Status:** partly. It stands, but the statements of brokers close some of the gaps that it left as holes ([witnesses](witnesses.md)).

## The problem

Once acknowledgements stop waiting for the transcript, its images are seconds behind what clients have been told. The rest is in the
trailers of segments, among claims that were cut and never committed. `test/model` shows which to take in a sound bucket. It has no damage, and no sizes.

## Where to start

An image of entries carries an *anchor*: each band's position and term, the era, and the horizon, the last two read before the entries.

- **The horizon had no checksum,** since the catalog compares its bytes. A restore took the lowest of eight images. That is no help when one member
  answers wrongly each time, and too high a horizon now loses events. `Advance` writes a second key with an envelope, and anchors use only that.
- **The sweep's image was not enough.** It is written only if something has changed, and the horizon moves in an idle cluster too. A sweep could judge a segment whose claim was never
  committed, pause, and delete it after a restore had adopted it. An image for every pass would keep an idle cluster writing. So the sweep asks for one only when it has a segment to delete above the last anchor.
- **An anchor must not pass entries that were trimmed before they were copied,** until the keys that name their spill are in the bucket. With one kind of image that came for free.

## Damage

| Found | Options | Choice |
|---|---|---|
| Claims beyond a missing one | Ignore them; take them at their own offsets; or skip their offsets | Skip, and salvage their events. As a rule the missing segment was only on its way, and to take a producer's later batch without its earlier one breaks its order. But it may have been lost, so the offsets may have been seen |
| The same, and a later term proves the gap committed | Take the later claims | Not done. An opener may hide in the gap, and a cut claim would then put other events at offsets that were seen. Producers of those partitions are forgotten |
| A damaged or missing image, or `--from` | Trust the claims; or count every block that no entry names, as up to level 3 | Both: the claims bring events back, and the count bounds the hole. That code must stay for old backups anyway |
| A trailer with no sound copy | | The long skip in every partition, as for a stray segment before |
| An entry that is damaged in the catalog before it is copied | Go past it; or write no anchor | No anchor. The sweep waits, and a restore has the entry from its claim |

The price of the first row: when brokers die with the catalog, a restore that has lost nothing can still leave a hole and a salvage topic.

## Speed

`BenchmarkThePeaksTrailers` reads 11,000 small trailers from a store that takes 20 to 120 ms, on one core: 24.5 s at 32 at once, and 1.7 s at 512.

The transcript is kept for two backups, which is up to 7 GB of entries at the peak. A restore reads it newest first, and stops after the first backup that leaves no gap.
It decodes a lane's part only if a table or a checkpoint may lack it. What these two gain was not measured.

`tarn restore` on its defaults, after the catalog of three zones was destroyed under `tarn load`, with the whole cluster and the `standard` store on three shared cores. One run each.
Of each time, 32 s are the two fixed waits.

| Lanes | Events | Segments | Time | CPU |
|---|---|---|---|---|
| 4 | 21,000 | 588 | 39 s | 0.7 s |
| 1,001 | 1,066,000 | 2,224 | 58 s | 11.5 s |

## Wrong guesses

- Entries are read at no one revision, so that a backlog can take any time. One that was committed meanwhile was newer than its image, which the decoder refuses. Only tests under load showed it.
- A backup's anchor seemed as good as any. But a backup has no producers from before its checkpoints, so a restore that had lost those lacked an entry. Entries are now copied after each backup.
- We meant to leave a hole where both copies of an image are lost. Its entries are still claims, so they are taken from the anchor before, if they lead to the band's known head.

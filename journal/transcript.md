# The catalog's changes go into the bucket four times a second

**Status:** partly. The log stands, now called the catalog log, in two halves ([two-transcripts](two-transcripts.md)). No event waits for it any more ([writing-with-claims](writing-with-claims.md)).

## The problem

An outside test destroyed the catalog and restored it. With healthy compactors 12 of 458 acknowledged events were lost. With compactors stopped for 30 s it was 355 of 450, since only they
wrote images, and [a recovery root](catalog-restore.md) has no entries. The lost offsets were then given to other events. And one bad byte in a topic's value had been copied into a root unchecked,
after which no restore worked.

## Options

Only the last two were built. The others were argued, not measured.

| Option | Why not |
|---|---|
| Sequence numbers in segments, and sequence them again | The bucket cannot show which uploads committed, nor in what order two brokers' did |
| Each segment repeats its broker's last entries | The last ones before a pause are never repeated, and lanes would end at different moments |
| Each broker stores its own entries after their commit | A PUT for every commit of every broker, and a duplicate's original may be another broker's |
| Follow the catalog by a watch | It would cost only what changes. But a watch is a hint here, and one lost event would spoil every later image unseen |
| **One node reads what has changed, at one revision, four times a second** | |
| **That, and a topic may ask to be acknowledged only afterwards** | |

**Any node can write the next image.** How far the bucket has got is a cursor in the catalog, which is replaced after the image is stored. An image depends on the cursor and the catalog alone.
It lists the lanes' checkpoints too, so entries that were trimmed during a pause are in a spill or a table that it names, and a pause needs no backup.

**Whoever needs an image writes it.** Going by who is alive would leave a gap of 3 s after a compactor dies, and heartbeats would keep an idle cluster writing. So a node takes the turn when one
of its own commits has seen no progress for half a second. That also serves as a hedge against a slow PUT.

**Every key is kept unless it is named as a hint**, so a new feature's keys survive without anybody thinking of it. The price is that every image lists all keys but those of logs.

**The transcript leaves no marks.** A root cost a LIST, a PUT and a DELETE for its mark. Now a node that starts compares the catalog with the newest image instead.

**Consumers do not wait for it.** That would add a quarter of a second for them too, and put the cursor on the read path. Without it they can see an event that is then lost, but its producer was
never told, and retries. Its offset becomes a hole, so nobody sees two events there.

## Skipping offsets

We had written that nothing says how many offsets were lost. That is true, but there is a bound. An offset goes only to a record that was uploaded before, in a segment no older than the last known
horizon, and that segment is swept only once the record is in a table file. So a restore takes the highest offset in any entry or file, and adds the records of the blocks that no known entry names.

For that to be no more than needed, the transcript must keep folded entries until the horizon has passed their segments. Hence the generation in an image's name.

A restore does not stop at a missing image, as first planned. Every entry says which offsets it has, so the later ones stay where they were, behind a hole.

## Measured

On one shared 32-core machine with a load average of 25 to 70, so times are on the high side. The store has the `standard` profile. One run each.

**The loss that was reported.** 95 events are folded, the compactor is paused, 355 more are acknowledged, and a second later every process is killed and the catalog deleted. (This one on a store with no delay.)

| Written by | Restored by | Events at their offsets | The next offset | Salvaged |
|---|---|---|---|---|
| 0abc5be | 0abc5be | 95 | 95, again | none |
| 0abc5be | d494cce | 95 | 95, again | all 450 |
| 0abc5be | d494cce, `--upgrade` | 95 | 450 | 355 |
| d494cce at level 1 | 0abc5be | 95 | 95, again | none |
| d494cce | d494cce | **450** | 450 | none |
| d494cce | 0abc5be | It refuses | | |

**Under load**, `TestTheCatalogIsLostUnderLoad` and its forerunners killed the catalog 16 times, with and without compactors. The oldest acknowledged event that was lost had been acknowledged
196 ms before. None was of the topic with the setting, and all were salvaged. The bound of a second is checked in virtual time, in 100 seeds, with brokers that are cut off in turn.

**What the setting costs.** `bench/transcript`: three brokers and a compactor; two topics side by side; from the send to the acknowledgement, in ms.

| Beside it | Without: p50 | p99 | With: p50 | p99 | max |
|---|---|---|---|---|---|
| Nothing | 219 | 405 | 450 | 718 | 868 |
| 30,000 events/s over 1,000 lanes; lanes read 128 at a time, one request after another | 252 | 438 | 580 | 915 | 1,008 |
| The same, four requests at once (1b637b7, on a quieter machine) | 247 | 434 | 508 | 799 | 920 |

So about 250 ms at the median: half a period, the read, and one PUT. Writing images back to back would save about 60 ms of that for twice the PUTs, which we have only computed.

**What the transcript costs**, each second. The load is `tarn load --scale 0.02 --partitions 20000`, which makes as many entries as Larkfield's peak, but smaller ones.

| | PUTs | Bytes stored | Ranges read | Keys read | Bytes read |
|---|---|---|---|---|---|
| 60 events/s in two topics | 4.0 | 3.4 kB | 115 | 99 | 6 kB |
| That load | 4.0 | 634 kB | 4,226 | 7,482 | 908 kB |

Two clusters took that load side by side, one at level 1 with recovery roots and one with the transcript. The catalog used 0.62 and 0.71 cores, the compactor 0.78 and 0.89, the brokers 1.60 in both.
The store took 113.7 and 117.8 PUTs a second. At the peak an entry also names hundreds of producers, which are read but not stored. We have not measured that, nor 2,000 tables under load.

A restore of that cluster, with 2,000 lanes and 600 images, took 49 s besides its waits. It reads the images three times.

## What we got wrong

- The first version trusted the newest image's horizon. That value has no checksum in the catalog, and a test that flipped a bit in every value raised it: lost events were then neither counted nor
  salvaged. A restore now takes the lowest of up to eight.
- Two nodes that start together both write a whole image. A restore that stopped at the newer then reported the other as missing.
- A topic that is lost with the catalog is created again, and starts at the same offsets. So a new or changed topic's first acknowledgement waits, for at most a second, until the topic is recorded.
- A read-only broker that stopped wrote an image of an epoch that nobody had accepted. A second restore would have started from it.
- Brokers took backups only after holding the turn for ten seconds. On a bad store, with no compactor, none might ever hold it so long.
- For want of a value, a restore went back to before that value's revision. If the key's name is what is damaged, that is before the key was ever written. It now goes back to the newest image without it.

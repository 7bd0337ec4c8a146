# A compactor that is catching up leaves the transcript alone

**Status:** partly. Such a compactor still leaves the log alone, but events no longer wait for it ([writing-with-claims](writing-with-claims.md)).

## The problem

After compactors came back from an outage, acknowledgements fell by 40 to 70% every six seconds until the backlog was gone. `tarn_backup_images_total` showed why.
The preferred compactor took the turn, stored about one image, and lost the turn to a broker whose commits had waited too long. Five seconds later it took it again.

## The choice

Two small changes, since the wait for the transcript is to be replaced.

| Change | What it gains by itself |
|---|---|
| A compactor is not preferred while one of its bands is behind | It never takes the turn during a backlog. Not measured on real processes |
| The five seconds double with each loss within a minute, up to 160 | It covers any other cause. In virtual time, a compactor with a store of 1.5 s took the turn 5 times in two minutes, and 21 times without this |

The cost is that a broker writes the transcript and the backups for up to 160 s longer than it must. Why a busy compactor's images are slow was not traced.

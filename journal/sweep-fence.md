# A fence between writers and the sweep

**Status:** stands.

## The problem

Objects are written first and named in the catalog later, so an unnamed object may be rubbish or may be about to be committed.
A broker can upload a segment, stall for any time, and then commit and acknowledge it.

## Options

- **Delete what is unnamed and old.** It is what most systems do, and it is wrong for a pause longer than the age. We keep it as a
  planted bug (`test/planted/no-sweep-fence.patch`), and the simulator finds an acknowledged event missing.
- **Register each object before writing it.** Safe, but a second catalog write in every flush's latency. Not built.
- **A horizon.** Names carry a generation. The sweep raises the horizon, then reads what is named, and deletes only below the horizon.
  Every commit compares the horizon with the oldest generation that it newly names. That is one more condition in a transaction that is sent anyway.

We took the horizon. A stalled writer's commit fails, and its producer is told to send again.

## What went wrong around it

- The first test on real processes passed one run of two with the guard removed ([bugs-found.md](bugs-found.md)).
- The fence also refuses honest work that is slow. A starved compactor's files waited so long that they fell behind the horizon, and
  its tables made no progress. Rounds now start small.
- Time for running queries is a separate matter, and is [counted in generations](counting-the-grace-period.md).

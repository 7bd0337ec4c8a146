# A broker that has not seen the bucket for a minute answers nothing

**Status:** stands.

## The problem

A catalog and its brokers are cut off from the store, and the cluster is restored elsewhere. To them that looks like an outage of the store, so they went on answering from a catalog that was out of date.
[Each kind of answer that was found wrong](bugs/an-old-site-answers-after-a-restore.md) got its own check under the uploads' [lease](lease.md) of 5 s: ends, offsets beyond the end, unknown topics, groups' offsets.
The list of topics, schemas, tables and a fetch's high watermark had none, since clients need them in an outage. And the checks made lag monitors fail 5 s into any outage.

## Options

| Option | Clients notice an outage after | A restore takes | |
|---|---|---|---|
| A check for each kind of request | 5 s, for some answers | 32 s | The next kind is always missing |
| One gate, at the uploads' 5 s | 3 s, for all | 32 s | Every hiccup of the store would cost groups their members |
| **One gate, at a minute** | 50 s, for all | 81 s, or 32 with a flag | |

## The choice

`cluster.ServingLease` is checked once for each Kafka request but ApiVersions, and for each HTTP route that is not public. Once it has run out, the broker hangs up or answers 503, and is not ready.
A request that passed the gate began before the restored cluster answered anybody, so its answer was true at some moment while it lasted. Replies need no second check.

A look for the end marks renews the lease from the moment at which it began. It is made beside the requests, when one finds the lease 10 s old, so a broker with clients makes at most two GETs in 10 s.
A writer's looks count too. An idle broker makes none, and its first request after a minute waits for one GET.

## What the minute costs a restore

The restore counts 61 s from its end marks, and builds the new catalog meanwhile. So it takes 49 s longer if the build is instant, and no longer if that takes 49 s.

- **The wait is before the catalog is written, and not in `--accept`.** There it would overlap the reading of the account, and reads would return sooner. But `--accept` is another process, perhaps on another machine.
  It would need a stored time, and a clock to hold it against. And a read-only cluster already shows claims that the old one never committed.
- **The 20 s of `--quiet-for` cannot count,** since a broker may have looked at their end.
- **Nothing in the bucket proves that all old brokers have gone.** One that was killed and one that is cut off leave the same. The operator can know, and says so with `--old-nodes-stopped`. A wrong word costs up to 49 s of old answers, and no event: the uploads' 12 s are always waited.
- Tests on real processes whose old nodes have exited give that flag. The one with a living old cluster does not, and neither does any in simulated time.

## What was deleted

The checks in `stream/read` and in Metadata. Ends are now told through an outage of 50 s.

## Only argued

- A virtual machine whose clocks both stood still answers by its old lease after it thaws, until its next look or the patrol finds the restore: about 10 s if it reaches the bucket, and up to a minute if not. The old checks had the same gap, for 5 s.
  The lease goes by the time of day too, which covers a suspended machine and one whose clock is set after the thaw.
- A broker that had no client for a minute refuses its first at once, even early in an outage. Renewing without clients would cost an idle cluster of 12 brokers 2.4 requests a second, against 0.6 for all else.

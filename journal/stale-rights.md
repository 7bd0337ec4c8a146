# What a broker does with rights that it cannot confirm

**Status:** stands.

## The problem

Users and ACLs are in the catalog, and each broker has a copy. Everywhere else in Tarn a stale copy is harmless, because the
compare-and-swap that follows fails. A read has no such step: a broker that is cut off could go on serving its cached tail, and
lending keys to tables, to a user who was deleted an hour ago.

## Options

Only the third was built. The others were ruled out by reasoning, not by measurement.

| | Wrong for | Costs |
|---|---|---|
| Keep the last copy, as Kafka does | As long as the cut lasts | Nothing |
| Ask the catalog before each request | Never | A round trip in every produce and fetch, and no reads during an election |
| A lease | 30 s at most | One small read every 10 s for each broker; a clock reading for each request |

The lease counts from before the read that renews it, on the monotonic clock, so a paused broker wakes up with none ([and on the time of day](bugs/lease-outlasts-a-suspend.md), for a suspend). It is long
enough for several elections. Writes have stopped long before it ends.

## Neither yes nor no

Stock clients treat `SASL_AUTHENTICATION_FAILED` and the authorization errors as final. Had a broker failed closed with those, a
catalog outage of a minute would have ended every producer in the company. So "cannot tell" is a third outcome, `ErrStale`, and on
the Kafka port it is a closed connection with no reply. For the same reason no login is refused before the catalog has been asked: a
user made through one broker logs in at another a millisecond later. ACLs were at first not confirmed like that, since a refused producer
would then cost a catalog read for each request. [Now they are](bugs/a-cut-off-broker-denies-a-new-right.md).

## What we missed at first

- Checking rights when a request is read is not enough. A connection may queue hundreds of fetches that each wait 30 seconds, which
  would have stretched a withdrawn right to hours. Rights are now taken again when a request's turn comes, and after a long poll.
- Bearer tokens were first signed with the user's stored SCRAM key alone, which needs no other secret. But backups put that key in the
  bucket, so whoever could read the bucket could have made a token for `admin`. A second key now stays in the catalog.
- The lease was first renewed every two seconds. With 200 brokers that is a hundred reads a second for nothing.

# Whose clock says what time it is

**Status:** stands.

## The problem

A broker stamped entries with its own clock, and a compactor held them against its own. A compactor that is a day ahead expires a
day early, and so does everything that a broker a day behind writes to a quiet lane. A broker a day ahead is worse: a lane's time
never falls, so one entry dates all that follow for a day, through any broker.

## Options

Only the first and the last were built. The others fell to argument.

| Option | Result |
|---|---|
| Each node's own clock | The test in `test/upkeep`, on a build changed back to this, fails for both roles. With the broker ahead, and with the compactor behind, a topic with a retention of one second had not expired after two minutes |
| Count retention in generations, as grace periods are | No clock can hurry it. But generations stand still without a compactor, and `_kafka_commit_time` must be a date all the same |
| Trust the store's `Date` | It moves the one wrong clock to another machine |
| Compare with the other brokers, through the catalog | The smallest cluster has one broker, and a time in the catalog has no known age |
| **A majority of the node, the store and the catalog's members** | Every deployment has these three, a broker that can write can reach them, and an HTTP reply has a `Date` without credentials |

The vote only gives a fix, from which the node counts on its monotonic clock. So a jump of its time of day cannot reach an entry.
That is not enough by itself: while a machine is suspended it is the monotonic clock that is wrong, and entries would be dated in
the past. So when the two part, the node believes neither and asks again.

Stamping and expiring fail differently. Without witnesses a broker stamps on, since refusing writes is costly and drift is slow. A
compactor stops expiring after a minute, since that costs only storage.

## What was seen

One clock was moved a day ahead and a day behind, while its node ran and then across a restart: a broker, a compactor, a catalog
member, the only store node, and one of two. In all five runs nothing expired early, topics with a short retention went on
expiring, every commit time was within ten seconds of the run's true span, and `tarn_clock_skew_seconds` showed the day.
The machine was busy, with a load average of 60 to 190.

Two store nodes show why a signature's skew cannot simply be a property of an endpoint. Either passes a request to the key's owner,
so one endpoint answers with two clocks. The second attempt therefore uses the date of its own refusal.

## Testing without a switch

A flag that shifts the clock would reach only the calls that we remembered, and not etcd, the AWS SDK or `net/http`.
`libfaketime` hooks libc, which a Go program does not call. `go build -overlay` on package `time` reaches everything, for one
changed line.

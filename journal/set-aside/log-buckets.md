# Segments in three low-latency buckets

**Status:** replaced by [log-buckets](../log-buckets.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

An acknowledgement waits for one PUT, which takes 100 ms on S3 Standard. A stock producer has a few small batches in flight, so that time is also its throughput.
S3 Express One Zone answers in under 10 ms. But a bucket lives in one zone, and the segments are the only record of the newest events and, as claims, of their offsets.

## What Amazon's documents say

From the user guide ("Differences for directory buckets", "Authorizing Zonal endpoint API operations with CreateSession") and the API reference. **None of it has been tried against Amazon.**

| Habit | What Tarn does | The stand-in |
|---|---|---|
| ListObjectsV2 has no order | Reads the whole folder, and sorts | Shuffles each page. The pages still follow each other in order |
| A prefix must end in `/`, and there is no `StartAfter` | Lists the folder, and filters | Refuses both |
| Requests are signed with the keys of a session, which lasts five minutes | Makes one every four minutes, and after `ExpiredToken` | Has CreateSession, and takes no other keys |
| Each zone has an endpoint, and path style is not supported | Leaves that to the SDK, which goes by the bucket's name | **Not alike:** the SDK uses path style with an IP address |
| ETags are random, and no MD5 | Looks only at the CRC32C | Its ETags never were MD5s, but they do repeat |
| A PUT costs $0.00113 a thousand and $0.0032 a GB, and a GET $0.00003 and $0.0006 | | `bench/bill` has these |

## The choice

One `Store`, `objstore.LogStore`, routes the segments' folders to three buckets. Ingest, reading, folding, scrubbing and repair did not change.

- **Stored** means in two log buckets under one name, or in the main bucket.
- **One copy** is enough to read.
- **Absent** means that the main bucket lacks it, and so do all three, or two that are *intact*.

**A bucket that is emptied is worse than one that hangs,** because it answers. With plain quorums, a segment in A and B is invisible to a listing of an emptied B and of C.
A restore would then give its offsets out again, and say that nothing was lost. To wait for all three would fail with a hung one, and to wait for a while would rest on a clock.
So each bucket has an owner mark, which is lost with all else. It is looked for only when the third bucket is silent, and after the two answers, so a healthy cluster pays nothing for it.
The node that collects garbage looks at the marks every 15 s. For a missing one it first copies each segment with a single copy to the main bucket, and then writes the mark.
The mark names the cluster and the main bucket. That keeps a second cluster, or one that runs on a copy, from deleting this one's segments.

**A segment that reached one bucket** was never acknowledged. To a restore that does not see it, it is a PUT that lands late, which the rule for claims already allows for.
But a restore or a roll-forward that does see it commits its claims, and consumers then read events that one lost bucket would take away. So a listing says which objects are `Thin`, and whoever reads their claims first copies them to the main bucket.
Not back to the log buckets: a damaged copy could overwrite a sound one.

**A restore** needs one complete listing of each of two intact buckets, in any order, since every stored segment is in one of any two. If fewer than two are intact, it says so and skips offsets, as for a trailer that cannot be read.

**A delete** that a hung bucket misses leaves copies which show up again. They are below the horizon, so no restore adopts them, and the next pass deletes them.

**The lease** compares the date of a look in the main bucket with that of a PUT, which is now the later of two log buckets' dates. One that is behind changes nothing, and one that is ahead costs a look after the PUT.
The clocks of the two services must agree within the 6 s that are allowed between one service's machines, and only for a node whose own clock stood still.

**The set of buckets** is a key in the catalog, and so in every image. `tarn move` changes it, since that already checks that nothing is missing, fences paused nodes and ends the era.

| Option | Why not |
|---|---|
| Write two, and the third only as a hedge | A third cheaper. But a PUT then waits for the slower of two, and 2% wait for a hedge, where the middle one of three is slow 0.03% of the time (computed from the profile). Commits go in order, so others wait too. And a third of all reads would miss in their own zone |
| A copy number for each bucket, named in the entry | Every reader of an entry would have to know |
| Copy single copies during each listing | `tarn check` would write, and a bucket that returns would have all its garbage copied |
| Record the set as an object in the main bucket | It cannot change together with the fence |
| Fall back to the main bucket when two are down | Listings, and so restores and garbage collection, would still need two |

## What it costs, and what it does not cover

- A writer sends each byte three times, where twins send it twice.
- The whole of `log/` is held in memory for a listing. Segments are eight times as many, so `--max-backlog` is also reached that much sooner.
- The store cannot tell a damaged copy from a sound one. It sends a repeated read to the next bucket, so whoever retries gets past it, after an error. Nothing rewrites that copy.
- A PUT that is under way while a bucket is emptied and mended can be left with one copy, if its third PUT fails too.

## Wrong guesses

- The SDK was to make the sessions. It holds Amazon's time of expiry against the node's clock, and Tarn bears wrong clocks.
- Tarn resolves each client's endpoint once. CreateSession is signed in another way than all else, so with that it waited for itself. The stand-in's sessions found it.

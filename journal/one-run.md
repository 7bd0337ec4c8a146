# A node's parts belong to one run of the catalog

**Status:** stands.

## The problem

A catalog that is rolled back by a few seconds is rolled forward, and goes on. It then gives out revisions that the lost history has used.
A node that stayed up [mixed the two](bugs/node-outlives-a-short-put-back.md) in its caches and its waits.
A load of `live` did so within one request: it read a table at a revision of the lost history, read the lanes at that number in the new one, and answered with two of four rows.

Two smaller faults let reads through before the catalog was rolled forward. A seal of loss cleared every lapse, as a restore's seal does. And five seconds of failing writes excused a lapse for all reads.

## Options

| Option | Outcome |
|---|---|
| Stop only if the node has seen a lost revision | Not built. A restart soon writes past the highest revision seen, and a watch carries no incarnation |
| Give each cache a way to be emptied | Not built. Every new cache would have to remember it, and so would every request under way |
| Exit at a new incarnation | A six-line trial closed both bugs. But it needs a supervisor, whose backoff adds to the outage |
| **Stop all parts at a new incarnation, and join again in the same process** | Built. Nothing is carried over, so nothing can be forgotten |

## The choice

- `cluster.Cluster` of a broker or a compactor never adopts a second incarnation (`state/cluster/run.go`). `node/rejoin` then makes the node's parts again, and keeps its listening sockets.
- The old parts first check the new run against the bucket, and answer nothing meanwhile. Only they may know of a revision or a stamp that proves a loss.
- A read at a given revision fetches the incarnation at that revision. Another one gives `ErrCompacted`, after which callers start again from the newest state. This also holds for tools, and for a revision that another broker names.
- A catalog that takes no writes cannot be rolled forward. A broker then answers nothing from it, and says why. Only a compactor goes on, after five seconds, since it answers no client and can make room.
  At first only fetches, ends and `live` waited, so a group could be given an offset from before its confirmed commit.
- A broker keeps its cached blocks (`stream/read/kept.go`), whose names are never used twice. Page groups, footers and index pages are loaded again.
- A break of all connections, or a silence, ends no run. It is a lapse, as before.

## How long the outage lasts

`TestAFleetWritesOnAfterARestartOfTheCatalog` restarts the catalog under brokers that all write, in simulated time. The store has the `standard` profile's
delays, hedged, and a request for each page of a listing. The time runs from the catalog's return until every lane has had another acknowledgement.
The large case is `-outage-brokers 200 -outage-bands 16 -outage-after 45s`, which stores 50,000 segments. It was run once for each row, and each row includes those above it.

| Change | 6 brokers | 200 brokers |
|---|---|---|
| Before | 12 to 17.5 s in five runs | 62.8 s |
| All nodes end their runs at once | 6.6 s | 26.9 s |
| A node that rejoins neither knocks nor marks | 3.7 s | 24.2 s |
| Key ranges are listed side by side, and trailers are read during the walk of the chains | Not run | 15.6 s |
| 1,024 trailers at once, up from 512 | 3.2 to 3.6 s in twenty runs | **10.0 s** |

With 40 bands the last row took 11.4 s, with 60,000 segments.

- **The wrong guess** was that the knock and the commits cost most. The largest cost was before either: the old parts took turns to check the bucket, and counted on the checker's stamp.
  A node whose run ends never stamps, so one node got through every two seconds.
- Commits still go 16 bands at once. The rest of the time is mostly trailers: every segment above the horizon is read, since a slow writer's claim may be in the oldest.
- Listing all key ranges in every roll-forward broke the bound on an idle cluster's requests, 1.52 a second against 1.5. They are now split only if the segments fill a page.
- The time to the *first* acknowledgement misleads. It was 8.9 s at the end, but 0.15 s with 40 bands, and 5.9 s in the run that took 62.8 s. Those were probably late answers to commits from before the restart, which was not checked.
- Simulated time has no processors, no links and no limit on requests, and the catalog is never busy. One node makes about 14,000 GETs a second here, and each trailer takes up to 64 KiB. Real processes will be slower. Nothing was rolled back, so only the claims under way were committed.

## On real processes

`TestAllNodesComeBackAfterARestartAndAPutBackOfThreeMembers` kills all three members under one client, which sends 1,000 events a second to 340 partitions and reads them back.
The time runs from the members' start until all events that waited are acknowledged, and 300 more. At the end every offset that the client was told must hold its event, and `tarn check` must pass.
Every process ran on the same four cores of a busy machine, with the `standard` store behind the test's own proxy. No run had a wrong answer or a loss.

Four brokers and a compactor, eight restarts for each build, with the three clusters side by side:

| Build | Seconds | Median |
|---|---|---|
| Level 5, whose nodes keep their parts | 1.8 to 2.6 | 2.2 |
| Before the rejoin without a knock, and the rest of the table above | 7.3 to 8.9 | 8.0 |
| Now | 5.0 to 7.2 | 5.4 |

**So a restart still takes three seconds more than at level 5.** In three restarts' logs, the first node had dropped its parts and begun to join about two seconds after the members' start. It had checked the bucket and read the claims 1.7 to 2.1 s later,
and all were ready 0.6 to 1.1 s after that. Brokers with clients took up to 1.3 s longer to close them, but were ready with the others. With seven clusters on those cores, 21 restarts took 6.1 to 11.3 s.

**190 brokers**, with `-outage-brokers 190 -outage-restarts 2 -outage-port-base …`, one run. The nodes took 7.8 GB at most, and 16,133 events were checked. 200 were meant, but only 600 adjacent ports were free.

| Scene | Writes had caught up | With four brokers, 21 runs on crowded cores |
|---|---|---|
| A restart. No process exited | 25.4 and 29.8 s | 6.1 to 11.3 s |
| A put-back, with all nodes killed and started again. It was rolled forward | 41.3 s | 10.5 to 14.8 s |
| A put-back under running nodes. They had seen the lost revisions, so they sealed it. With `tarn restore` and its acceptance | 74.9 s | 32.6 to 40.5 s |

- Each time that it was rolled forward, one node did so for all. After the first restart all 190 had joined again within about 10 s, and after the second all but two had within about 12.
- The other 15 s were a storm: the leader changed for slowness, brokers dropped out of the list and closed their connections, and PUTs timed out. The four cores were full, which is the likely cause. It was not profiled, and not repeated on more cores.
  So this shows that the fleet comes back whole, and does not show that it does so in 15 s.
- **The first try never got going.** 200 brokers at the catalog's own priority kept dropping out of the list for two minutes, with no load at all. The run above had them at `nice 15` and `GOMAXPROCS=2`, much as `test/fleet` does.
- **The tests of put-backs had stopped rolling forward,** and still passed, since they accept a restore too. A numbered stamp now goes beside each image, and passed the proxy that withholds images. It holds those back as well.

## One state machine

`state/cluster/trust.go` replaces doubts, absences and lapses with one count of lapses and two proofs: *checked* against marks and images, and *cleared* by rolling forward. It has no lock, clock or I/O.

What served only an outside etcd is gone: absences of two seconds, pings, the deadline on each commit, and the client's distrust of new connections. A missing incarnation is one more value of it.
An absence also made a stamp wait for a check with `tarn catalog`. Now only a break or 30 s of silence does. That differs only if the members are put back with their memory, within 30 s, behind a proxy that keeps its clients' connections open. Reads and commits were never held back in that case.

**Vouching by question and answer stays.** "An era has begun in this run" would replace it for starts and restarts. But a catalog that is put back with its members' memory has no new incarnation, and shows only as a break.
Without vouching, either one node's broken connection stops the whole cluster for a roll-forward, or that rollback loses confirmed events.

## What it costs, and what is left

- Clients' connections are closed, and the parts' counters start from zero.
- Every node lists the images twice over, once with its old parts and once with its new ones.
- A process that starts anew still waits up to two seconds for its knock. That gives the first turn to nodes whose bucket is known to be the cluster's.
- After a restart of a catalog that is at its quota, brokers serve nothing until it takes writes. That was run only with failing commits in simulated time.
- A node keeps its caches if the catalog is put back with its members' memory. This was argued, and not run.
- No fleet has been run on real processes at the peak's load, where the trailers cost most.

# A model check of the write path

**Status:** stands.

## The problem

An entry is stored as a claim before it is committed, and a restore must tell committed claims from dropped ones by the bucket alone. The faults that break
such rules take ten or twenty steps in one exact order. The simulation draws its orders at random, and finds those seldom or never.

## Options

| Option | |
|---|---|
| The simulation alone | Runs the real code, but cannot show that no order is left |
| TLA+ (argued) | Needs Java and a second language, for a search that is 100 lines of Go |
| **A Go package, [test/model](../test/model), that visits every state** | Runs with the unit tests. It is a second description of the rules, and proves nothing about the code |

## What it covers

One band of two lanes, with three segments: two batches of an idempotent producer, its retry, and a batch that is sent only once. Claims travel in their
segments or late, and segments land under two names. A repair may append a hole, the sweep may run, a restore may run beside nodes whose own clocks stand still,
and the catalog may be put back while all nodes are paused. Every state is checked as it is, and as a restore would rebuild it.

Eight small searches, and a counterexample for each of the 31 rules, take a few seconds. The large ones need `go test ./test/model -large -timeout 30m`:

| Search | Sequencers, openers, claims | States | Time |
|---|---|---|---|
| Terms | 3, 3, 3 | 26.3 million | 110 s |
| Copies, a repair and the sweep | 2, 2, 2 | 13.2 million | 44 s |
| A restore beside the cluster, a repair and a new era | 2, 2, 2 | 9.6 million | 30 s |
| A put-back | 2, 2, 3 | 7.1 million | 16 s |
| A put-back and two new eras | 2, 2, 2 | 6.7 million | 18 s |
| All faults, with one segment | 1, 2, 2 | 10.0 million | 30 s |

Terms with four claims had passed 17 GB before the search ended, and gave no result.

## What it found

Each was wrong in the design or in the first code.

- **A term must not be opened in an era that no image has.** Holding back only its claims is not enough. The catalog is put back, the next era gets the same
  revision, an image has that one, and a paused sequencer goes on claiming in a term that another has opened too. It takes 23 steps.
- **Rolling forward must look for a restore after its listing.** Otherwise it commits a claim that landed too late for the restore, and consumers read it.
- **Rolling forward must be fenced by the segment that carries a late claim,** and not only by that of its blocks. The horizon now stands still between eras.

## What it leaves out

Progress, several bands, topics, a moved bucket, lost objects, and the question and answer by which nodes vouch for a catalog. Time is only "within a lease, or not",
so checking a lease before the PUT and checking it on a frozen clock are the same fault there. That a commit from before a put-back never applies after it is a rule of the
model, which the code keeps by the catalog's incarnation, or by a deadline.

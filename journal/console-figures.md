# How one broker shows the whole cluster

**Status:** stands.

**Problem.** The console's plots are of the whole cluster, and any of 200 brokers may serve them. There is no leader to gather
figures, the catalog has a budget of 3,000 transactions a second, and an idle cluster should spend none of it. Somebody who opens the
page during an incident wants the last few minutes, and wants to know of a node that is already dead.

**Options.** Only the third was built. The figures of the first two are arithmetic.

1. *The broker scrapes every node's admin port.* It needs no catalog, so it would work when that is down. But each node would have to
   advertise an admin address, each broker would need a route and a token to all of them, and those ports are often on loopback. A scrape cost a
   broker 3.6 ms of CPU (500 in a row, on a busy machine), so 240 of them every 2 s is 0.4 cores in all, before parsing, for each broker that is
   looked at. There is no history before the first scrape, and a dead node has already left the list of brokers.
2. *Nodes always publish to the catalog.* Simple, but 240 nodes every 2 s is 120 writes a second for ever, nearly all unread.
3. *Nodes publish to the catalog while asked.* Each keeps five minutes of samples in memory and watches one key. A broker that is looked
   at writes that key every 5 s. The first answer carries the history.

**Measured,** with 240 reporters in virtual time (`TestAFleetIsSummedFromTheFirstLookWithinItsBudget`). Their samples have only one
figure that is not zero, so real reports are somewhat larger.

| | Catalog calls | Bytes written |
|---|---|---|
| Nobody looks, for an hour | 0 | 0 |
| The first look | one for each node | 279 kB, spread over 5 s |
| Two brokers are looked at | 40 a second | 8.7 kB a second |

What an idle node pays is one open watch, and one reading of its own metrics every 10 s. That is less than a scrape, so under 0.04% of a core.
With three real nodes and 237 reporters in one process on a real etcd, the page drew all 240, from frames of 36 kB. It has not
been run on 240 real nodes.

**Details that mattered.**

- *No clocks are compared.* A sample is dated by the age of its process. The reader places a process's start by the report that travelled
  fastest, and shares each sample among the steps that it overlaps. So totals survive pauses, lost reports and repeated ones.
- *The page holds a stream.* Behind a load balancer, each poll would reach another broker, and set it asking for every node's history.
- *The writes carry the cluster's guard.* They are only hints. But an empty or rolled-back catalog is recognised partly by its low
  revision, and unguarded writes would raise it.
- *Silence is counted only while something arrives.* Otherwise losing the catalog would show as 240 dead nodes.
- *Each node writes its key once as it starts.* That is the whole price of noticing a crash that nobody watched.

**Wrong guesses.** The first source for table lag was the compactors' histogram of lag at commit. That shows nothing when compactors are
dead, which is when it matters, so the plot uses the gauge that a broker measures. That was read every 5 s, in step with
the commits, and plotted 0.7 s for minutes while the lag peaked above 5 s in every cycle; it is now read every 6 s. The page first named the broker that had answered its
first request, and went on naming it after it was paused and the stream had moved; the browser test caught that.

**The price.** With the catalog down, the plots stop, and the page can say only that and how each member is. They fill in when it is back.

# The peak on separate machines, with claims

**The question.** Does the new write path carry 1.5M events/s in three zones, on 200 brokers and 40 compactors, from a cold start, with a p99 of 550 ms from send to consume?

One machine cannot say. The peak needs over 60 cores for the servers alone, and there every node is starved at once, no link has a delay, and the catalog shares its cores.
The last release passed every test on one machine and collapsed on separate ones, so the cluster is the one on which it did: 103 machines with 478 cores.

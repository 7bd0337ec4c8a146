# Weak writers

**Status:** [set aside](../work-set-aside.md).

> This describes code that is [set aside](../work-set-aside.md), and is only in `972f6078`.

## The problem

In [a run of the peak](../peak-on-claims.md), hosts took 43 to 69% of the CPU of five broker machines in 40. Their writers were full, so health checks mostly left them alone, and those that were avoided came back within 20 s.
The planner took them as the measure of all: it planned for 3,973 events/s a writer, then 2,523 and 1,707, while others carried 17,000 with ease.
So all 200 brokers wrote, in equal shares, for what would have been hours. The weak ones got no relief, and their events were 104 s late after 140 s.

## The options

| Option | |
|---|---|
| Let health checks avoid a full broker | Under overload they would take away the capacity that is needed. Not built |
| Halve its share each time that it is full | It would go on sequencing its bands, and so hold up the other zones. Not built |
| **Give all its lanes away, if more writers carry more with ease than are full, and the rest suffice** | Chosen. It is the last to be recruited for ten minutes, and its machine's other brokers come just before it |

In `route/weak_test.go` five machines of 40 carry half their share. No event waits after 15 s, the capacity stays, and the cluster narrows to 24 writers on the other machines.
Only the planner remembers who is weak, so the plan's format is the same, and a new planner finds out again. When half the writers are full it forgets, since all are needed.

**A wrong guess:** comparing a full writer with the median of the others. During a release most writers are about to leave and carry little, so a weak one that stays passed for the measure of all.

**Another:** that it is enough if the rest just suffice. When [all of `tenfold`'s clients](tenfold-on-separate-machines.md) overloaded 36 brokers, the first six to fill up were taken away, and recruited again nine seconds later.
Each of those moves sent 70,000 clients for metadata. The rest must now have three times the room.

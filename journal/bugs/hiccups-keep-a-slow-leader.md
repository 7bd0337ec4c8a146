# Hiccups of a follower kept a slow leader in place

**How it showed.** An independent tester of the promises once timed 6.6 s for the take-over from a slow leader, on an overloaded machine. It should take about 2.5 s.
That run was not kept, so this is its likely cause. With a leader that is stopped for 400 ms of each 500, and a follower that is stopped for 400 ms of each 2,500, nobody took over in 30 s, in each of four runs.

**Cause.** A reading is the worst of the last second, so for that long one late probe makes a member look as slow as the leader. That cleared the suspicion, and the two seconds began again.
With such a hiccup every three seconds they never ended.

**Fix.** While the leader itself stays slow, the suspicion outlives 1.6 s in which no member is better. The move still needs a member that is four times better at that moment.
The same runs now take 3.1 s, in five of five.

**Cost.** When all members are slow, two stalls of the leader within about three seconds can move the leadership, where they had to follow each other more closely. Tenures bound such moves as before.
Each hiccup can still put off a move by a second, since the member that would take over is then no better by its own readings.

**Test.** `TestHiccupsOfTheOthersDoNotKeepASlowLeader`, in `internal/node/catalog`. `TestStallsThatComeSeldomMoveNothingWhenAllAreSlow` guards the other side.

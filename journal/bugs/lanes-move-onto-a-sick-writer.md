# The planner moved lanes onto a sick writer

The planner and the tests named here are gone. [Cells](../cells.md#where-the-planners-tests-went) names their successors.

**How it showed.** Among 200 simulated brokers, one writer's traffic fell to a fifth, as when its network fails. It had 42 lanes, and ten seconds later 68.
In a second case a writer that was on its way back, and allowed a quarter of a share, got 84 of a dead writer's 136 lanes.

**Cause.** A broker reports a jump in its traffic at once, and the planner acts within a second, whereas a verdict takes two to four. Until then the sick writer
looked like the one with most room. And lanes without an owner went to the lightest writer, without regard to why it was light.

**Fix.** The planner weighs a lane by its highest traffic of the last 15 s, leaving out the reports from around a move. Placing lanes now counts
a writer's reduced share, as balancing did. A writer that stays slow for longer and gets no verdict can still be given lanes.

**Tests.** `TestNoLaneMovesOntoAWriterWhoseTrafficHasJustCollapsed` and `TestARecoveringWriterIsNotFirstInLineForADeadOnesLanes`. Both fail without the fix.

**Cost.** Room that a healthy writer gains is used 15 s later.

# A healthy node was avoided for its last report

Probe rounds and the tests named here are gone. [Vitals](../vitals.md#the-old-tests-and-what-holds-their-promises) names their successors.

**Found by** `TestHealthChecksOf240OverloadedNodesStayAFewPercentOfTheirWork`, which failed in about one run of 80. A node was avoided for 412 ms against its peers' 86, two seconds after the store had recovered for all.

**The cause.** A node stops reporting when its suspicion runs out, but its last report counted for 2.5 s more. If the store recovered just then, that report was set against the panel's new ones for longer than a verdict takes.

**The fix.** A judge counts only the reports of the round's present nodes. A node that falls sick in the last second of its suspicion is judged once it has renewed that.

**Test.** `TestANodeThatHasLeftARoundIsNotJudgedByItsLastReport` sets that moment up. It failed six times of six before.

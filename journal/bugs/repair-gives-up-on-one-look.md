# A repair gave up objects that were only briefly missing

**How it showed.** Against a store that denied having an object for some seconds, `tarn repair --accept-loss` made a hole of a segment, a spill or a table file that
was sound. One short listing hid the inputs of a lost merge, with the same result. Without the flag, a repair took earlier starts, which brought deleted events back, and
a short listing made it drop a sound table's older snapshots.

**Cause.** Three reads, 50 ms apart, settled that an object was damaged, and the verdict was remembered for the whole run. A listing was believed at once.

**Fix.** A commit that gives anything up waits 20 s. The repair then forgets all damage, looks again, and commits only if it comes to the same sacrifices.
Mends that lose nothing do not wait, because their sources are soon swept. For the same reason the first look's files stay as a source for the second.
An object that a listing lacks is asked for by name.

No wait can tell lost from missing for longer. That is what the operator's flag is for.

**Tests.** `TestAnObjectThatIsBrieflyMissingIsNotGivenUp`, `TestStartsThatAreBrieflyMissingBringNoDeletedEventBack` and `TestOneShortListingLosesNothing` fail without it.
`TestWaitingForALostObjectLosesNoOther` guards the wait itself.

**Cost.** Accepting a loss, holding producers and replacing lost starts each take 20 s more, for up to 64 tables at a time.

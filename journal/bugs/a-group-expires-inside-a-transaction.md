# A group expired inside an open transaction

**How it showed.** Independent testing of the core found it, with a `--group-retention` of 20 s. The transaction then committed its events without its offsets.

**Cause.** Expiry looked at members and commits, and not at staged offsets.

**Fix.** A group with staged offsets is not idle.

**Not chosen.** Refusing DeleteGroups and OffsetDelete too, which was tried and undone. Those are asked for, and leave just what they would have left a moment after the commit.

**Cost.** None.

**Test.** `TestAGroupKeepsTheOffsetsOfAnOpenTransaction`.

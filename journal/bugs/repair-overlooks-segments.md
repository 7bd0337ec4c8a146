# A repair called events lost whose segments were still in the bucket

**How it showed.** A freshly folded file was damaged. All 300 of its segments were there, and `tarn repair` called 262 events gone.

**Cause.** It knew only the entries in the catalog. A busy lane's checkpoint trims those within seconds of their fold, and the segments stay for a minute.

**Fix.** Before it calls any of a file's rows lost, it also looks for their entries in the transcript and the backups.

**Test.** The case "lost file whose segments only a backup names" of `TestAllThatCanBeDerivedIsMendedAndTheRestIsNamedAndWaitsToBeAccepted`.

**Cost.** A repair that meets a loss in a table file reads the transcript, and lists the segments.

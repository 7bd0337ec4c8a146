# A user read a denied topic's events in the topics that a restore makes

**Who found it.** Both cases were known issues, each with a script on real processes.

**How it showed.** A user could read `*`, but not `salaries`. After a restore it read that topic's events in `tarn_salvage_1`, or in `tarn_recovered_<id>`.

**Cause.** ACLs go by name, and the events had a new one. A grant on the prefix `t` would have shown them too.

**Fix.** Such a topic may hold any topic's events. So reading it takes a grant that spells out its kind of name, or the right to read every topic: `*`, with no denial.
The rule is where all rights are judged, so it holds for tables and the console, and for restores of the past.

**Options that were only argued.** A salvage topic for each topic cannot help a recovered one, whose name is lost. Denials that the restore writes would miss later users.

**Cost.** A user with any denial of Read needs a grant to get its own events back from there. Each grant of Read that fits takes two more comparisons of a prefix, which Fetch remembers.

**Test.** `TestTheTopicsThatARestoreMakesShowNobodyMoreThanBefore`, in `internal/state/access`.

# The console reset topics that its review never showed

**How it showed.** Independent testing of the guards found it. The review of a reset to the end listed one topic. The group then committed in a second, and the click moved both, skipping 995 events.

**Cause.** The confirmation was the same request without `dry_run`, so the reset was planned anew. The dialogs for settings and partitions sent the topic's id, but not the value that they had shown.

**Fix.** A dry run returns a review: a digest of the group's revision, the topics' ids and the moves, and where each move goes. The confirmation carries it, goes to those very offsets, and is refused if the digest differs.
So events that arrive meanwhile are no longer skipped. `tarn group reset --dry-run` prints the digest for `--reviewed`. The other dialogs send the value that they showed, which is compared again before the commit.

**Not chosen.** Keeping plans in the broker, since the confirmation may reach another. Comparing a topic's revision, which would refuse a change for that of an unrelated setting.

**Cost.** The review has one number for each partition. On the command line it lacks those, so `--reviewed` refuses a reset to the end of a topic that has grown.

**Tests.** `TestAResetThatCarriesItsReviewMakesTheMovesThatWereShownOrNone`, `TestAChangeIsRefusedUnlessTheTopicIsAsItWasShown`, and in a browser `TestADialogConfirmsNothingThatItsReviewDidNotShow`.

# K6. A healthy cluster logged errors

**How it showed.** On full cores, `TestAHealthyClusterAndACleanStopLogNoWarning` failed in 2 of 16 clusters with "cannot commit a table; will try again". In 2 of 60 first starts a lone
catalog member logged "failed to update storage version".

**Cause.** Work that is tried again logged its first failure, and one catalog commit that takes over 2 s is such a failure. The other line is etcd's: it may look at a new database before the first term is stored.

**Fix.** `catalog.Patience` holds a timeout back until the work has failed for ten seconds without a success. Any other error is logged at once. Commits, folds,
checkpoints, the transcript, a broker's polls of quiet lanes, the sweep, the count of groups and the expiry of producers use it. Their metrics still count every failure. etcd's line is logged at debug level.

**What the fix broke.** When the transcript's PUTs time out, nodes take the turn from each other, and each took that for a success. So the failure was not logged until a backup or a mark failed too.
Now only a step that succeeds counts, or a transcript that moves. Test: `TestATranscriptThatTimesOutIsLoggedOnlyIfThatGoesOn`.

**Tests.** `TestACommitThatTimesOutIsLoggedOnlyIfThatGoesOn`, `TestOnlyFailuresThatLastOrCannotPassAreWorthReporting`, `TestEtcdsEarlyLookAtANewDatabaseIsNoError`.

**Cost.** An outage shows in those loops' logs ten seconds later.

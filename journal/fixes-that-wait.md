# Three sets of fixes wait for tests on real processes

Each passes its unit tests and the short simulation, and none has met a real process or an independent check. They change how every node starts and commits,
so they are kept in the history and are not in the tree. Apply one with `git cherry-pick` of its range, and then run `make docs`. Each brings its own journal text.

| Commits | What they do | Look at first |
|---|---|---|

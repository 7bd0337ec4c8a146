# S4, P15: the catalog's ports answered a foreign page

**How it showed.** On an open cluster, a page whose name had been pointed at 127.0.0.1 could read the whole catalog from a member's peer port, and post Raft messages to it. The client port gave it `/metrics` and `/debug/vars`.

**Cause.** Those two ports were outside the check of `Host` and `Origin` that every other port has.

**Fix.** `2c366c1` had made it: both go through `refuseBrowsers`. Played again from outside, no port answered a foreign `Host`.

**Test.** `TestNeitherPortAnswersAPage` in `internal/node/catalog`.

**Cost.** None that a node or a monitor meets.

# Nodes that could not roll forward said that they were ready

**Found by** independent review of the code, and then shown on real processes.

**How it showed.** The store denied the listing of `log/`, and the catalog restarted. For 45 s nothing was served, and neither a log nor `/readyz` named the denials.

**Cause.** Rolling forward runs in the background, so that no caller's deadline cuts it short. That loop dropped its errors.

**Fix.** The node logs the error twice a minute, and `/readyz` returns it for as long as it keeps the node from serving. A node that serves all but events, as on a full catalog, stays ready: only it can make room.

**Cost.** None.

**Test.** `TestANodeThatCannotRollForwardSaysWhy`.

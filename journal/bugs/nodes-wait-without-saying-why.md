# Nodes that could not roll forward said that they were ready

**Found by** independent review of the code, and then shown on real processes.

**How it showed.** The store denied the listing of `log/`, and the catalog restarted. For 45 s nothing was served, and neither a log nor `/readyz` named the denials.

**Cause.** Rolling forward runs in the background, so that no caller's deadline cuts it short. That loop dropped its errors.

**Fix.** The node logs the error twice a minute, and `/readyz` returns it for as long as it keeps the node from serving. A compactor on a catalog that takes no writes stays ready: only it can make room.

That first fix needed an error, and a store that hangs gives none: `/readyz` stayed 200 for 35 s, until the lease ran out. It now fails whenever reads are held back, and adds the last error if there is one.

**Cost.** A node is also unready for the moment in which a lapse is cleared, and while all its connections to the catalog are broken.

**Tests.** `TestANodeThatCannotRollForwardSaysWhy`, `TestANodeIsNotReadyWhileItsCheckOfTheBucketHangs` and `TestNodesThatCannotCheckARestartedCatalogAreNotReady`.

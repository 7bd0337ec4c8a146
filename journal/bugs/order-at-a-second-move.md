# A producer that was refused at one move was not protected at the next

**How it showed.** By reading, and then in a test. No stock client was run.

**Cause.** A client that goes on sending through five seconds of [refusals](../order-without-idempotence.md) is served again. The first refusal was remembered even after the lane had come back,
so one refusal at a later move passed for five seconds of them. From then on, the connection's batches for that lane could be written behind their successors.

**Fix.** Refusals are forgotten when a batch arrives while the lane is back, or after it has left again.

**Tests.** `TestARefusalAtOneMoveDoesNotEndTheProtectionAtTheNext` and `TestRefusalsAreForgottenThoughNothingWasSentBetweenTwoMoves`.

**Cost.** A client without idempotence behind a load balancer can be refused for five seconds at each move of a lane, and not only at the first.

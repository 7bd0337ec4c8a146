# A graceful stop stored events twice, or had them reported as failed

**How it showed.** librdkafka without idempotence stored 970 of 116,482 events twice over six stops. franz-go without retries reported events as failed that were stored.

**Cause.** A stopping broker left Metadata while it still had requests. Both clients close their connection to a broker that is not listed, and send again, or give up on, what it was about to acknowledge.

**Fix.** Before it withdraws, a broker announces that it is leaving (`stream/route/leaving.go`). It then leads nothing, but those two clients are shown it until it ends.
A broker that dies, falls silent or loses the store is still left out at once.

franz-go without idempotence, asking for metadata every 20 ms:

| | `2c366c1` | Now |
|---|---|---|
| Copies, over three stops (one run) | 120 | 0 |
| With no retries: failed but stored, over six stops (two runs) | 230, 194 | 0, 0 |

**Tests.** `TestAStoppingBrokerHasNoLanesButCanStillBeListed`, `TestAStoppingBrokerStaysListedForClientsThatWouldHangUpOnIt`.

**Cost.** One key, `routes/leaving/<id>`, from level 2, and one commit before a broker withdraws. At level 1 a stop is as it was.

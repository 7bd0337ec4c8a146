# A secured broker's first writes were refused while it loaded the secret

**Found** by an independent review. On starved cores writes were refused for 10 to 17 s, since the catalog log lacked the secret of fingerprints.

**Cause.** Each upload read the secret and waited for the log within its own 8 s, and kept nothing when that ran out. [An earlier fix](first-flush-awaits-a-log-object.md) waits only for the secret's own revision.
But a cluster's first write makes the secret, so it still waited for a log object, and just when the first load had begun.

**Fix.** One goroutine loads it, from the start of a broker that has users, and for as long as that takes. Uploads wait for that goroutine.
A damaged secret is left until a write needs it: to load it would replace it, while a broker that has a copy can put it back.

**Cost.** Two reads of the catalog when a secured broker starts. A cluster that is never written to has a secret too.

**Tests:** `TestASecuredBrokerHasTheSecretBeforeItsFirstWrite`, `TestTheWaitForTheSecretOutlastsTheWriteThatTimesOut`.

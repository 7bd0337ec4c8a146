# kafka-python reported the commit of a transaction that had timed out

**How it showed.** Independent testing of the clients found it, on Apache Kafka too. A transaction timed out, the application sent one more event, and `commit_transaction()` returned. No event counted.

**Cause.** At `INVALID_PRODUCER_EPOCH` this client asks for a new epoch by itself, and forgets its transaction. Tarn granted that, as Kafka does.

**Fix.** A quirk. Its request for a new epoch is `PRODUCER_FENCED` while it has a transaction that it has not ended, so its commit raises.

**Cost.** After a timeout, its application must make a new producer.

**Test.** `TestAClientThatWouldForgetItsTransactionGetsNoNewEpochInIt`.

# A Java producer died if it met the limit on open transactions with its offsets

**How it showed.** Independent testing against clients' sources found it. Once the limit had cleared, the producer could not even abort.

**Cause.** AddOffsetsToTxn and TxnOffsetCommit answered `POLICY_VIOLATION`, and Java takes any code that it does not expect there as fatal.

**Fix.** They answer `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry.

**Cost.** While the limit lasts, such a client sees a timeout, and only the broker's log names the limit.

**Test.** `TestOffsetsThatMeetTheLimitOnOpenTransactionsGetAnErrorThatClientsRetry`.

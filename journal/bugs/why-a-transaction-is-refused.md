# Java never showed why a transaction was refused

**How it showed.** A transactional Java producer reported "Transactional Id authorization failed", which sends a user to look at ACLs.

**Cause.** With that code Java drops FindCoordinator's message.

**Fix.** Java gets `INVALID_REQUEST`, at which it also gives up, and shows "transactions are not supported". Other clients keep the code that they take as final.
Sarama and kafka-python were seen to print only the code's name, and are unchanged.

**Test.** `TestJavaIsToldWhyItsTransactionIsRefused`. **Cost.** None.

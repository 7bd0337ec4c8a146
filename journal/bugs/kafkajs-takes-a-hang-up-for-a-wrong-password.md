# An outage of a secured cluster's catalog ended every KafkaJS consumer

**How it showed.** Independent testing of the clients found it. After a pause of 40 s, 14 of 14 consumers had crashed with "authentication failed: Closed connection", and did not restart. kafka-go reported a failed login too.

**Cause.** A broker that could not check a password closed the connection in SaslAuthenticate. Those clients take any error in that step for a refusal.

**Fix.** SCRAM's one read of the catalog now comes at SaslHandshake, and a broker that fails it closes the connection there. With PLAIN it does so once its lease has run out,
and until then admits any right password, as it did those that it had checked before.

**Not chosen.** Keeping these clients waiting, since they take a timeout in that step for a refusal too. A read at each PLAIN handshake, which would stop known passwords from working through a short outage.

**Cost.** None: the read has only moved.

**Test.** `TestABrokerThatCannotCheckAPasswordHangsUpBeforeTheLoginBegins`.

# A fetch session that changed its version got a reply in the wrong form

**How it showed.** A session began with topics' names and went on in version 13, or the other way round. The reply could not be decoded.

**Cause.** A reply names topics as the session does, whatever the request's version.

**Fix.** Such a request gets `FETCH_SESSION_TOPIC_ID_ERROR`, as in Kafka, and the client starts another session.

**Test.** `TestSessionKeepsToNamesOrToIDs`. **Cost.** None.

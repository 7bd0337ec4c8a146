# A relay's client id spared any user the limit on new producers

**How it showed.** It was found by [reading the new code](../security-review-of-new-code.md). A user who may start 3 producers started 30, by sending the client id that brokers use among themselves.

**Cause.** What a relay hands on has been counted where it came in, and a relay was known by its client id alone.

**Fix.** A caller that has logged in is no relay. Brokers show a node's certificate, and an open cluster has no such limit.

**Test.** `TestARelaysClientIDSparesAUserNoLimit`. **Cost.** None.

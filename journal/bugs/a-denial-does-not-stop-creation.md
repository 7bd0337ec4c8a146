# A denial of Create on a topic did not stop its creation

**Who found it.** Independent testing of rights and limits.

**How it showed.** A user had Create on the cluster, and was denied it on `payments`. Its first use of that topic made it.

**Cause.** Either right was enough, and each was judged alone. CreateTopics makes the same check.

**Fix.** `Rights.AllowsCreating` lets the topic's denial beat both grants, also when it is asked again before the commit.
A denial on the cluster still leaves a grant on a topic alone: it is the usual way to keep a user to its own topics.

**Cost.** This is stricter than Kafka, which the manual says.

**Test.** `TestADenialStopsCreationOnFirstUse`, in `internal/api/kafka`.

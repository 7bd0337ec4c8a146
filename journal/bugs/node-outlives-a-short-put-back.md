# A node that outlives a short put-back keeps a lost history

Fixed since by [one run](../one-run.md). The rest is as it was found.

**Found by** independent testing that checked a record of clients' requests, on the real programs.

**How it showed.** The catalog was put back to after its newest image, and rolled forward. A broker that stayed up

- confirmed a lost `retention.ms=-1`, after which 10 of 10 acknowledged events expired;
- showed the values of a lost column in the one that got its field id;
- answered a confirmed schema id with a lost schema;
- began a fetch from offset 3 at 5.

**Cause.** `Cluster.saw` notices only a revision that is lower now, and a restart itself writes a few.
Waits for the transcript and caches then compare revisions of two histories.

**Not fixed, and no fix was tried,** for lack of time to show that it would raise no false alarm.

**The fix to try.** A node stops, and seals nothing, if it saw under the old incarnation a revision at or after the one at which the catalog came back. From reading the code:

- Several members may each rewrite the incarnation, so the key's revision is that of the last write, not the first. Comparing with it misses the shortest put-backs.
- `Cluster.seen` will not do. `watched.read` raises it for an answer of an untrusted incarnation too, which would stop nodes at an ordinary restart.
- A watch carries no incarnation, so its revisions may be of either history.
- An outside etcd has no incarnation at all.

**Test.** `TestANodeThatHasSeenALostRevisionAnswersNothingMore`, expected to fail. It shows the common cause, not the four symptoms.

# Eras, and rolling forward

**Status:** partly. Eras stand. What served an outside etcd is gone ([one-run](one-run.md)), and [rolling-forward-by-summaries](rolling-forward-by-summaries.md) reads fewer trailers.

## The problem

A catalog that was put back used to be found out by the newest image, since every acknowledged event was in one. Now the events since that image are only in claims.
A catalog from within that time passes every check, and would give their offsets out again. It would also open terms that the lost history has used, so
a later restore would find two claims for one term and position.

## Options

| Option | Why not |
|---|---|
| Seal a catalog whenever a stored claim follows its newest entry | Every crash leaves such claims, and nothing tells them from lost commits |
| Each node reads the trailers after each start or silence | Thousands of GETs for each of 240 nodes, just when they are starved |
| One node does, but at every silence of any node | One stalled node would end every band's term |
| Let the transcript's stamps clear the doubt, as they do for images | Tools stamp too, and their bucket may be a copy. An idle cluster has no stamps |
| Go by etcd's Raft term, to tell a restart from overload | A snapshot that is restored begins again at the term that most clusters are in |
| **Ask first, and roll forward only if nobody answers** | |

Only the last was built.

## The choice

A node with a *lapse* writes a question into the catalog. Any node without one answers, within 200 ms. Nobody touches the store, and no term ends.
If a second passes, and eight times the slowest call to the catalog, one node ends the era, commits the claims that follow on, begins the next era, and answers for all.
It gives a sign twice a second. Another joins in after two silent seconds, and shares its token, so that slow nodes cannot keep undoing each other's work.

The bundled catalog tells of its restarts, so silence counts there only after 30 s, for machines that are put back with their memory.

In virtual time, of 240 nodes that start at once one rolls forward, and one again when all lose the catalog. With 19 of 20 away for a minute, none does.

## What it costs

- Reads wait too. Otherwise a consumer would be told that an offset which it has read is out of range.
- With an outside etcd, an outage of over 2 s for all nodes costs a second for the question, a listing of `log/`, and a GET for each segment above the horizon.
  Without a compactor the horizon stands still, so that is every segment.
- There a stall of etcd, or of all nodes at once, looks the same. A test on overloaded cores pauses the catalog to copy its disk. That began a new era in 9 of 12 runs
  with an outside etcd, and in none of 48 with the bundled catalog.
- Rolling forward needs listings. A catalog that restarts while a store node hangs stays out of use until that is back, as it did before.
- A catalog that takes no writes cannot end an era. After 5 s its nodes serve all but events, since only they can make room in it.
- A put-back that claims can mend is no longer reported. What else it lost, such as half a second of consumers' progress, had not been confirmed to survive it.

## Wrong guesses

- That a commit which was under way in a paused node is harmless. If it is an opener, and lands in an outside etcd that was put back, it takes the position of an
  acknowledged claim, and looks exactly like a cut. Its deadline is now set before the node last checks for doubts.
- That a claim of a later era proves a put-back. A slow node sees those whenever another has finished first. It seals only if the era has still not moved on.
- That a paused node knows nothing from after its pause. Its watch's messages wait in its socket. One that had heard of a later generation could write nothing,
  not even to end the era, and waited for ever. It now stops, and starts afresh.
- That a node which finds a proof gets to write the seal. Its other work saw the proof first, and cancelled that write. The node asked for a restore, which found the catalog healthy.
- That a band with claims and no entries has lost them. Its topics may have been deleted.

## Why a stall of an outside etcd still ends the era

[Breaks](bugs/a-quick-put-back-passes.md) now show every restart, so silence could count only after 30 s, as with the bundled catalog. Behind a gRPC proxy, though, silence is the only sign, and that would trade some seconds for lost events.
A long lease whose time has kept running might show that etcd has not restarted. That rests on how each version restores leases, and was not built.

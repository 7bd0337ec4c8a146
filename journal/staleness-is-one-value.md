# A change's staleness is one value

**Status:** stands.

**The problem.** A broker cannot see a close behind more unread requests than its socket takes. A long admin request then [ran to its end](bugs/a-change-outlives-its-client.md),
and could delete newer records or offsets, or put back an older setting, user or quota. Whether a request was still wanted had also come to have three separate vetoes.

**How we knew.** A test that was expected to fail closed behind 256 KiB, and the change was made.

## The rule

Each change gets a `staleness` as it is read (`kafka/staleness.go`), and each of its commits asks that. It holds a *baseline*: the topics, users and quotas as they were when the client was last known to be there.
A client is known to be there while the reading goroutine waits at an empty socket, and for a second after a request that had none ahead of it.

While it is not, a commit is refused if its target differs from the baseline. The connection's own changes do not count. DeleteRecords reads every end once, as it begins.
DeleteGroups and OffsetDelete give the baseline's time to the check that they already had for a cut. A deletion up to the end that has waited, and a group's setting, have nothing to compare, and are refused.

| Option | Outcome |
|---|---|
| Compare in every commit, whoever is listening | Argued, not built. Two living clients that alter one topic would fail each other, which Kafka never does |
| Take the baseline when each request begins | Not enough. A request behind a long one begins after its client has left, and after the newer change. So those that wait share the first one's |
| Find the close by writing to the socket | Not built. Only the first byte of a reply is known beforehand, so it works once |
| **Compare only while the client may have left unseen** | Chosen |

A change whose client has left, and whose target nobody has touched, is still made. It timed out, so that is allowed. The test that demanded otherwise was replaced by one for each kind of target.

## What one value could not replace

- **The kernel's word on a close.** It stops the rest of a request altogether, where the baseline only spares what is newer.
- **Absences and cuts** (`route/away.go`, package `cutoff`). They concern a request that had not been read yet, so no baseline exists. They remain the value's inputs.
- **`fetch_names.go`.** A Fetch has no commit.

So this is one place to ask, and not less code.

## A member's connection outlives an absence

After a pause of the catalog, a coordinator can find that it was away. It closed its connections, and KafkaJS dropped the rest of a rewind and reported success.

**A wrong guess:** that a member's generation and the order of its connections fence its old commits. That order is each broker's own, and a member can commit through another broker in the same generation.
An existing test shows it. So an old connection's commit is refused only if this broker has since taken the group's members over from another. A late join, sync or leave still closes the connection.

**A second cause** showed only on real processes. The first call after the pause is slow, the coordinator is judged slow for it, and it dismissed its clients. A run of seeks may now finish at a slow broker, as at a drained one.
It also stays for three seconds at one whose lease has ended, since brokers list themselves again one by one. A group whose coordinator dies in such a run waits that much longer.

Rewinds of 60 partitions, each with a pause of 7 s, beside a monitor of lag:

| | Resolved half done |
|---|---|
| Before | 3 of 12 |
| The connection stays | 1 of 12 |
| And the run finishes at a slow broker | 0 of 36 |

**Two more causes** showed on a starved machine, where the pause often met a rewind's first commit. KafkaJS has a fetcher for each broker, and only one of them seeks.
Another's ListOffsets fails in the pause, and it joins the group again. The seeking one goes on with the old generation.

| With a load of 280 to 540 on 24 cores | Resolved half done |
|---|---|
| As above | 5 of 14 |
| The only member's run outlasts its own rejoin | 1 of 24: the join closed the connection |
| And a join in mid-run closes nothing | 1 of 30, on four cores: the coordinator had reloaded the group, and forgotten the run |
| **The run is known from the connection alone, and the generation is the one before** | 0 of 29, on four cores. In one of them KafkaJS threw an error before its first seek |

# K4: a broker that could write `cluster/` but not `log/` kept its partitions

**How it showed.** Beside two healthy brokers, a producer's events were unacknowledged after two minutes.

**Cause.** The probe is `cluster/probe`, and any other write that succeeded, such as the transcript's, also counted as an answer.

**Fix.** Writes under `log/` are watched apart (`Watched.WatchFolder`), and probed with a segment that has no events. It has an ordinary name, so the sweep removes it.
A broker settles another's doubt only if it can write one too, so nobody leaves when `log/` fails for all.

**Test.** `TestClientsLeaveABrokerThatAloneCannotWriteItsSegments`.

**Cost.** One more small PUT with each probe, which a healthy cluster does not make. Compactors still probe only `cluster/`.

The probe was at first one empty block, of under 100 bytes. A broker that was refused only segments of over 1,200 bytes passed it, and a producer again waited for two minutes.
It is now 16 KiB of empty blocks, as large as the other probe. `TestClientsLeaveABrokerThatAloneCanWriteOnlyTinySegments` shows it.

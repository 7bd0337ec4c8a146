# Running on an S3 and an etcd that others wrote

**Status:** partly. The tests on other stores stand. Those on a stock etcd only check that it is refused and imported ([outside-etcd](outside-etcd.md)).

**The problem.** The S3 client had met only our stand-in, and the catalog's client only the embedded etcd. A misreading that client and server
share passes every test.

**How.** etcd's own program takes the place of `tarn catalog` under `tarn up`. Its metrics port has `/readyz`, so tests kill, pause and partition it
unchanged. Starting it beside the cluster would have been simpler, and would have lost every fault test.

**moto was not enough.** It checks signatures and policies, which is why it stays. But it used a whole core for 185 requests a second (8,357 in 45 s, on a busy
machine), and a PUT took 0.85 s on average. The two long tests in `test/upkeep` failed on it: no promise was broken, but 280,000 events took nearly twice their time,
and the sweep deleted nothing before the faults ended, which those tests demand. One of them passed on the same etcd with the stand-in, and
both pass, unchanged, on gofakes3. That one has a fault of its own: it sends the whole object's checksum with a ranged GET, which PyIceberg rightly rejects. So
`make test-outside` uses gofakes3 for `test/upkeep` and for `test/clients`, which also outran moto, and moto for the rest.

**What it found.** No request or reply differed, and etcd's default limits were enough. We had expected trouble from checksums, from ranges of
empty objects and from nested transactions. The faults were around the protocol, and were found while writing the tests for credentials:

- The SDK renews temporary keys by the node's clock. With a clock that is behind, every request failed with `ExpiredToken`, 44 times in 30 s for
  one PUT, and would have until the clock caught up. That answer now renews them: `TestKeysThatTheStoreCallsExpiredAreFetchedAgain`.
- `--s3-region` had a default, which overrode `AWS_REGION`.
- The catalog's size and alarms were metrics of `tarn catalog`, so an outside etcd had no alerts. Brokers now report them.

**And one in the harness.** `TestPausedCoordinatorCannotOverwriteNewerOffsets` failed once: a commit sent to the "paused" broker was acknowledged, though the newer
offset stood. `Pause` returned as soon as it had sent SIGSTOP. On that busy machine a node took up to 11 ms to stop, and answered 10 of 300 requests that were sent
after the signal. So the commit can have come first, which is allowed. `Pause` now waits until every thread has stopped.

**The old disk is a real hazard.** Three stock members lost acknowledged events at the first try, with one disk put back. The nodes noticed and stopped.

# A retry gets its offset, a refusal, or "unknown"

**Status:** stands.

**The problem.** A batch with used sequence numbers is [compared with what is stored](bugs/k1-false-retries.md). It had only two answers in most cases, so each doubt was settled by a guess, and each guess had a known bug:

| Guess | Wrong when |
|---|---|
| KafkaJS or Sarama, by the request's timeout and client id | A Sarama had its own of both. Its true retry was refused, though it was stored |
| Which timestamp was KafkaJS's clock, by the batch's header | The application's own was not behind that clock. The same |
| Whose stored events were, by searching for equal ones | There were twins. The retry was acknowledged without an offset |
| That the numbers suffice, if the events are gone and left no fingerprint | The events were others. They were acknowledged and lost |

A fifth: a user who may only write could forge a fingerprint, and so check a guess at a deleted event.

## Options

| Option | Verdict |
|---|---|
| Never compare timestamps, for any client | The simplest. It acknowledges batches that were told apart before, so it widens a loss |
| Any change of a timestamp is "unknown", for any client | Argued from KafkaJS's source, not run. By default it stamps every attempt anew, so no true retry of its would ever be confirmed. Its `send` then rejects and takes its numbers back, and every later one is refused. One lost reply would end the producer |
| Split the fingerprint into 16 bits of content and 16 of everything | Would tell other content from other timestamps once events are gone. It only turns "unknown" into a refusal, and costs a second hash for each event |
| **Three answers, and one declared habit** | Chosen (`stream/ingest/retry.go`) |

A batch that is certainly another is refused. One that is the same gets its offset. All else is `REQUEST_TIMED_OUT`.
The write path knows no client, only a batch's `Restamping`: not at all, by one reading of the clock, or event by event. The last is for a client that names itself Sarama, or whose header has no greatest timestamp, which KafkaJS never sends.
No batch is acknowledged that was not before.

**What each change gains by itself.**

- "Unknown" for a doubtful timestamp ends the first two bugs, and with them the reading of timeouts, client ids and KafkaJS's clock.
- "Unknown" where events and fingerprint are both gone ends the fourth.
- An old retry is found through the lane's entries, which say whose each batch is. They are now kept for the grace period, and not a sixth of it. The search is only a last resort, in one pass, and gives a certain offset or "unknown". That ends the third, and `DUPLICATE_SEQUENCE_NUMBER`.
- The author in a fingerprint is masked by a secret in the catalog, which backups hold. That ends the fifth. It costs a secured cluster one SHA-256 block for each batch, and one read for each start of a broker. An open cluster has no secret.

## Batches of earlier releases

The plan was to fingerprint each remembered batch during the upgrade. That is up to five reads for each producer in each partition, millions at the reference load, in a pause of 30 s. Nor could it work: stored events do not say who sent them, and the author is what a writer's guess must fail on.

So nothing is migrated. Such a batch is compared with its stored events, and is "unknown" if they are gone. A user who may not read gets a true answer for 15 minutes after the secret was made, which covers the retries that span the upgrade, and afterwards learns nothing.
Level 3's unmasked fingerprints are recognised for as long.

## A damaged secret

At first each broker read the secret once, and one that found it damaged made another. Two brokers then disagreed until the older restarted, and each *refused* a write-only user's true retry of the other's batches.
Now a broker that writes reads it again each minute, and before it judges retries, and puts a damaged one back. If a new broker is quicker, the others follow it, and for 15 minutes such a retry is "unknown".
Giving it its offset, as after an upgrade, was not built: every writer could check guesses meanwhile.

## What it costs

- A Sarama of 2025 or later that sends no ApiVersions, and makes a batch anew with several timestamps, times out where it used to be confirmed if it had kept its default timeout or client id.
- So does KafkaJS's partly stamped retry once its events are gone, and a retry that is older than the grace period, 256 checkpoints or a hole, and than its producer's last five batches, unless the search is certain of it.
- A producer whose numbers somebody else has used is told to try again until it gives up, if those events are gone. It used to be refused.
- For those 15 minutes a fingerprint is tried in four ways and not two, on a secured cluster.
- Checkpoints' objects stay in the bucket six times as long.

**Still open.** In those 15 minutes a writer can check a guess at a batch from level 1 or 2: the owner's retry is the same bytes. A retry of such a batch times out while its table's root is damaged.
Reading the lane's entries directly would answer that one, with code that is dead minutes after any upgrade. And KafkaJS's reused numbers still pass if one timestamp has become one other, as on Kafka.

**Wrong guesses.** That the search could go altogether. With a short `--grace` the entries are swept within seconds, and `TestRetriesOfOddEventsKeepTheirOffsetsFromLogToTable` showed an identical retry that had lost its offset.

That "unknown" is harmless to whoever asks. It is retriable, so a test's client that retried every retriable error waited for ever, and so would a producer without a limit.

# A writer gets its claims before the PUT, and waits for nothing after the commit

**Status:** partly. Claims before the PUT stand. [open-flushes](open-flushes.md) removed the store of spare twins.

**The problem.** An acknowledgement waited for a PUT, a commit, and then for one node to copy the whole cluster's commits into the bucket ([transcript](transcript.md)).
That last wait was half of the time. Producers used up their five requests meanwhile, so consumers were late too.

## What it gains

`bench/shape --zones` with six brokers, 30,000 events/s, 400 partitions and 44 producers, on four cores of a shared machine. Times are p50 / p99 in ms. Each row is one run.

| | Send to ack | Send to consume | LISTs a second | Transactions a second |
|---|---|---|---|---|
| Waiting for the transcript | 684 / 1,023 | 418 / 755 | 20.5 | 81 |
| Claims | 245 / 388 | 322 / 502 | 3.4 | 66 |

Claims, one entry for each band, and the end of the relay and of the spacing of replies came together. None was measured by itself.

**The roofline.** With free cores, a linger of 50 ms, a flush every 100 ms and one twinned PUT take 186 / 281 ms on the `standard` store. The aim in zones was 215 / 350 to the ack and 310 / 460 to the consumer, and **this run misses both**.
From the flush to the answer took 118 ms on average: 4 to encode, 3.5 for the claims, 95 for the PUT, 12 behind other zones' earlier claims, and 4 to commit.
So the path adds 23 ms to its PUT. Linger and flush add 75. The other 50 ms of the median are outside the broker, probably in producers whose five requests are in flight: they sent 37 a second each.
Runs with 60,000 events/s, in one zone and with a flush of 50 ms shared their cores with other work, at a load of 70 to 550, and show nothing but that.

## Choices

- **A PUT waits for its claims for three quarters of a PUT's time**, and at least 20 ms. Going without gains that band nothing, since the sequencer must then store the claim. It only frees the segment's other bands.
  No claim was late in the run above. With starved cores 4 to 24% were. A patience that follows the claims' own times was not tried.
- **Blocks are read back before they are offered,** and no longer beside the PUT. A restore adopts a claimed block as it finds it. The encoders do it, so a segment gets a core for each 256 KiB and not 512.
- **An offer that has been sent is never "not written".** So a failed upload is now a timeout, and a producer without idempotence that retries it may store it twice.
- **Order without sequence numbers** was kept by losing a race. Now the claim says that another writer is ahead, and the writer reads the routing before the claim may be stored. A lane's only writer reads nothing.

## Twins at a cold start

In the first 70 s of the peak on separate machines, 177 brokers wrote. Each had an allowance of under three PUTs a second, so none sent twins, and an upload's p99 was 390 ms.
A busy broker now has 3,000 spare twins, which last ten minutes and come back within a day. That is at most 45 cents a month for each. In virtual time twins take a PUT's p99 from 310 to 171 ms.
The gain at the peak has not been measured. Flushing every 100 ms as well would make 3,500 PUTs a second, which is S3's limit for a prefix.

## The bill of a trickle

The cluster's allowance was 40 PUTs a second whatever its traffic, and ten events a second cost $520 a month. It is now one PUT for five batches, from 5 to 40 a second. A broker can save 200, so bursts and rare events
still get twins and are flushed at once. A producer that waits for each answer is always flushed at once.

Three brokers and a compactor, ten events a second at random times to one topic, 90 s after two minutes of the same. The bill is for all requests to the store, at list prices.

| | Segments a second | All PUTs and LISTs | A month | Send to ack |
|---|---|---|---|---|
| One zone | 4.7 | 9.0 | $124 | 236 / 467 |
| Three zones, flushing 200 ms after the last flush | 8.2 | 12.9 | $181 | |
| **Three zones, flushing 200 ms after the first event** | 6.9 | 11.5 | $162 | 303 / 530 |

The aim was $150, which three zones miss. On an overloaded machine the first and the last row were $149 and $214. **The cost** is time: such a trickle has no twins, and waits up to 200 ms for its flush.
